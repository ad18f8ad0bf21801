package dev.skipline.engine.scan;

import dev.skipline.core.vector.Batch;
import dev.skipline.engine.dense.SlotArgument;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rows of the current chunk, and the inputs that read them together.
 *
 * @param rowCount the number of {@code rows}
 * @param group the group of all rows, or {@link #NO_GROUP}
 * @param nonNullColumn the column of the only input, if it has no NULL in these rows
 */
record AggregationPass(
    RowSelection rows,
    int rowCount,
    GroupAssigner groups,
    int group,
    List<ChunkInput> inputs,
    @Nullable ColumnReader nonNullColumn) {
  static final int NO_GROUP = -1;

  /** Whether all rows are in {@link #group}. */
  boolean isUniform() {
    return group != NO_GROUP;
  }

  int[] listInputIndexes() {
    int[] indexes = new int[inputs.size()];
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = inputs.get(i).index();
    }
    return indexes;
  }

  /** Visits the rows in blocks whose keys and arguments fit the limits of a batch. */
  void forEachBlock(Consumer<RowBlock> visitor) {
    List<ChunkExpression> expressions = new ArrayList<>(isUniform() ? List.of() : groups.getKeys());
    for (ChunkInput input : inputs) {
      expressions.addAll(input.values());
    }
    rows.forEachBlock(BlockSplitter.forBufferedExpressions(expressions), visitor);
  }

  /** Returns the group ID of each row, in an array that the next call may overwrite. */
  int[] assignGroups(RowBlock block) {
    return isUniform() ? Vectors.repeatValue(group, block.getCount()) : groups.assignGroups(block);
  }

  /** Returns the argument of each input. */
  List<SlotArgument> listArguments(RowBlock block) {
    List<SlotArgument> arguments = new ArrayList<>(inputs.size());
    for (ChunkInput input : inputs) {
      ColumnReader column = input.findPlainColumn();
      if (column == null || (nonNullColumn == null && column.accessPages(0).getNullCount() > 0)) {
        arguments.add(() -> input.readValues(block));
      } else if (input.countsValues()) {
        arguments.add(() -> new Batch(block.getCount(), List.of()));
      } else {
        arguments.add(new NonNullArgument(column, block));
      }
    }
    return arguments;
  }

  private record NonNullArgument(ColumnReader column, RowBlock block) implements SlotArgument {
    @Override
    public Batch readValues() {
      return new Batch(block.getCount(), List.of(column.readTransient(block, false)));
    }

    @Override
    public @Nullable KeyRange findKeyRange() {
      return column.accessPages(0).findKeyRange();
    }

    @Override
    public int[] readOffsets() {
      return column.readTransientOffsets(block);
    }
  }
}
