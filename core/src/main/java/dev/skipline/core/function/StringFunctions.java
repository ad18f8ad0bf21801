package dev.skipline.core.function;

import static dev.skipline.core.type.TypeKind.BIGINT;
import static dev.skipline.core.type.TypeKind.INTEGER;
import static dev.skipline.core.type.TypeKind.TEXT;
import static dev.skipline.core.vector.ScratchArrays.takeLongs;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.Utf8Text;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The less common string functions. */
final class StringFunctions {
  private static final int MAX_REPEATED_LENGTH = 1_000_000;

  private static final int MD5_BYTES = 16;
  private static final int MAX_UNCHECKED_BYTES = 1024;
  private static final TextVector SPACE =
      new TextVector(1, new byte[] {' '}, new int[] {0}, new int[] {1}, null);

  private StringFunctions() {}

  static void registerFunctions(FunctionRegistry registry) {
    TextSearchKernels.registerFunctions(registry);
    definePad(registry, "lpad", true);
    definePad(registry, "rpad", false);
    registry
        .define("translate", TEXT, TEXT, TEXT)
        .asRowFunction(
            row -> translateCharacters(row.getString(0), row.getString(1), row.getString(2)));
    registry
        .define("repeat", TEXT, INTEGER)
        .asRowFunction(row -> repeatText(row.getString(0), Math.max(0, row.getInt(1))));
    registry.define("reverse", TEXT).asKernel(StringFunctions::reverseRows);
    registry.define("initcap", TEXT).asRowFunction(row -> capitalizeWords(row.getString(0)));
    registry
        .define("ascii", TEXT)
        .withResult(INTEGER)
        .asKernel(StringFunctions::readFirstCodePoints);
    registry
        .define("chr", INTEGER)
        .withResult(TEXT)
        .asRowFunction(row -> convertCodePoint(row.getInt(0)));
    registry.define("md5", TEXT).asKernel(StringFunctions::computeDigests);
    registry
        .define("to_hex", INTEGER)
        .withResult(TEXT)
        .asRowFunction(row -> Integer.toHexString(row.getInt(0)));
    registry
        .define("to_hex", BIGINT)
        .withResult(TEXT)
        .asRowFunction(row -> Long.toHexString(row.getLong(0)));
    registry.defineGeneric("concat_ws", _ -> StringFunctions::joinFields);
  }

  private static void definePad(FunctionRegistry registry, String name, boolean padsStart) {
    Kernel kernel =
        (arguments, rowCount) ->
            TextOutput.writeRows(
                rowCount,
                Kernels.mergeNulls(arguments, rowCount),
                (row, output) -> padRow(arguments, row, padsStart, output));
    registry.define(name, TEXT, INTEGER).asKernel(kernel);
    registry.define(name, TEXT, INTEGER, TEXT).asKernel(kernel);
  }

  private static void padRow(Vector[] arguments, int row, boolean padsStart, TextOutput output) {
    TextVector texts = (TextVector) arguments[0];
    int start = texts.starts()[row];
    long length = Math.max(0, Kernels.getLongs(arguments[1])[row]);
    int end = Utf8Text.skipCharacters(texts.bytes(), start, texts.ends()[row], length);
    long missingCount = length - Utf8Text.countCharacters(texts.bytes(), start, end);
    if (!padsStart) {
      output.appendBytes(texts.bytes(), start, end);
    }
    TextVector fills = arguments.length > 2 ? (TextVector) arguments[2] : SPACE;
    int fillRow = arguments.length > 2 ? row : 0;
    int fillStart = fills.starts()[fillRow];
    int fillEnd = fills.ends()[fillRow];
    if (missingCount > 0 && fillEnd > fillStart) {
      int fillLength = Utf8Text.countCharacters(fills.bytes(), fillStart, fillEnd);
      checkRepeatedLength(Math.ceilDiv(missingCount, fillLength) * fillLength);
      for (; missingCount > 0; missingCount -= fillLength) {
        if (fillEnd - fillStart == 1) {
          output.appendByte(fills.bytes()[fillStart]);
        } else {
          output.appendBytes(
              fills.bytes(),
              fillStart,
              Utf8Text.skipCharacters(fills.bytes(), fillStart, fillEnd, missingCount));
        }
      }
    }
    if (padsStart) {
      output.appendBytes(texts.bytes(), start, end);
    }
  }

