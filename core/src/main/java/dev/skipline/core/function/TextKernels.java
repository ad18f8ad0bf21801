package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.checkTextLength;
import static dev.skipline.core.function.Kernels.getLongs;
import static dev.skipline.core.function.Kernels.isPresent;
import static dev.skipline.core.function.Kernels.mergeNulls;
import static dev.skipline.core.type.TypeKind.INTEGER;
import static dev.skipline.core.type.TypeKind.TEXT;
import static dev.skipline.core.vector.ScratchArrays.takeInts;
import static dev.skipline.core.vector.ScratchArrays.takeLongs;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.ByteWords;
import dev.skipline.core.type.Utf8Text;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * String functions that work on UTF-8 bytes. As in the C collation, only ASCII letters have case.
 */
final class TextKernels {
  /** A test of one string. */
  interface TextPredicate {
    boolean test(byte[] bytes, int start, int end);
  }

  private TextKernels() {}

  static void registerFunctions(FunctionRegistry registry) {
    registry.define("lower", TEXT).asKernel(createCaseConversion('A'));
    registry.define("upper", TEXT).asKernel(createCaseConversion('a'));
    registry.define("length", TEXT).withResult(INTEGER).asKernel(createLength(true));
    registry.define("octet_length", TEXT).withResult(INTEGER).asKernel(createLength(false));
    registry.define("substring", TEXT, INTEGER).asKernel(TextKernels::computeSubstrings);
    registry.define("substring", TEXT, INTEGER, INTEGER).asKernel(TextKernels::computeSubstrings);
    registry.define("left", TEXT, INTEGER).asKernel(createAffix(true));
    registry.define("right", TEXT, INTEGER).asKernel(createAffix(false));
    registry
        .define("||", TEXT, TEXT)
        .asKernel((arguments, rowCount) ->
            concatenateRows(arguments, rowCount, mergeNulls(arguments, rowCount)));
    registry.defineGeneric(
        "concat", _ -> (arguments, rowCount) -> concatenateRows(arguments, rowCount, null));
  }

  static Kernel testRows(TextPredicate predicate) {
    return (arguments, rowCount) ->
        LoopCopies.selectLoops(predicate, rowCount)
            .testTexts(predicate, (TextVector) arguments[0], rowCount);
  }

  /** Whether each byte is a character. A buffer that is much larger than the rows is not read. */
  static boolean isAscii(TextVector text) {
    byte[] bytes = text.bytes();
    int end = LiteralBitmap.findDenseEnd(text, text.size());
    var species = ByteVector.SPECIES_PREFERRED;
    int offset = 0;
    for (; offset <= end - species.length(); offset += species.length()) {
      if (ByteVector.fromArray(species, bytes, offset).lt((byte) 0).anyTrue()) {
        return false;
      }
    }
    for (; offset < end; offset++) {
      if (bytes[offset] < 0) {
        return false;
      }
    }
    return end >= 0;
  }

  /** Returns the offset {@code count} characters after {@code start}, within the string. */
  private static int skipCharacters(boolean isAscii, byte[] bytes, int start, int end, long count) {
    return isAscii
        ? start + (int) Math.max(0, Math.min(count, end - start))
        : Utf8Text.skipCharacters(bytes, start, end, count);
  }

  static TextVector truncateRows(TextVector input, int rowCount, int maxLength) {
    int[] ends = takeInts(rowCount);
    for (int row = 0; row < rowCount; row++) {
      ends[row] =
          Utf8Text.skipCharacters(input.bytes(), input.starts()[row], input.ends()[row], maxLength);
    }
    return new TextVector(rowCount, input.bytes(), input.starts(), ends, input.nulls());
  }

  private static Kernel createCaseConversion(char firstLetter) {
    return (arguments, rowCount) -> {
      TextVector input = (TextVector) arguments[0];
      // Converting the whole buffer is faster than collecting the rows, unless most of it is
      // unused.
      int end = LiteralBitmap.findDenseEnd(input, rowCount);
      if (end < 0 || end > 2 * input.estimateCopyBytes(0, rowCount)) {
        input = concatenateRows(arguments, rowCount, input.nulls());
        end = rowCount == 0 ? 0 : input.ends()[rowCount - 1];
      }
      byte[] bytes = ScratchArrays.takeUninitializedBytes(checkTextLength(end) + Long.BYTES);
      flipCase(input.bytes(), end, firstLetter, bytes);
      return new TextVector(rowCount, bytes, input.starts(), input.ends(), input.nulls());
    };
  }

