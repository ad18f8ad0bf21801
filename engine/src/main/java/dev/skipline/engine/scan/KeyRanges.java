package dev.skipline.engine.scan;

import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.KeyedScan;
import dev.skipline.engine.plan.SegmentScan;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Divides the keys of a {@link KeyedScan} into ranges with about equal rows, by the bounds of its
 * chunks. Only the speed depends on the segments being sorted by the key.
 */
final class KeyRanges {

  /** A chunk of the scan with the index {@code scanIndex}, and bounds of its keys. */
  record Chunk(int scanIndex, int index, int rowCount, long minKey, long maxKey) {}

  /** Inclusive bounds of keys. */
  record Bounds(long minKey, long maxKey) {
    boolean containsChunk(Chunk chunk) {
      return minKey <= chunk.minKey && chunk.maxKey <= maxKey;
    }
  }

  /** The least key of each range. */
  private final long[] startKeys;

  /** The chunks that overlap each range, in the order of their scans. */
  private final List<List<Chunk>> chunksByRange = new ArrayList<>();

  KeyRanges(KeyedScan keyed, SegmentSource segments) {
    List<Chunk> chunks = new ArrayList<>();
    for (int scanIndex = 0; scanIndex < keyed.scans().size(); scanIndex++) {
      chunks.addAll(describeChunks(keyed, scanIndex, segments));
    }
    startKeys = chooseStartKeys(chunks, keyed.rangeRowCount());
    Arrays.stream(startKeys).forEach(_ -> chunksByRange.add(new ArrayList<>()));
    for (Chunk chunk : chunks) {
      chunksByRange
          .subList(findRange(chunk.minKey), findRange(chunk.maxKey) + 1)
          .forEach(overlapping -> overlapping.add(chunk));
    }
  }

  private static List<Chunk> describeChunks(
      KeyedScan keyed, int scanIndex, SegmentSource segments) {
    SegmentScan scan = keyed.scans().get(scanIndex);
    return segments.readSegment(
        scan.segment(),
        segment -> {
          List<Chunk> chunks = new ArrayList<>();
          for (int index : scan.chunks()) {
            Vector extremes =
                segment
                    .openColumn(index, keyed.key().column(), keyed.key().type())
                    .getChunkSynopsis()
                    .getExtremes(0);
            long[] bounds =
                extremes instanceof LongVector known && !known.isNull(0)
                    ? known.values()
                    : new long[] {Long.MIN_VALUE, Long.MAX_VALUE};
            chunks.add(
                new Chunk(scanIndex, index, segment.getRowCount(index), bounds[0], bounds[1]));
          }
          return chunks;
        });
  }

  private static long[] chooseStartKeys(List<Chunk> chunks, long rangeRowCount) {
    LongArrayList keys = LongArrayList.of(Long.MIN_VALUE);
    long rowCount = 0;
    for (Chunk chunk : chunks.stream().sorted(Comparator.comparingLong(Chunk::minKey)).toList()) {
      if (rowCount >= rangeRowCount && chunk.minKey > keys.topLong()) {
        keys.add(chunk.minKey);
        rowCount = 0;
      }
      rowCount += chunk.rowCount;
    }
    return keys.toLongArray();
  }

  int getCount() {
    return startKeys.length;
  }

  int findRange(long key) {
    int index = Arrays.binarySearch(startKeys, key);
    return index >= 0 ? index : ~index - 1;
  }

  /** Returns the bounds of the keys that the chunks, of which there must be one, have in a range. */
  Bounds computeBounds(int range) {
    List<Chunk> chunks = listChunks(range);
    return new Bounds(
        Math.max(startKeys[range], chunks.stream().mapToLong(Chunk::minKey).min().orElseThrow()),
        Math.min(
            range + 1 == startKeys.length ? Long.MAX_VALUE : startKeys[range + 1] - 1,
            chunks.stream().mapToLong(Chunk::maxKey).max().orElseThrow()));
  }

  List<Chunk> listChunks(int range) {
    return chunksByRange.get(range);
  }
}
