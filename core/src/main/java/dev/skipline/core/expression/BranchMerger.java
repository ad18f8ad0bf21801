package dev.skipline.core.expression;

import static dev.skipline.core.vector.ScratchArrays.takeInts;
import static dev.skipline.core.vector.ScratchArrays.takeLongs;

import dev.skipline.core.function.Kernels;
import dev.skipline.core.type.ByteWords;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimal128;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.BatchLimits;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Assembles one vector from values computed for subsets of its rows. Unset rows are NULL. */
final class BranchMerger {
  private final DataType type;
  private final int rowCount;
  private final List<BatchRows> selections = new ArrayList<>();
  private final List<Vector> branches = new ArrayList<>();

  private long branchBytes;

  BranchMerger(DataType type, int rowCount) {
    this.type = type;
    this.rowCount = rowCount;
  }

  /** Sets the selected rows to {@code values}, replacing any earlier value. */
  void setRows(BatchRows selection, Vector values) {
    if (selection.count() == 0 && rowCount > 0) {
      return;
    }
    branchBytes += values.estimateOwnBytes();
    BatchLimits.checkBytes(branchBytes);
    selections.add(selection);
    branches.add(values);
  }

  Vector build() {
    if (!branches.isEmpty() && selections.getLast().count() == rowCount) {
      return branches.getLast();
    }
    if (type.getRepresentation() == Representation.LONG) {
      return scatterLongs();
    }
    if (type.getRepresentation() == Representation.TEXT) {
      return scatterTexts();
    }
    if (type.kind() == TypeKind.NUMERIC && branches.stream().allMatch(BranchMerger::isUnboxed)) {
      return scatterDecimals();
    }
    // Concatenates the branches after a NULL at index 0, then gathers the rows.
    VectorBuilder concatenated = new VectorBuilder(type, rowCount + 1);
    concatenated.appendNull();
    int[] indexes = takeInts(rowCount);
    for (int branch = 0; branch < branches.size(); branch++) {
      BatchRows selection = selections.get(branch);
      for (int i = 0; i < selection.count(); i++) {
        indexes[selection.rows()[i]] = concatenated.size() + i;
      }
      concatenated.appendVector(branches.get(branch));
    }
    return concatenated.build().selectRows(indexes, rowCount);
  }

  private Vector scatterTexts() {
    long byteCount = 0;
    for (int branch = 0; branch < branches.size(); branch++) {
      TextVector source = (TextVector) branches.get(branch);
      for (int i = 0; i < selections.get(branch).count(); i++) {
        byteCount += source.getLength(i);
      }
    }
    byte[] bytes =
        ScratchArrays.takeUninitializedBytes(Kernels.checkTextLength(byteCount) + Long.BYTES);
    int[] starts = takeInts(rowCount);
    int[] ends = takeInts(rowCount);
    boolean[] nulls = new boolean[rowCount];
    Arrays.fill(nulls, true);
    int position = 0;
    for (int branch = 0; branch < branches.size(); branch++) {
      BatchRows selection = selections.get(branch);
      TextVector source = (TextVector) branches.get(branch);
      for (int i = 0; i < selection.count(); i++) {
        int row = selection.rows()[i];
        ByteWords.copyBytes(
            source.bytes(), source.starts()[i], bytes, position, source.getLength(i));
        starts[row] = position;
        position += source.getLength(i);
        ends[row] = position;
        nulls[row] = source.isNull(i);
      }
    }
    return new TextVector(rowCount, bytes, starts, ends, nulls);
  }

  /** A NULL constant has no unboxed form, and needs none. */
  private static boolean isUnboxed(Vector branch) {
    return UnboxedDecimals.find(branch) != null
        || IntStream.range(0, branch.size()).allMatch(branch::isNull);
  }

  private Vector scatterDecimals() {
    UnboxedDecimals values = UnboxedDecimals.allocate(rowCount);
    boolean[] nulls = new boolean[rowCount];
    Arrays.fill(nulls, true);
    Decimal128 value = new Decimal128();
    for (int branch = 0; branch < branches.size(); branch++) {
      BatchRows selection = selections.get(branch);
      UnboxedDecimals source = UnboxedDecimals.find(branches.get(branch));
      boolean[] sourceNulls = branches.get(branch).nulls();
      for (int i = 0; i < selection.count(); i++) {
        nulls[selection.rows()[i]] = sourceNulls != null && sourceNulls[i];
        if (source != null) {
          source.readRow(i, value);
          values.writeRow(selection.rows()[i], value);
        }
      }
    }
    return ObjectVector.ofUnboxed(rowCount, values, nulls);
  }

  private Vector scatterLongs() {
    long[] values = takeLongs(rowCount);
    boolean[] nulls = new boolean[rowCount];
    Arrays.fill(nulls, true);
    int presentCount = 0;
    for (int branch = 0; branch < branches.size(); branch++) {
      BatchRows selection = selections.get(branch);
      LongVector source = (LongVector) branches.get(branch);
      for (int i = 0; i < selection.count(); i++) {
        values[selection.rows()[i]] = source.values()[i];
        nulls[selection.rows()[i]] = source.isNull(i);
      }
      presentCount += source.nulls() == null ? selection.count() : 0;
    }
    return new LongVector(rowCount, values, presentCount == rowCount ? null : nulls);
  }
}
