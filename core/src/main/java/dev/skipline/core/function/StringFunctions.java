package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.checkTextLength;
import static dev.skipline.core.function.Kernels.mapRows;
import static dev.skipline.core.type.TypeKind.BIGINT;
import static dev.skipline.core.type.TypeKind.BOOLEAN;
import static dev.skipline.core.type.TypeKind.INTEGER;
import static dev.skipline.core.type.TypeKind.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.vector.Vector;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;

/** The less common string functions, which decode each row to a {@link String}. */
final class StringFunctions {
  private static final int MAX_REPEATED_LENGTH = 1_000_000;

  private StringFunctions() {}

  static void registerFunctions(FunctionRegistry registry) {
    defineTrim(registry, "btrim", true, true);
    defineTrim(registry, "ltrim", true, false);
    defineTrim(registry, "rtrim", false, true);
    definePad(registry, "lpad", true);
    definePad(registry, "rpad", false);
    registry
        .define("strpos", TEXT, TEXT)
        .withResult(INTEGER)
        .asRowFunction(row -> {
          String text = row.getString(0);
          int index = text.indexOf(row.getString(1));
          return index < 0 ? 0L : text.codePointCount(0, index) + 1L;
        });
    registry
        .define("starts_with", TEXT, TEXT)
        .withResult(BOOLEAN)
        .asRowFunction(row -> row.getString(0).startsWith(row.getString(1)) ? 1L : 0L);
    registry
        .define("replace", TEXT, TEXT, TEXT)
        .asRowFunction(row -> replaceAll(row.getString(0), row.getString(1), row.getString(2)));
    registry
        .define("translate", TEXT, TEXT, TEXT)
        .asRowFunction(
            row -> translateCharacters(row.getString(0), row.getString(1), row.getString(2)));
    registry
        .define("split_part", TEXT, TEXT, INTEGER)
        .asRowFunction(row -> getField(row.getString(0), row.getString(1), row.getInt(2)));
    registry
        .define("repeat", TEXT, INTEGER)
        .asRowFunction(row -> repeatText(row.getString(0), Math.max(0, row.getInt(1))));
    registry
        .define("reverse", TEXT)
        .asRowFunction(row -> new StringBuilder(row.getString(0)).reverse().toString());
    registry.define("initcap", TEXT).asRowFunction(row -> capitalizeWords(row.getString(0)));
    registry
        .define("ascii", TEXT)
        .withResult(INTEGER)
        .asRowFunction(row -> (long) row.getString(0).codePoints().findFirst().orElse(0));
    registry
        .define("chr", INTEGER)
        .withResult(TEXT)
        .asRowFunction(row -> convertCodePoint(row.getInt(0)));
    registry.define("md5", TEXT).asRowFunction(row -> computeMd5(row.getString(0)));
    registry
        .define("to_hex", INTEGER)
        .withResult(TEXT)
        .asRowFunction(row -> Integer.toHexString(row.getInt(0)));
    registry
        .define("to_hex", BIGINT)
        .withResult(TEXT)
        .asRowFunction(row -> Long.toHexString(row.getLong(0)));
    registry.defineGeneric(
        "concat_ws",
        call ->
            (arguments, rowCount) ->
                mapRows(call.type(), row -> joinFields(row.getString(0), arguments, row.row()))
                    .apply(new Vector[] {arguments[0]}, rowCount));
  }

  private static void defineTrim(
      FunctionRegistry registry, String name, boolean trimsStart, boolean trimsEnd) {
    RowArguments.RowFunction function =
        row -> {
          String text = row.getString(0);
          String characters = row.size() > 1 ? row.getString(1) : " ";
          int start = 0;
          int end = text.length();
          while (trimsStart && start < end && characters.indexOf(text.codePointAt(start)) >= 0) {
            start = text.offsetByCodePoints(start, 1);
          }
          while (trimsEnd && start < end && characters.indexOf(text.codePointBefore(end)) >= 0) {
            end = text.offsetByCodePoints(end, -1);
          }
          return text.substring(start, end);
        };
    registry.define(name, TEXT).asRowFunction(function);
    registry.define(name, TEXT, TEXT).asRowFunction(function);
  }

  private static void definePad(FunctionRegistry registry, String name, boolean padsStart) {
    RowArguments.RowFunction function =
        row -> {
          String text = row.getString(0);
          int length = Math.max(0, row.getInt(1));
          String fill = row.size() > 2 ? row.getString(2) : " ";
          int missingCount = length - text.codePointCount(0, text.length());
          if (missingCount <= 0) {
            return text.substring(0, text.offsetByCodePoints(0, length));
          }
          if (fill.isEmpty()) {
            return text;
          }
          String repeated =
              repeatText(fill, Math.ceilDiv(missingCount, fill.codePointCount(0, fill.length())));
          String padding = repeated.substring(0, repeated.offsetByCodePoints(0, missingCount));
          return padsStart ? padding + text : text + padding;
        };
    registry.define(name, TEXT, INTEGER).asRowFunction(function);
    registry.define(name, TEXT, INTEGER, TEXT).asRowFunction(function);
  }

  private static String repeatText(String text, int count) {
    long length = (long) text.codePointCount(0, text.length()) * count;
    if (length > MAX_REPEATED_LENGTH) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested length %d exceeds %d characters",
          length,
          MAX_REPEATED_LENGTH);
    }
    return text.repeat(count);
  }

  private static String replaceAll(String text, String target, String replacement) {
    if (target.isEmpty()) {
      return text;
    }
    checkTextLength((long) (text.length() / target.length()) * replacement.length());
    return text.replace(target, replacement);
  }

  private static String translateCharacters(String text, String from, String to) {
    int[] replacements = to.codePoints().toArray();
    StringBuilder output = new StringBuilder();
    text.codePoints()
        .forEach(codePoint -> {
          int offset = from.indexOf(codePoint);
          int index = offset < 0 ? -1 : from.codePointCount(0, offset);
          if (index < replacements.length) {
            output.appendCodePoint(index < 0 ? codePoint : replacements[index]);
          }
        });
    return output.toString();
  }

  private static String getField(String text, String delimiter, int position) {
    if (position == 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
    }
    List<String> fields =
        delimiter.isEmpty() ? List.of(text) : Splitter.on(delimiter).splitToList(text);
    int index = position > 0 ? position - 1 : fields.size() + position;
    return index >= 0 && index < fields.size() ? fields.get(index) : "";
  }

  private static String joinFields(String separator, Vector[] arguments, int row) {
    StringJoiner joiner = new StringJoiner(separator);
    for (int i = 1; i < arguments.length; i++) {
      if (arguments[i].getValue(row) instanceof String field) {
        checkTextLength(joiner.add(field).length());
      }
    }
    return joiner.toString();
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

  private static String computeMd5(String text) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("MD5").digest(text.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "this Java runtime has no MD5 provider", e);
    }
  }
}
