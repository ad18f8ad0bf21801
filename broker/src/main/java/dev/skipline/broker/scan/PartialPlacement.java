package dev.skipline.broker.scan;

import dev.skipline.engine.aggregate.PartialPartitioner;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.worker.read.ReadProtocol;
import java.util.List;

/**
 * Decides which of a scan's partials stay on the storage nodes to be merged there.
 *
 * @param layout the {@code Groups} or {@code GroupBounds} under which partials of {@code output}
 *     merge
 * @param maxSourceCount the most nodes that may reply
 * @param rowCount the rows of all tasks
 * @param freeBytes the memory that the statement has left on the broker
 */
record PartialPlacement(
    ScanOutput output, ScanOutput layout, int maxSourceCount, long rowCount, long freeBytes) {
  /** Partial aggregates expected to exceed this size in all are merged on storage nodes. */
  static final long MAX_LOCAL_MERGE_BYTES = 48 << 20;

  /** A merge holds the partials, their decoded keys and the final groups. */
  private static final int MEMORY_BYTES_PER_PARTIAL_BYTE = 8;

  /** The same limit at high fan-in, if a merge on the nodes leaves little to send. */
  private static final long MAX_REDUCIBLE_BYTES = 4 << 20;

  /** With fewer sources, a broker receives their results about as fast as other nodes would. */
  private static final int MIN_FAN_IN = 16;

  /** Smaller partials mostly have few groups, which every node repeats and a broker can cache. */
  private static final long MIN_WIDE_PARTIAL_BYTES = 1 << 20;

  /** Above these bytes per scanned row, groups or values repeat too little to be combined. */
  private static final double MAX_GROUP_BYTES_PER_ROW = 2;

  private static final double MAX_VALUE_BYTES_PER_ROW = 0.125;

  /** Returns the size above which a node must hold its result. */
  long getMaxInlineBytes() {
    return limitsFanIn()
        ? Math.min(
            ReadProtocol.MAX_INLINE_BYTES,
            (isReducible() ? MAX_REDUCIBLE_BYTES : MAX_LOCAL_MERGE_BYTES) / maxSourceCount)
        : ReadProtocol.MAX_INLINE_BYTES;
  }

  /** Whether a node's result for {@code tasks} predicts too many bytes for a broker. */
  boolean prefersRemoteMerge(List<ScanTask> tasks, ReadProtocol.RetainedResult held) {
    if (limitsFanIn() && isReducible()) {
      return true;
    }
    long taskRowCount = ScanTask.sumRows(tasks);
    double expectedBytes = (double) held.sumBytes() * rowCount / taskRowCount;
    if (expectedBytes * MEMORY_BYTES_PER_PARTIAL_BYTE > freeBytes
        && held.sumBytes() > taskRowCount * MAX_GROUP_BYTES_PER_ROW) {
      return true;
    }
    return expectedBytes > MAX_LOCAL_MERGE_BYTES
        && (held.sumBytes() / held.partialBytes().length > MIN_WIDE_PARTIAL_BYTES
            || needsPartitions(held.sumBytes(), taskRowCount));
  }

  /** Whether a {@link CombineTree} would hardly shrink the partials of so many rows. */
  boolean needsPartitions(long byteCount, long scannedRowCount) {
    return limitsFanIn()
        && layout instanceof ScanOutput.Groups groups
        && byteCount
            > scannedRowCount
                * (PartialPartitioner.canSplitByStripe(groups)
                    ? MAX_VALUE_BYTES_PER_ROW
                    : MAX_GROUP_BYTES_PER_ROW);
  }

  /** Truncated partials are small already, and a partitioned merge cannot use them. */
  private boolean limitsFanIn() {
    return maxSourceCount >= MIN_FAN_IN && !output.isTruncated();
  }

  /** Whether the partials are bucket bounds or the values of distinct counts. */
  private boolean isReducible() {
    return !(layout instanceof ScanOutput.Groups groups)
        || PartialPartitioner.canSplitByValue(groups);
  }
}