  private static String repeatText(String text, int count) {
    checkRepeatedLength((long) text.codePointCount(0, text.length()) * count);
    return text.repeat(count);
  }

  private static void checkRepeatedLength(long length) {
    if (length > MAX_REPEATED_LENGTH) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested length %d exceeds %d characters",
          length,
          MAX_REPEATED_LENGTH);
    }
  }

  private static String translateCharacters(String text, String from, String to) {
    int[] replacements = to.codePoints().toArray();
    StringBuilder output = new StringBuilder();
    text.codePoints()
        .forEach(codePoint -> {
          Cancellation.checkCurrent();
          int offset = from.indexOf(codePoint);
          int index = offset < 0 ? -1 : from.codePointCount(0, offset);
          if (index < replacements.length) {
            output.appendCodePoint(index < 0 ? codePoint : replacements[index]);
          }
        });
    return output.toString();
  }

  private static Vector joinFields(Vector[] arguments, int rowCount) {
    return TextOutput.writeRows(
        rowCount,
        arguments[0].nulls(),
        (row, output) -> {
          boolean isFirst = true;
          for (int i = 1; i < arguments.length; i++) {
            if (!arguments[i].isNull(row)) {
              if (!isFirst) {
                output.appendRow((TextVector) arguments[0], row);
              }
              output.appendRow((TextVector) arguments[i], row);
              isFirst = false;
            }
          }
        });
  }

  static String capitalizeWords(String text) {
    char[] characters = Ascii.toLowerCase(text).toCharArray();
    boolean inWord = false;
    for (int i = 0; i < characters.length; i++) {
      char character = characters[i];
      characters[i] = inWord ? character : Ascii.toUpperCase(character);
      inWord = character < 128 && Character.isLetterOrDigit(character);
    }
    return new String(characters);
  }

  private static String convertCodePoint(int codePoint) {
    if (codePoint == 0
        || !Character.isValidCodePoint(codePoint)
        || Character.getType(codePoint) == Character.SURROGATE) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested character not valid for encoding: %d",
          codePoint);
    }
    return Character.toString(codePoint);
  }

  private static Vector reverseRows(Vector[] arguments, int rowCount) {
    TextVector texts = (TextVector) arguments[0];
    byte[] bytes = texts.bytes();
    boolean isAscii = TextKernels.isAscii(texts);
    return TextOutput.writeRows(
        rowCount,
        texts.nulls(),
        (row, output) -> {
          int end = texts.ends()[row];
          if (isAscii) {
            output.appendReversed(bytes, texts.starts()[row], end);
            return;
          }
          for (int start = end - 1; start >= texts.starts()[row]; start--) {
            if (!Utf8Text.isContinuationByte(bytes[start])) {
              output.appendBytes(bytes, start, end);
              end = start;
            }
          }
        });
  }

  private static Vector readFirstCodePoints(Vector[] arguments, int rowCount) {
    TextVector texts = (TextVector) arguments[0];
    long[] output = takeLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (!texts.isNull(row) && texts.getLength(row) > 0) {
        int start = texts.starts()[row];
        output[row] =
            texts.bytes()[start] >= 0
                ? texts.bytes()[start]
                : new String(texts.bytes(), start, Math.min(4, texts.getLength(row)), UTF_8)
                    .codePointAt(0);
      }
    }
    return new LongVector(rowCount, output, texts.nulls());
  }

  private static Vector computeDigests(Vector[] arguments, int rowCount) {
    TextVector texts = (TextVector) arguments[0];
    MessageDigest digest = createMd5();
    byte[] hash = new byte[MD5_BYTES + Long.BYTES];
    return TextOutput.writeRows(
        rowCount,
        texts.nulls(),
        (row, output) -> {
          Cancellation.checkCurrent(texts.getLength(row) > MAX_UNCHECKED_BYTES ? 0 : 1);
          digest.update(texts.bytes(), texts.starts()[row], texts.getLength(row));
          try {
            digest.digest(hash, 0, MD5_BYTES);
          } catch (DigestException failure) {
            throw new IllegalStateException(failure);
          }
          for (int offset = 0; offset < MD5_BYTES; offset += Integer.BYTES) {
            output.appendHex(hash, offset);
          }
        });
  }

  private static MessageDigest createMd5() {
    try {
      return MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException e) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "this Java runtime has no MD5 provider", e);
    }
  }
}