  /** Flips the case of the 26 ASCII letters that start at {@code firstLetter}. */
  private static void flipCase(byte[] bytes, int end, char firstLetter, byte[] output) {
    var species = ByteVector.SPECIES_PREFERRED;
    for (int offset = 0; offset < end; offset += species.length()) {
      var inRange = species.indexInRange(offset, end);
      ByteVector text = ByteVector.fromArray(species, bytes, offset, inRange);
      var isLetter = text.sub((byte) firstLetter).compare(VectorOperators.ULT, (byte) 26);
      text.lanewise(VectorOperators.XOR, (byte) 0x20, isLetter).intoArray(output, offset, inRange);
    }
  }

  private static Kernel createLength(boolean countsCharacters) {
    return (arguments, rowCount) -> {
      TextVector input = (TextVector) arguments[0];
      long[] output = takeLongs(rowCount);
      boolean decodes = countsCharacters && !isAscii(input);
      for (int row = 0; row < rowCount; row++) {
        output[row] =
            decodes
                ? Utf8Text.countCharacters(input.bytes(), input.starts()[row], input.ends()[row])
                : input.getLength(row);
      }
      return new LongVector(rowCount, output, input.nulls());
    };
  }

  private static Vector computeSubstrings(Vector[] arguments, int rowCount) {
    TextVector input = (TextVector) arguments[0];
    long[] positions = getLongs(arguments[1]);
    long[] lengths = arguments.length > 2 ? getLongs(arguments[2]) : null;
    boolean[] nulls = mergeNulls(arguments, rowCount);
    int[] starts = takeInts(rowCount);
    int[] ends = takeInts(rowCount);
    boolean isAscii = isAscii(input);
    for (int row = 0; row < rowCount; row++) {
      if (isPresent(nulls, row)) {
        long length = lengths == null ? Long.MAX_VALUE : lengths[row];
        if (length < 0) {
          throw SqlException.of(
              SqlState.SUBSTRING_ERROR, "negative substring length %d not allowed", length);
        }
        long skipped = positions[row] - 1;
        starts[row] =
            skipCharacters(isAscii, input.bytes(), input.starts()[row], input.ends()[row], skipped);
        ends[row] =
            skipCharacters(
                isAscii,
                input.bytes(),
                starts[row],
                input.ends()[row],
                length + Math.min(0, skipped));
      }
    }
    return new TextVector(rowCount, input.bytes(), starts, ends, nulls);
  }

  /** A negative count is the number of characters to drop from the other end. */
  private static Kernel createAffix(boolean isPrefix) {
    return (arguments, rowCount) -> {
      TextVector input = (TextVector) arguments[0];
      long[] counts = getLongs(arguments[1]);
      int[] splits = takeInts(rowCount);
      boolean isAscii = isAscii(input);
      for (int row = 0; row < rowCount; row++) {
        int start = input.starts()[row];
        int end = input.ends()[row];
        long count = Math.abs(counts[row]);
        boolean countsFromStart = isPrefix == (counts[row] >= 0);
        splits[row] =
            skipCharacters(
                isAscii,
                input.bytes(),
                start,
                end,
                countsFromStart
                    ? count
                    : (isAscii ? end - start : Utf8Text.countCharacters(input.bytes(), start, end))
                        - count);
      }
      return new TextVector(
          rowCount,
          input.bytes(),
          isPrefix ? input.starts() : splits,
          isPrefix ? splits : input.ends(),
          mergeNulls(arguments, rowCount));
    };
  }

  /** Copies each row's non-NULL arguments into a new buffer. */
  private static TextVector concatenateRows(
      Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
    TextVector[] inputs = Arrays.copyOf(arguments, arguments.length, TextVector[].class);
    int[] ends = takeInts(rowCount);
    long byteCount = 0;
    for (TextVector input : inputs) {
      byteCount += countBytes(input, rowCount);
    }
    byte[] bytes = ScratchArrays.takeUninitializedBytes(checkTextLength(byteCount) + Long.BYTES);
    int[] starts = takeInts(rowCount);

    int position = 0;
    for (int row = 0; row < rowCount; row++) {
      starts[row] = position;
      for (TextVector input : inputs) {
        if (input.nulls() == null || !input.nulls()[row]) {
          int start = input.starts()[row];
          int length = input.ends()[row] - start;
          ByteWords.copyBytes(input.bytes(), start, bytes, position, length);
          position += length;
        }
      }
      ends[row] = position;
    }
    return new TextVector(rowCount, bytes, starts, ends, nulls);
  }

  /** Returns the total length of the rows that are not NULL. */
  private static long countBytes(TextVector input, int rowCount) {
    boolean[] nulls = input.nulls();
    int[] starts = input.starts();
    int[] ends = input.ends();
    long byteCount = 0;
    for (int row = 0; row < rowCount; row++) {
      byteCount += nulls != null && nulls[row] ? 0 : ends[row] - starts[row];
    }
    return byteCount;
  }
}
