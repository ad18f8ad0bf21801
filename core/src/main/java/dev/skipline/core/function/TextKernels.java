package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.checkTextLength;
import static dev.skipline.core.function.Kernels.getLongs;
import static dev.skipline.core.function.Kernels.isPresent;
import static dev.skipline.core.function.Kernels.mergeNulls;
import static dev.skipline.core.type.TypeKind.INTEGER;
import static dev.skipline.core.type.TypeKind.TEXT;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.Utf8Text;
import dev.skipline.core.vector.LongVector;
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
    return (arguments, rowCount) -> {
      TextVector input = (TextVector) arguments[0];
      long[] output = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        output[row] =
            !input.isNull(row)
                    && predicate.test(input.bytes(), input.starts()[row], input.ends()[row])
                ? 1
                : 0;
      }
      return new LongVector(rowCount, output, input.nulls());
    };
  }

  static TextVector truncateRows(TextVector input, int rowCount, int maxLength) {
    int[] ends = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      ends[row] =
          Utf8Text.skipCharacters(input.bytes(), input.starts()[row], input.ends()[row], maxLength);
    }
    return new TextVector(rowCount, input.bytes(), input.starts(), ends, input.nulls());
  }

  private static Kernel createCaseConversion(char firstLetter) {
    return (arguments, rowCount) -> {
      TextVector output = concatenateRows(arguments, rowCount, arguments[0].nulls());
      flipCase(output.bytes(), firstLetter);
      return output;
    };
  }

  /** Flips the case of the 26 ASCII letters that start at {@code firstLetter}. */
  private static void flipCase(byte[] bytes, char firstLetter) {
    var species = ByteVector.SPECIES_PREFERRED;
    for (int offset = 0; offset < bytes.length; offset += species.length()) {
      var inRange = species.indexInRange(offset, bytes.length);
      ByteVector text = ByteVector.fromArray(species, bytes, offset, inRange);
      var isLetter = text.sub((byte) firstLetter).compare(VectorOperators.ULT, (byte) 26);
      text.lanewise(VectorOperators.XOR, (byte) 0x20, isLetter).intoArray(bytes, offset, inRange);
    }
  }

  private static Kernel createLength(boolean countsCharacters) {
    return (arguments, rowCount) -> {
      TextVector input = (TextVector) arguments[0];
      long[] output = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        output[row] =
            countsCharacters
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
    int[] starts = new int[rowCount];
    int[] ends = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      if (isPresent(nulls, row)) {
        long length = lengths == null ? Long.MAX_VALUE : lengths[row];
        if (length < 0) {
          throw SqlException.of(
              SqlState.SUBSTRING_ERROR, "negative substring length %d not allowed", length);
        }
        long skipped = positions[row] - 1;
        starts[row] =
            Utf8Text.skipCharacters(input.bytes(), input.starts()[row], input.ends()[row], skipped);
        ends[row] =
            Utf8Text.skipCharacters(
                input.bytes(), starts[row], input.ends()[row], length + Math.min(0, skipped));
      }
    }
    return new TextVector(rowCount, input.bytes(), starts, ends, nulls);
  }

  /** A negative count is the number of characters to drop from the other end. */
  private static Kernel createAffix(boolean isPrefix) {
    return (arguments, rowCount) -> {
      TextVector input = (TextVector) arguments[0];
      long[] counts = getLongs(arguments[1]);
      int[] splits = new int[rowCount];
      for (int row = 0; row < rowCount; row++) {
        int start = input.starts()[row];
        int end = input.ends()[row];
        long count = Math.abs(counts[row]);
        boolean countsFromStart = isPrefix == (counts[row] >= 0);
        splits[row] =
            Utf8Text.skipCharacters(
                input.bytes(),
                start,
                end,
                countsFromStart
                    ? count
                    : Utf8Text.countCharacters(input.bytes(), start, end) - count);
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
    long byteCount = 0;
    for (TextVector input : inputs) {
      for (int row = 0; row < rowCount; row++) {
        byteCount += input.isNull(row) ? 0 : input.getLength(row);
      }
    }
    byte[] bytes = new byte[checkTextLength(byteCount)];
    int[] starts = new int[rowCount];
    int[] ends = new int[rowCount];
    int position = 0;
    for (int row = 0; row < rowCount; row++) {
      starts[row] = position;
      for (TextVector input : inputs) {
        if (!input.isNull(row)) {
          System.arraycopy(
              input.bytes(), input.starts()[row], bytes, position, input.getLength(row));
          position += input.getLength(row);
        }
      }
      ends[row] = position;
    }
    return new TextVector(rowCount, bytes, starts, ends, nulls);
  }
}
