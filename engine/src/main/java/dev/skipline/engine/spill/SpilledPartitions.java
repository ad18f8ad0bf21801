package dev.skipline.engine.spill;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.group.KeyHashes;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** Rows in a spill file, split by the hash of their keys. A partition keeps its rows in order. */
public final class SpilledPartitions implements AutoCloseable {
  private final SpillSpace space;
  private final MemoryBudget budget;
  private final SpillFile file;
  private final RowBuffer buffer;
  private final UnaryOperator<Batch> keySelector;
  private final long salt;
  private final List<List<SpillFile.Block>> blocks = new ArrayList<>();
  private final long[] byteCounts = new long[SpillPolicy.FAN_OUT];

  /**
   * @param keySelector returns the keys of a batch; without a column, all rows are in one partition
   * @param depth the number of earlier passes over these rows, each of which used another hash
   */
  public SpilledPartitions(
      List<DataType> types,
      UnaryOperator<Batch> keySelector,
      int depth,
      SpillSpace space,
      MemoryBudget budget) {
    this.keySelector = keySelector;
    this.space = space;
    this.budget = budget;
    file = space.createFile();
    buffer = new RowBuffer(types, budget);
    salt = HashCommon.murmurHash3(depth + 1L);
    for (int partition = 0; partition < SpillPolicy.FAN_OUT; partition++) {
      blocks.add(new ArrayList<>());
    }
  }

  public void addBatch(Batch batch) {
    buffer.addBatch(batch);
    if (buffer.getByteCount() >= SpillPolicy.PARTITION_BUFFER_BYTES
        || space.shouldSpill(buffer.getByteCount(), budget)) {
      flushRows();
    }
  }

  /** Writes the buffered rows, which must precede any read. */
  public void flushRows() {
    if (buffer.getRowCount() == 0) {
      return;
    }
    Batch rows = buffer.drainRows();
    long[] hashes = KeyHashes.hashRows(keySelector.apply(rows).columns(), rows.rowCount());
    int[] offsets = new int[SpillPolicy.FAN_OUT];
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] =
          Math.unsignedMultiplyHigh(
              HashCommon.murmurHash3(hashes[row] ^ salt), SpillPolicy.FAN_OUT);
      offsets[(int) hashes[row]]++;
    }
    Vectors.convertCountsToOffsets(offsets);
    int[] sortedRows = new int[hashes.length];
    for (int row = 0; row < hashes.length; row++) {
      sortedRows[offsets[(int) hashes[row]]++] = row;
    }
    for (int partition = 0, start = 0; partition < offsets.length; partition++) {
      // A hot key must not put a whole buffer in one block.
      while (start < offsets[partition]) {
        Cancellation.checkCurrent();
        int count = Math.min(offsets[partition] - start, Math.ceilDiv(hashes.length, 8));
        Batch block = rows.selectRows(Arrays.copyOfRange(sortedRows, start, start + count), count);
        byteCounts[partition] += block.estimateCopyBytes(0, count) + count;
        blocks.get(partition).add(file.appendBatch(block));
        start += count;
      }
    }
    buffer.close();
  }

  /** Returns the approximate size of a partition in memory. */
  public long getByteCount(int partition) {
    return byteCounts[partition];
  }

  public long getTotalByteCount() {
    return LongStream.of(byteCounts).sum();
  }

  /** A partition may be read several times. */
  public BatchCursor openPartition(int partition) {
    return file.openCursor(blocks.get(partition));
  }

  @Override
  public void close() {
    buffer.close();
    file.close();
  }
}
