package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.engine.vector.LongBounds;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Some chunks of an index, divided into ranges of its key. Only the speed depends on the segments
 * being sorted by the key. Immutable.
 */
final class KeyRanges {

  /** A chunk of the scan with the index {@code scanIndex}, and bounds of its keys. */
  record Chunk(int scanIndex, int index, int rowCount, long minKey, long maxKey) {}

  /** The least key of each range. */
  private final long[] startKeys;

  /** The chunks that overlap each range, in the order of their scans. */
  private final List<List<Chunk>> chunksByRange = new ArrayList<>();

  private KeyRanges(long[] startKeys, List<Chunk> chunks) {
    this.startKeys = startKeys;
    Arrays.stream(startKeys).forEach(_ -> chunksByRange.add(new ArrayList<>()));
    for (Chunk chunk : chunks) {
      chunksByRange
          .subList(findRange(chunk.minKey), findRange(chunk.maxKey) + 1)
          .forEach(overlapping -> overlapping.add(chunk));
    }
  }

  /** Divides {@code chunks} into ranges of about {@code rangeRowCount} rows. */
  static KeyRanges divideChunks(List<Chunk> chunks, long rangeRowCount) {
    LongArrayList keys = LongArrayList.of(Long.MIN_VALUE);
    long rowCount = 0;
    for (Chunk chunk : chunks.stream().sorted(Comparator.comparingLong(Chunk::minKey)).toList()) {
      if (rowCount >= rangeRowCount && chunk.minKey > keys.topLong()) {
        keys.add(chunk.minKey);
        rowCount = 0;
      }
      rowCount += chunk.rowCount;
    }
    return new KeyRanges(keys.toLongArray(), chunks);
  }

  /** Returns the same ranges with other chunks. */
  KeyRanges withChunks(List<Chunk> chunks) {
    return new KeyRanges(startKeys, chunks);
  }

  static List<Chunk> describeChunks(
      List<SegmentScan> scans, ColumnReference key, SegmentSource segments) {
    List<Chunk> chunks = new ArrayList<>();
    for (int scanIndex = 0; scanIndex < scans.size(); scanIndex++) {
      chunks.addAll(describeChunks(scans.get(scanIndex), scanIndex, key, segments));
    }
    return chunks;
  }

  private static List<Chunk> describeChunks(
      SegmentScan scan, int scanIndex, ColumnReference key, SegmentSource segments) {
    return segments.readSegment(
        scan.segment(),
        segment -> {
          List<Chunk> chunks = new ArrayList<>();
          for (int index : scan.chunks()) {
            Vector extremes =
                segment
                    .openColumn(index, key.column(), key.type())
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

  int getCount() {
    return startKeys.length;
  }

  int findRange(long key) {
    int index = Arrays.binarySearch(startKeys, key);
    return index >= 0 ? index : ~index - 1;
  }

  long getMinKey(int range) {
    return startKeys[range];
  }

  long getMaxKey(int range) {
    return range + 1 == startKeys.length ? Long.MAX_VALUE : startKeys[range + 1] - 1;
  }

  /** Returns the bounds of the keys that the chunks can have in {@code range}. */
  LongBounds findKeyBounds(int range) {
    List<Chunk> chunks = listChunks(range);
    long minKey = chunks.stream().mapToLong(Chunk::minKey).min().orElse(Long.MIN_VALUE);
    long maxKey = chunks.stream().mapToLong(Chunk::maxKey).max().orElse(Long.MAX_VALUE);
    minKey = Math.max(minKey, getMinKey(range));
    maxKey = Math.min(maxKey, getMaxKey(range));
    return new LongBounds(minKey, maxKey);
  }

  List<Chunk> listChunks(int range) {
    return chunksByRange.get(range);
  }
}
