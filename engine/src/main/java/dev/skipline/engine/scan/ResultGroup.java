package dev.skipline.engine.scan;

import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.SegmentScan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The chunks that form one partial result. The owning {@link ChunkQueue} guards its state. */
final class ResultGroup {
  /** One chunk to scan, from the group's scan number {@code scanIndex}. */
  record Assignment(ResultGroup group, int scanIndex, SegmentScan scan, int chunk) {
    int getFirstRow() {
      return chunk == scan.chunks()[0] ? scan.firstRow() : 0;
    }
  }

  private final List<SegmentScan> scans;
  private final ResultBuilder builder;
  private final boolean reversesChunks;
  private final int[] takenCountsByScan;
  private int remainingChunks;
  private int firstOpenScan;
  private int firstUnstartedScan;
  private int workerCount;
  private volatile List<Batch> result = List.of();

  ResultGroup(List<SegmentScan> scans, ResultBuilder builder, boolean reversesChunks) {
    this.scans = scans;
    this.builder = builder;
    this.reversesChunks = reversesChunks;
    takenCountsByScan = new int[scans.size()];
    remainingChunks = countChunks(scans);
  }

  static int countChunks(List<SegmentScan> scans) {
    int count = 0;
    for (SegmentScan scan : scans) {
      count += scan.chunks().length;
    }
    return count;
  }

  int getScanCount() {
    return scans.size();
  }

  ResultBuilder getBuilder() {
    return builder;
  }

  int getRemainingChunks() {
    return remainingChunks;
  }

  /** Skips the remaining chunks and returns their number. */
  int skipRemaining() {
    int skipped = remainingChunks;
    remainingChunks = 0;
    return skipped;
  }

  /** Skips the remaining chunks of one scan and returns their number. */
  int skipScan(int scanIndex) {
    int skipped =
        Math.min(
            remainingChunks, scans.get(scanIndex).chunks().length - takenCountsByScan[scanIndex]);
    takenCountsByScan[scanIndex] += skipped;
    remainingChunks -= skipped;
    return skipped;
  }

  /** Returns the first remaining chunk. */
  Assignment takeFirstChunk() {
    while (!hasChunks(firstOpenScan)) {
      firstOpenScan++;
    }
    return takeChunkOf(firstOpenScan);
  }

  /**
   * Returns a chunk for the worker that had {@code previous}. Workers keep to segments of their own
   * while there are enough, since each worker must decode a segment's dictionaries.
   */
  Assignment takeChunkAfter(@Nullable Assignment previous) {
    if (previous != null && previous.group.equals(this) && hasChunks(previous.scanIndex)) {
      return takeChunkOf(previous.scanIndex);
    }
    while (firstUnstartedScan < scans.size()) {
      int scanIndex = firstUnstartedScan++;
      if (hasChunks(scanIndex)) {
        return takeChunkOf(scanIndex);
      }
    }
    return takeFirstChunk();
  }

  private boolean hasChunks(int scanIndex) {
    return takenCountsByScan[scanIndex] < scans.get(scanIndex).chunks().length;
  }

  private Assignment takeChunkOf(int scanIndex) {
    SegmentScan scan = scans.get(scanIndex);
    int takenCount = takenCountsByScan[scanIndex]++;
    remainingChunks--;
    return new Assignment(
        this,
        scanIndex,
        scan,
        scan.chunks()[reversesChunks ? scan.chunks().length - 1 - takenCount : takenCount]);
  }

  /** Changes the number of workers that work on this group, and returns the new number. */
  int addWorkers(int count) {
    workerCount += count;
    return workerCount;
  }

  void buildResult(ChunkReader reader, SegmentSource segments) {
    result = builder.buildResult(reader, segments);
  }

  List<Batch> getResult() {
    return result;
  }
}
