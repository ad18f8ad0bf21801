package dev.skipline.engine.vector;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Copies the rows of several vectors into one, array by array. Unboxed numerics stay unboxed. */
final class VectorConcatenation {
  private VectorConcatenation() {}

  static Vector concatenateVectors(DataType type, List<Vector> parts, int rowCount) {
    return switch (type.getRepresentation()) {
      case LONG ->
          new LongVector(
              rowCount,
              copyArrays(parts, part -> ((LongVector) part).values(), new long[rowCount]),
              copyNulls(parts, rowCount));
      case DOUBLE ->
          new DoubleVector(
              rowCount,
              copyArrays(parts, part -> ((DoubleVector) part).values(), new double[rowCount]),
              copyNulls(parts, rowCount));
      case TEXT -> concatenateText(parts, rowCount);
      case OBJECT -> {
        boolean[] nulls = copyNulls(parts, rowCount);
        yield parts.stream().anyMatch(part -> UnboxedDecimals.find(part) != null)
                && parts.stream()
                    .allMatch(part ->
                        UnboxedDecimals.find(part) != null
                            || Vectors.countNulls(part) == part.size())
            ? ObjectVector.ofUnboxed(rowCount, concatenateDecimals(parts, rowCount), nulls)
            : new ObjectVector(
                rowCount,
                copyArrays(parts, part -> ((ObjectVector) part).values(), new Object[rowCount]),
                nulls);
      }
    };
  }

  /** A part whose array is null leaves its elements of {@code target} as they are. */
  private static <A> A copyArrays(
      List<Vector> parts, Function<Vector, @Nullable A> array, A target) {
    int offset = 0;
    for (Vector part : parts) {
      Cancellation.checkCurrent();
      A source = array.apply(part);
      if (source != null) {
        System.arraycopy(source, 0, target, offset, part.size());
      }
      offset += part.size();
    }
    return target;
  }

  private static boolean @Nullable [] copyNulls(List<Vector> parts, int rowCount) {
    return parts.stream().allMatch(part -> part.nulls() == null)
        ? null
        : copyArrays(parts, Vector::nulls, new boolean[rowCount]);
  }

  /** Copies each part's bytes as one array, so rows that share a dictionary's bytes still do. */
  private static Vector concatenateText(List<Vector> parts, int rowCount) {
    List<TextVector> texts =
        parts.stream().map(part -> removeUnusedBytes((TextVector) part)).toList();
    long byteCount = texts.stream().mapToLong(text -> text.bytes().length).sum();
    if (byteCount > Integer.MAX_VALUE - Long.BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "text column of one batch exceeds 2 GiB");
    }
    byte[] bytes = new byte[(int) byteCount];
    int[] starts = new int[rowCount];
    int[] ends = new int[rowCount];
    int offset = 0;
    int firstRow = 0;
    for (TextVector text : texts) {
      Cancellation.checkCurrent();
      System.arraycopy(text.bytes(), 0, bytes, offset, text.bytes().length);
      for (int row = 0; row < text.size(); row++) {
        starts[firstRow + row] = text.starts()[row] + offset;
        ends[firstRow + row] = text.ends()[row] + offset;
      }
      offset += text.bytes().length;
      firstRow += text.size();
    }
    return new TextVector(rowCount, bytes, starts, ends, copyNulls(parts, rowCount));
  }

  /** A part that is not unboxed has only NULLs. */
  private static TextVector removeUnusedBytes(TextVector text) {
    long usedBytes = Vectors.countTextBytes(text);
    if (usedBytes >= text.bytes().length) {
      return text;
    }
    VectorBuilder builder = new VectorBuilder(DataType.TEXT, text.size());
    builder.reserveText(usedBytes);
    builder.appendVector(text);
    return (TextVector) builder.build();
  }

  private static UnboxedDecimals concatenateDecimals(List<Vector> parts, int rowCount) {
    int commonScale =
        parts.stream()
            .map(UnboxedDecimals::find)
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow()
            .commonScale();
    List<UnboxedDecimals> decimals =
        parts.stream()
            .map(part ->
                Objects.requireNonNullElseGet(
                    UnboxedDecimals.find(part),
                    () -> UnboxedDecimals.ofLongs(new long[part.size()], commonScale)))
            .toList();
    long[] lows =
        copyArrays(
            parts,
            part ->
                ((ObjectVector) part).unboxed() instanceof UnboxedDecimals values
                    ? values.lows()
                    : null,
            new long[rowCount]);
    long[] highs =
        decimals.stream().allMatch(part -> part.highs() == null) ? null : new long[rowCount];
    byte[] scales =
        decimals.stream()
                .allMatch(part -> part.scales() == null && part.commonScale() == commonScale)
            ? null
            : new byte[rowCount];
    int offset = 0;
    for (int index = 0; index < parts.size() && (highs != null || scales != null); index++) {
      UnboxedDecimals part = decimals.get(index);
      for (int row = 0; row < parts.get(index).size(); row++, offset++) {
        if (highs != null) {
          highs[offset] = part.highs() == null ? lows[offset] >> 63 : part.highs()[row];
        }
        if (scales != null) {
          scales[offset] = (byte) part.getScale(row);
        }
      }
    }
    return new UnboxedDecimals(lows, highs, scales, commonScale);
  }
}
