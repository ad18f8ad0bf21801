package dev.skipline.engine.scan;

import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.SegmentScan;
import java.util.List;

/** The chunks that form one partial result. The owning {@link ChunkQueue} guards its state. */
final class ResultGroup {
  /** One chunk to scan. */
  record Assignment(ResultGroup group, SegmentScan scan, int chunk) {}

  private final List<SegmentScan> scans;
  private final ResultBuilder builder;
  private final boolean reversesChunks;
  private int remainingChunks;
  private int scanIndex;
  private int chunkIndex;
  private int laneCount;
  private volatile List<Batch> result = List.of();

  ResultGroup(List<SegmentScan> scans, ResultBuilder builder, boolean reversesChunks) {
    this.scans = scans;
    this.builder = builder;
    this.reversesChunks = reversesChunks;
    remainingChunks = countChunks(scans);
  }

  static int countChunks(List<SegmentScan> scans) {
    int count = 0;
    for (SegmentScan scan : scans) {
      count += scan.chunks().length;
    }
    return count;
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

  Assignment takeChunk() {
    while (chunkIndex == scans.get(scanIndex).chunks().length) {
      scanIndex++;
      chunkIndex = 0;
    }
    SegmentScan scan = scans.get(scanIndex);
    int index = reversesChunks ? scan.chunks().length - 1 - chunkIndex : chunkIndex;
    chunkIndex++;
    remainingChunks--;
    return new Assignment(this, scan, scan.chunks()[index]);
  }

  /** Changes the number of lanes that work on this group, and returns the new number. */
  int addLanes(int count) {
    laneCount += count;
    return laneCount;
  }

  void buildResult(ChunkReader reader, SegmentSource segments) {
    result = builder.buildResult(reader, segments);
  }

  List<Batch> getResult() {
    return result;
  }
}
