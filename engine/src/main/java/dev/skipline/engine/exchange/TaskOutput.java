package dev.skipline.engine.exchange;

import static com.google.common.base.Preconditions.checkState;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.spill.SpillFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one attempt of a task, as packed cells by bucket, in memory or in a spill file. It is
 * written, then sealed, then read any number of times. Thread-safe.
 */
public final class TaskOutput implements AutoCloseable {
  /** A smaller spill would give each bucket too little for a disk read. */
  private static final long MIN_SPILL_BYTES = 8 << 20;

  /**
   * A sealed output below this size stays in memory even if the node's outputs exceed their limit.
   */
  private static final long MIN_FINAL_SPILL_BYTES = 256 << 10;

  private static final long MAX_BLOCK_BYTES = 512 << 10;

  /** The heap that a block takes beside its cells. */
  private static final int BLOCK_OVERHEAD_BYTES = 48;

  /** The unit of reading: one cell in memory, or the spilled cells of one bucket. */
  private sealed interface Block {}

  private record MemoryBlock(PackedRows cell) implements Block {}

  private record SpilledBlock(SpillFile.Block location) implements Block {}

  /**
   * Cells in ascending order of bucket.
   *
   * @param next what remains of the range that was read
   */
  public record Page(List<PackedRows> cells, PageRange next) {}

  private final OutputSpace space;
  private final MemoryBudget memory;
  private final long maxMemoryBytes;
  private final SpillFile file;
  private final List<List<Block>> buckets = new ArrayList<>();
  private final long[] bucketBytes = new long[Partitioning.BUCKET_COUNT];

  /** The blocks of a bucket from this index on are in memory. */
  private final int[] spilledBlockCounts = new int[Partitioning.BUCKET_COUNT];

  private long memoryBytes;
  private long spilledBytes;
  private @Nullable SqlException spillFailure;
  private boolean isSealed;
  private boolean isClosed;

  /** The output spills beyond {@code maxMemoryBytes}, or sooner if memory is scarce. */
  public TaskOutput(OutputSpace space, MemoryBudget memory, long maxMemoryBytes) {
    this.space = space;
    this.memory = memory;
    this.maxMemoryBytes = maxMemoryBytes;
    file = space.getSpillSpace().createFile();
    for (int bucket = 0; bucket < Partitioning.BUCKET_COUNT; bucket++) {
      buckets.add(new ArrayList<>(0));
    }
  }

  /** Retains the cells of a packed batch. */
  public synchronized void addPacked(Batch packed) {
    checkOpen();
    checkState(!isSealed, "the output is sealed");
    List<PackedRows> cells = PackedRows.listAll(packed);
    for (PackedRows cell : cells) {
      buckets.get(cell.getPartition()).add(new MemoryBlock(cell));
      // Rows of constant columns take no bytes, but they take time.
      bucketBytes[cell.getPartition()] += Math.max(cell.getByteCount(), cell.getRowCount());
    }
    long byteCount = packed.estimateBytes() + (long) BLOCK_OVERHEAD_BYTES * cells.size();
    boolean isReserved =
        !isOverLimit(memoryBytes + byteCount, MIN_SPILL_BYTES)
            && byteCount <= memory.getUnreservedBytes()
            && memory.tryReserveBytes(byteCount);
    if (!isReserved && trySpill()) {
      return;
    }
    if (!isReserved) {
      reserveWithoutDisk(byteCount);
    }
    memoryBytes += byteCount;
    space.addMemoryBytes(byteCount);
  }

  private void reserveWithoutDisk(long byteCount) {
    if (spillFailure != null
        && spillFailure.getState() == SqlState.DISK_FULL
        && space.isMemoryFull()) {
      // Otherwise an operator would fail for lack of the memory that the outputs have taken.
      throw spillFailure;
    }
    try {
      memory.reserveBytes(byteCount);
    } catch (SqlException failure) {
      throw spillFailure != null && failure.getState() == SqlState.OUT_OF_MEMORY
          ? spillFailure
          : failure;
    }
  }

