package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.getLongs;
import static dev.skipline.core.function.Kernels.isPresent;
import static dev.skipline.core.function.Kernels.mergeNulls;
import static dev.skipline.core.type.TypeKind.BOOLEAN;
import static dev.skipline.core.type.TypeKind.INTEGER;
import static dev.skipline.core.type.TypeKind.TEXT;
import static dev.skipline.core.vector.ScratchArrays.takeInts;
import static dev.skipline.core.vector.ScratchArrays.takeLongs;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.ByteWords;
import dev.skipline.core.type.Utf8Text;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * String functions that search UTF-8 bytes. No character's bytes occur within another's, so a match
 * of bytes is a match of characters.
 */
final class TextSearchKernels {
  /** A search for up to this many bytes is linear enough to need no cancellation. */
  private static final int MAX_UNCHECKED_TARGET_BYTES = 32;

  private static final byte[] SPACE = {' '};

  private TextSearchKernels() {}

  static void registerFunctions(FunctionRegistry registry) {
    defineTrim(registry, "btrim", true, true);
    defineTrim(registry, "ltrim", true, false);
    defineTrim(registry, "rtrim", false, true);
    registry
        .define("strpos", TEXT, TEXT)
        .withResult(INTEGER)
        .asKernel(TextSearchKernels::findPositions);
    registry
        .define("starts_with", TEXT, TEXT)
        .withResult(BOOLEAN)
        .asKernel(TextSearchKernels::testPrefixes);
    registry.define("replace", TEXT, TEXT, TEXT).asKernel(TextSearchKernels::replaceAll);
    registry.define("split_part", TEXT, TEXT, INTEGER).asKernel(TextSearchKernels::selectFields);
  }

  private static void defineTrim(
      FunctionRegistry registry, String name, boolean trimsStart, boolean trimsEnd) {
    Kernel kernel = (arguments, rowCount) -> trimRows(arguments, rowCount, trimsStart, trimsEnd);
    registry.define(name, TEXT).asKernel(kernel);
    registry.define(name, TEXT, TEXT).asKernel(kernel);
  }

  private static Vector trimRows(
      Vector[] arguments, int rowCount, boolean trimsStart, boolean trimsEnd) {
    TextVector texts = (TextVector) arguments[0];
    TextVector sets = arguments.length > 1 ? (TextVector) arguments[1] : null;
    byte[] bytes = texts.bytes();
    byte[] set = sets == null ? SPACE : sets.bytes();
    boolean[] nulls = mergeNulls(arguments, rowCount);
    int[] starts = takeInts(rowCount);
    int[] ends = takeInts(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (!isPresent(nulls, row)) {
        continue;
      }
      int setStart = sets == null ? 0 : sets.starts()[row];
      int setEnd = sets == null ? 1 : sets.ends()[row];
      int start = texts.starts()[row];
      int end = texts.ends()[row];
      if (setEnd - setStart == 1) {
        while (trimsStart && start < end && bytes[start] == set[setStart]) {
          start++;
        }
        while (trimsEnd && start < end && bytes[end - 1] == set[setStart]) {
          end--;
        }
        starts[row] = start;
        ends[row] = end;
        continue;
      }
      for (int count = 1; trimsStart && start < end; count++) {
        Cancellation.checkCurrent(setEnd - setStart > MAX_UNCHECKED_TARGET_BYTES ? 0 : count);
        int next = start + 1;
        while (next < end && Utf8Text.isContinuationByte(bytes[next])) {
          next++;
        }
        if (findBytes(set, setStart, setEnd, bytes, start, next) < 0) {
          break;
        }
        start = next;
      }
      for (int count = 1; trimsEnd && start < end; count++) {
        Cancellation.checkCurrent(setEnd - setStart > MAX_UNCHECKED_TARGET_BYTES ? 0 : count);
        int last = end - 1;
        while (last > start && Utf8Text.isContinuationByte(bytes[last])) {
          last--;
        }
        if (findBytes(set, setStart, setEnd, bytes, last, end) < 0) {
          break;
        }
        end = last;
      }
      starts[row] = start;
      ends[row] = end;
    }
    return new TextVector(rowCount, bytes, starts, ends, nulls);
  }

  private static Vector findPositions(Vector[] arguments, int rowCount) {
    TextVector texts = (TextVector) arguments[0];
    boolean[] nulls = mergeNulls(arguments, rowCount);
    long[] output = takeLongs(rowCount);
    boolean isAscii = TextKernels.isAscii(texts);
    TargetSearch search = TargetSearch.create(arguments, rowCount);
    for (int row = 0; row < rowCount; row++) {
      int start = texts.starts()[row];
      int match = isPresent(nulls, row) ? search.findTarget(row, start) : -1;
      output[row] =
          isAscii || match < 0
              ? (match - start + 1) & ~(match >> 31)
              : Utf8Text.countCharacters(texts.bytes(), start, match) + 1L;
    }
    return new LongVector(rowCount, output, nulls);
  }

  private static Vector testPrefixes(Vector[] arguments, int rowCount) {
    TextVector texts = (TextVector) arguments[0];
    TextVector prefixes = (TextVector) arguments[1];
    long[] output = takeLongs(rowCount);
    LiteralBitmap matches = TargetSearch.create(arguments, rowCount).matches;
    for (int row = 0; matches != null && row < rowCount; row++) {
      output[row] =
          matches.getBit(texts.starts()[row])
              & ~(texts.getLength(row) - prefixes.getLength(0)) >>> 31;
    }
    for (int row = 0; matches == null && row < rowCount; row++) {
      int start = texts.starts()[row];
      int end = start + Math.min(texts.getLength(row), prefixes.getLength(row));
      output[row] =
          Arrays.equals(
                  texts.bytes(),
                  start,
                  end,
                  prefixes.bytes(),
                  prefixes.starts()[row],
                  prefixes.ends()[row])
              ? 1
              : 0;
    }
    return new LongVector(rowCount, output, mergeNulls(arguments, rowCount));
  }

