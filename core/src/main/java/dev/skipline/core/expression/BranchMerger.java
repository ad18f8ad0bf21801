package dev.skipline.core.expression;

import dev.skipline.core.function.Kernels;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Assembles one vector from values computed for subsets of its rows. Unset rows are NULL. */
final class BranchMerger {
  private final DataType type;
  private final int rowCount;
  private final List<RowSelection> selections = new ArrayList<>();
  private final List<Vector> branches = new ArrayList<>();

  BranchMerger(DataType type, int rowCount) {
    this.type = type;
    this.rowCount = rowCount;
  }

  /** Sets the selected rows to {@code values}, replacing any earlier value. */
  void setRows(RowSelection selection, Vector values) {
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
    // Concatenates the branches after a NULL at index 0, then gathers the rows.
    VectorBuilder concatenated = new VectorBuilder(type, rowCount + 1);
    concatenated.appendNull();
    int[] indexes = new int[rowCount];
    long textLength = 0;
    for (int branch = 0; branch < branches.size(); branch++) {
      RowSelection selection = selections.get(branch);
      for (int i = 0; i < selection.count(); i++) {
        indexes[selection.rows()[i]] = concatenated.size() + i;
        textLength += branches.get(branch) instanceof TextVector text ? text.getLength(i) : 0;
      }
      Kernels.checkTextLength(textLength);
      concatenated.appendVector(branches.get(branch));
    }
    return concatenated.build().selectRows(indexes, rowCount);
  }

  private Vector scatterLongs() {
    long[] values = new long[rowCount];
    boolean[] nulls = new boolean[rowCount];
    Arrays.fill(nulls, true);
    int presentCount = 0;
    for (int branch = 0; branch < branches.size(); branch++) {
      RowSelection selection = selections.get(branch);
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
