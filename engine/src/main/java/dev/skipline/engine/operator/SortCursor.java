package dev.skipline.engine.operator;

import com.google.common.collect.Lists;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.FirstRowFilter;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.engine.spill.RowBuffer;
import dev.skipline.engine.spill.SpillFile;
import dev.skipline.engine.spill.SpillPolicy;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stable sort, which writes sorted runs to disk and merges them if memory is short. */
final class SortCursor extends ChainedCursor {
  private static final int MIN_REDUCED_ROWS = 1 << 16;

  private static final int MIN_HASHED_ROWS = 256;
  private static final int MAX_HASHED_LIMIT = 64;

  /** With less free memory, a hash table of the keys might not fit. */
  private static final long MIN_HASHING_BYTES_PER_VALUE = 64;

  private final BatchCursor input;
  private final List<DataType> types;
  private final List<SortKey> order;
  private final @Nullable GroupLimit groupLimit;
  private final OperatorContext context;
  private final RowBuffer buffer;
  private final MemoryReservation memory;
  private final SpillFile file;
  private boolean hasStarted;

  /**
   * Allows the sort to drop a row once {@code rowCount} rows with equal values in the first {@code
   * keyCount} sort keys precede it.
   */
  record GroupLimit(int keyCount, long rowCount) {}

  SortCursor(
      BatchCursor input,
      List<DataType> types,
      List<SortKey> order,
      @Nullable GroupLimit groupLimit,
      OperatorContext context) {
    this.input = input;
    this.types = types;
    this.order = order;
    this.groupLimit = groupLimit;
    this.context = context;
    buffer = new RowBuffer(types, context.memory());
    memory = new MemoryReservation(context.memory());
    file = context.spillSpace().createFile();
    List.<Runnable>of(input::close, buffer::close, memory::close, file::close)
        .forEach(this::addCloser);
  }

  @Override
  @Nullable BatchCursor openNextCursor() {
    if (hasStarted) {
      return null;
    }
    hasStarted = true;
    List<List<SpillFile.Block>> runs = new ArrayList<>();
    long reductionRows = MIN_REDUCED_ROWS;
    long blockRows = Vectors.MAX_OUTPUT_ROWS;
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      buffer.addBatch(batch);
      if (context.shouldSpill(buffer.getByteCount())) {
        // A merge holds a block of each of its runs, and so needs the memory of half a run.
        blockRows =
            Math.clamp(
                buffer.getRowCount() / (2 * SpillPolicy.FAN_OUT), 16, Vectors.MAX_OUTPUT_ROWS);
        runs.add(writeRun(sortBuffer((int) blockRows), (int) blockRows));
      } else if (groupLimit != null && buffer.getRowCount() >= reductionRows) {
        RowCollector.consumeBatches(sortBuffer(Integer.MAX_VALUE), buffer::addBatch);
        memory.close();
        reductionRows = MIN_REDUCED_ROWS + 4 * buffer.getRowCount();
      }
    }
    if (runs.isEmpty()) {
      return sortBuffer(Vectors.MAX_OUTPUT_ROWS);
    }
    runs.add(writeRun(sortBuffer((int) blockRows), (int) blockRows));
    while (runs.size() > SpillPolicy.FAN_OUT) {
      List<List<SpillFile.Block>> longerRuns = new ArrayList<>();
      for (List<List<SpillFile.Block>> merged : Lists.partition(runs, SpillPolicy.FAN_OUT)) {
        longerRuns.add(writeRun(mergeRuns(merged), (int) blockRows));
      }
      runs = longerRuns;
    }
    return mergeRuns(runs);
  }

  /** Empties the buffer, and gathers its rows in order as they are read. */
  private BatchCursor sortBuffer(int batchRows) {
    Batch rows = dropLaterRows(buffer.drainRows());
    memory.setBytes((long) RowSorter.BYTES_PER_ROW * rows.rowCount());
    int[] permutation =
        TaskMemory.callScoped(() -> limitGroups(rows, RowSorter.sortRows(rows, order)));
    memory.setBytes((long) Integer.BYTES * permutation.length);
    return ofCursors(
        Math.ceilDiv(permutation.length, batchRows),
        index -> {
          int[] selected =
              Arrays.copyOfRange(
                  permutation,
                  index * batchRows,
                  (int) Math.min(permutation.length, (index + 1L) * batchRows));
          return BatchCursor.of(
              List.of(Vectors.compactText(rows.selectRows(selected, selected.length))));
        });
  }

  /** Hashing the groups costs a fraction of sorting them. */
  private Batch dropLaterRows(Batch rows) {
    if (groupLimit == null
        || rows.rowCount() < MIN_HASHED_ROWS
        || groupLimit.rowCount < 1
        || groupLimit.rowCount > MAX_HASHED_LIMIT
        || groupLimit.keyCount == order.size()
        || !Vectors.hasSortKeys(types.get(order.get(groupLimit.keyCount).column()))) {
      return rows;
    }
    List<Integer> columns = order.stream().limit(groupLimit.keyCount).map(SortKey::column).toList();
    SortKey leading = order.get(groupLimit.keyCount);
    MemoryBudget budget = context.memory();
    if (budget.getAvailableBytes()
        < MIN_HASHING_BYTES_PER_VALUE * (columns.size() + 1) * rows.rowCount()
            + 3 * rows.estimateCopyBytes(0, rows.rowCount())) {
      return rows;
    }
    try (FirstRowFilter filter =
        new FirstRowFilter(
            columns.stream().map(types::get).toList(),
            leading,
            (int) groupLimit.rowCount,
            budget)) {
      int[] groupIds =
          filter.assignGroups(
              new Batch(rows.rowCount(), columns.stream().map(rows::getColumn).toList()));
      if (3 * groupLimit.rowCount * filter.getGroupCount() > 2L * rows.rowCount()) {
        return rows;
      }
      int[] kept = new int[rows.rowCount()];
      return rows.selectRows(
          kept, filter.selectRows(groupIds, rows.getColumn(leading.column()), kept));
    }
  }

  private int[] limitGroups(Batch rows, int[] permutation) {
    if (groupLimit == null) {
      return permutation;
    }
    boolean[] isFirst = new boolean[permutation.length];
    for (SortKey key : order.subList(0, groupLimit.keyCount)) {
      SortedRuns.markChanges(
          rows.getColumn(key.column()).selectRows(permutation, permutation.length), isFirst);
    }
    int count = 0;
    for (int index = 0, groupStart = 0; index < permutation.length; index++) {
      groupStart = isFirst[index] ? index : groupStart;
      permutation[count] = permutation[index];
      count += index - groupStart < groupLimit.rowCount ? 1 : 0;
    }
    return Arrays.copyOf(permutation, count);
  }

  private List<SpillFile.Block> writeRun(BatchCursor rows, int blockRows) {
    List<SpillFile.Block> blocks = new ArrayList<>();
    RowCollector.consumeBatches(
        rows,
        batch -> {
          for (int start = 0; start < batch.rowCount(); start += blockRows) {
            blocks.add(
                file.appendBatch(
                    batch.sliceRows(start, Math.min(blockRows, batch.rowCount() - start))));
          }
        });
    buffer.close();
    memory.close();
    return blocks;
  }

  private BatchCursor mergeRuns(List<List<SpillFile.Block>> runs) {
    return new MergeCursor(runs.stream().map(file::openCursor).toList(), types, order, memory);
  }
}