  private static Vector replaceAll(Vector[] arguments, int rowCount) {
    TextVector texts = (TextVector) arguments[0];
    TextVector targets = (TextVector) arguments[1];
    TargetSearch search = TargetSearch.create(arguments, rowCount);
    return TextOutput.writeRows(
        rowCount,
        mergeNulls(arguments, rowCount),
        (row, output) -> {
          int start = texts.starts()[row];
          int length = targets.getLength(row);
          for (int match; length > 0 && (match = search.findTarget(row, start)) >= 0; ) {
            output.appendBytes(texts.bytes(), start, match);
            output.appendRow((TextVector) arguments[2], row);
            start = match + length;
          }
          output.appendBytes(texts.bytes(), start, texts.ends()[row]);
        });
  }

  private static Vector selectFields(Vector[] arguments, int rowCount) {
    TextVector texts = (TextVector) arguments[0];
    TextVector delimiters = (TextVector) arguments[1];
    TargetSearch search = TargetSearch.create(arguments, rowCount);
    long[] positions = getLongs(arguments[2]);
    boolean[] nulls = mergeNulls(arguments, rowCount);
    int[] starts = takeInts(rowCount);
    int[] ends = takeInts(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (!isPresent(nulls, row)) {
        continue;
      }
      if (positions[row] == 0) {
        throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
      }
      int length = delimiters.getLength(row);
      int start = texts.starts()[row];
      int end = length == 0 ? -1 : search.findTarget(row, start);
      long skippedCount = positions[row] - Long.signum(positions[row]);
      for (int match = end; positions[row] < 0 && match >= 0; skippedCount++) {
        match = search.findTarget(row, match + length);
      }
      for (; skippedCount > 0 && end >= 0; skippedCount--) {
        start = end + length;
        end = search.findTarget(row, start);
      }
      starts[row] = start;
      ends[row] = skippedCount != 0 ? start : end < 0 ? texts.ends()[row] : end;
    }
    return new TextVector(rowCount, texts.bytes(), starts, ends, nulls);
  }

  /** Searches each text for the target in its row; {@code matches} marks a common target. */
  private record TargetSearch(
      TextVector texts, TextVector targets, @Nullable LiteralBitmap matches) {
    static TargetSearch create(Vector[] arguments, int rowCount) {
      TextVector texts = (TextVector) arguments[0];
      TextVector targets = (TextVector) arguments[1];
      int end = LiteralBitmap.findDenseEnd(texts, rowCount);
      if (end < 0
          || !Kernels.isConstant(targets, rowCount)
          || targets.getLength(0) == 0
          || targets.getLength(0) > LiteralBitmap.MAX_LITERAL_BYTES) {
        return new TargetSearch(texts, targets, null);
      }
      byte[] target = Arrays.copyOfRange(targets.bytes(), targets.starts()[0], targets.ends()[0]);
      return new TargetSearch(
          texts, targets, LiteralBitmap.markLiteral(texts.bytes(), end, target, false));
    }

    /** Returns the offset of the first occurrence from {@code start} on, or -1. */
    int findTarget(int row, int start) {
      if (matches == null) {
        return searchRow(row, start);
      }
      int last = texts.ends()[row] - targets.getLength(0);
      int match = matches.findNext(start, last);
      return match | (last - match) >> 31;
    }

    private int searchRow(int row, int start) {
      return findBytes(
          texts.bytes(),
          start,
          texts.ends()[row],
          targets.bytes(),
          targets.starts()[row],
          targets.ends()[row]);
    }
  }

  /** Returns the offset of the first occurrence of a range of {@code target}, or -1. */
  private static int findBytes(
      byte[] text, int start, int end, byte[] target, int targetStart, int targetEnd) {
    int length = targetEnd - targetStart;
    if (length == 0) {
      return start;
    }
    byte first = target[targetStart];
    byte last = target[targetEnd - 1];
    long firstWord = (first & 0xFF) * ByteWords.LOW_BITS;
    long lastWord = (last & 0xFF) * ByteWords.LOW_BITS;
    for (int position = start; position <= end - length; position++) {
      if (position + length - 1 <= text.length - Long.BYTES) {
        // Skips to the first of eight positions at which both ends of the target match.
        long differences =
            (ByteWords.readWord(text, position) ^ firstWord)
                | (ByteWords.readWord(text, position + length - 1) ^ lastWord);
        long zeros = (differences - ByteWords.LOW_BITS) & ~differences & ByteWords.HIGH_BITS;
        if (zeros == 0) {
          position += Long.BYTES - 1;
          continue;
        }
        position += Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
        if (position > end - length) {
          break;
        }
      } else if (text[position] != first || text[position + length - 1] != last) {
        continue;
      }
      if (length > MAX_UNCHECKED_TARGET_BYTES) {
        Cancellation.checkCurrent();
      }
      if (length <= 2
          || Arrays.equals(text, position, position + length, target, targetStart, targetEnd)) {
        return position;
      }
    }
    return -1;
  }
}