  /** Returns false if the disk is unusable; the output then stays in memory as long as it fits. */
  private boolean trySpill() {
    if (!space.getSpillSpace().isEnabled() || spillFailure != null) {
      return false;
    }
    try {
      spillBlocks();
      return true;
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.IO_ERROR && failure.getState() != SqlState.DISK_FULL) {
        throw failure;
      }
      spillFailure = failure;
      return false;
    }
  }

  private boolean isOverLimit(long byteCount, long minSpillBytes) {
    return byteCount > maxMemoryBytes || (byteCount >= minSpillBytes && space.isMemoryFull());
  }

  private void spillBlocks() {
    for (int bucket = 0; bucket < buckets.size(); bucket++) {
      Cancellation.checkCurrent();
      List<Block> blocks = buckets.get(bucket);
      List<Block> tail = blocks.subList(spilledBlockCounts[bucket], blocks.size());
      List<PackedRows> cells = tail.stream().map(block -> ((MemoryBlock) block).cell).toList();
      List<Block> spilled = new ArrayList<>();
      for (int start = 0, end = 0; start < cells.size(); start = end) {
        for (long byteCount = 0; end < cells.size() && byteCount < MAX_BLOCK_BYTES; end++) {
          byteCount += cells.get(end).getByteCount();
        }
        SpillFile.Block location =
            file.appendBatch(PackedRows.concatenateCells(cells.subList(start, end)));
        spilled.add(new SpilledBlock(location));
        spilledBytes += location.length();
      }
      tail.clear();
      blocks.addAll(spilled);
      spilledBlockCounts[bucket] = blocks.size();
    }
    releaseMemory();
  }

  private void releaseMemory() {
    memory.releaseBytes(memoryBytes);
    space.addMemoryBytes(-memoryBytes);
    memoryBytes = 0;
  }

  /** Ends writing. */
  public synchronized void seal() {
    checkOpen();
    if (isOverLimit(memoryBytes, MIN_FINAL_SPILL_BYTES)) {
      trySpill();
    }
    isSealed = true;
  }

  public synchronized long[] getBucketBytes() {
    return bucketBytes.clone();
  }

  public synchronized long sumBytes() {
    return Arrays.stream(bucketBytes).sum();
  }

  public synchronized long getSpilledBytes() {
    return spilledBytes;
  }

  /** Returns the leading blocks of {@code range}, up to the one that reaches {@code maxBytes}. */
  public Page readPage(PageRange range, long maxBytes) {
    List<Block> blocks = new ArrayList<>();
    PageRange next = selectBlocks(range, maxBytes, blocks);
    List<PackedRows> cells = new ArrayList<>(blocks.size());
    for (Block block : blocks) {
      switch (block) {
        case MemoryBlock(PackedRows cell) -> cells.add(cell);
        case SpilledBlock(var location) ->
            cells.addAll(PackedRows.listAll(file.readBatch(location)));
      }
    }
    return new Page(cells, next);
  }

  /** Returns a reader of all cells. Closing it leaves this output open. */
  public CellReader openReader(long maxPageBytes) {
    return new CellReader() {
      private final Deque<PackedRows> cells = new ArrayDeque<>();
      private PageRange remaining = PageRange.ALL;

      @Override
      public @Nullable PackedRows readCell(int endBucket) {
        if (cells.isEmpty()) {
          Page page = readPage(remaining, maxPageBytes);
          cells.addAll(page.cells);
          remaining = page.next;
        }
        return cells.isEmpty() || cells.getFirst().getPartition() >= endBucket
            ? null
            : cells.removeFirst();
      }
    };
  }

  private synchronized PageRange selectBlocks(
      PageRange range, long maxBytes, List<Block> selected) {
    checkOpen();
    checkState(isSealed, "the output is not sealed");
    long byteCount = 0;
    for (int bucket = range.bucket(); bucket < range.endBucket(); bucket++) {
      List<Block> blocks = buckets.get(bucket);
      for (int index = bucket == range.bucket() ? range.block() : 0;
          index < blocks.size();
          index++) {
        if (index % range.sliceCount() != range.slice()) {
          continue;
        }
        if (byteCount >= maxBytes) {
          return range.advanceTo(bucket, index);
        }
        selected.add(blocks.get(index));
        byteCount +=
            switch (blocks.get(index)) {
              case MemoryBlock(PackedRows cell) -> cell.getByteCount() + BLOCK_OVERHEAD_BYTES;
              case SpilledBlock(var location) -> location.length();
            };
      }
    }
    return range.advanceTo(range.endBucket(), 0);
  }

  private void checkOpen() {
    if (isClosed) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the output of the task was discarded");
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    buckets.clear();
    releaseMemory();
    file.close();
  }
}
