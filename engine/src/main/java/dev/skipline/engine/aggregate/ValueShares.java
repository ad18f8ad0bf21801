package dev.skipline.engine.aggregate;

import static dev.skipline.engine.partition.PackedRows.PARTITION_COUNT;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.group.KeyHashes;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.partition.RowPacker;
import dev.skipline.engine.partition.RowUnpacker;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Partitions groups with distinct counts by key, and divides each bucket that is too large for one
 * task into <i>shares</i> of its values. The shares of all buckets are spread evenly over the
 * buckets. The first share of a group has the states of its other aggregates, and {@link
 * PartialPartitioner#addCounts} combines the results of all.
 *
 * @param shareCounts for each bucket by key, 1 if its groups stay in it whole
 * @param stripedCalls the ascending indexes of the aggregates that are split by range, not by hash
 */
public record ValueShares(int[] shareCounts, int[] stripedCalls) {
  /** The feature level from which all nodes know shares, and sets of strings as words. */
  public static final int FEATURE_LEVEL = 6;

  /** A bucket is divided only if it has over this many times the mean size. */
  private static final int MIN_SKEW = 3;

  /** The broker gets every group, so they must be few, or small beside their partials. */
  private static final long MAX_SMALL_ROW_COUNT = 1 << 19;

  private static final long MIN_BYTES_PER_ROW = 256;

  /** Whether {@code groups} has a distinct count, and only results that can be combined. */
  public static boolean canSplit(ScanOutput.Groups groups) {
    return groups.aggregates().stream().anyMatch(PartialPartitioner::isDistinctCount)
        && groups.aggregates().stream()
            .allMatch(call ->
                call.type().getRepresentation() != Representation.OBJECT
                    || call.type().equals(DataType.NUMERIC));
  }

  /**
   * Returns shares of at most about {@code maxShareBytes}. Returns null if no bucket needs them, or
   * if the groups are many and {@code allowsManyGroups} is not set.
   */
  public static @Nullable ValueShares planShares(
      PartialSizes sizes, long maxShareBytes, boolean allowsManyGroups) {
    long totalBytes = Arrays.stream(sizes.bucketBytes()).sum();
    long meanBytes = totalBytes / PARTITION_COUNT;
    long shareBytes = Math.max(1, Math.max(maxShareBytes, meanBytes));
    int[] shareCounts =
        Arrays.stream(sizes.bucketBytes())
            .mapToInt(bytes ->
                bytes <= MIN_SKEW * meanBytes
                    ? 1
                    : Math.clamp(Math.ceilDiv(bytes, shareBytes), 1, PARTITION_COUNT))
            .toArray();
    if (Arrays.stream(shareCounts).allMatch(count -> count == 1)
        || (!allowsManyGroups
            && sizes.rowCount() > Math.max(MAX_SMALL_ROW_COUNT, totalBytes / MIN_BYTES_PER_ROW))) {
      return null;
    }
    long[] denseExcessBytes = sizes.denseExcessBytes();
    return new ValueShares(
        shareCounts,
        IntStream.range(0, denseExcessBytes.length)
            .filter(call -> denseExcessBytes[call] > 0)
            .toArray());
  }

  /** Returns for each bucket by key the index of its first share, and then the share count. */
  private int[] listFirstShares() {
    int[] firstShares = new int[PARTITION_COUNT + 1];
    for (int bucket = 0; bucket < PARTITION_COUNT; bucket++) {
      firstShares[bucket + 1] =
          firstShares[bucket] + (shareCounts[bucket] > 1 ? shareCounts[bucket] : 0);
    }
    return firstShares;
  }

  private static int findShareBucket(int[] firstShares, int keyBucket, int share) {
    return (firstShares[keyBucket] + share) * PARTITION_COUNT / firstShares[PARTITION_COUNT];
  }

  /** Returns the size of each bucket, given those of the buckets by key. */
  public long[] estimateBucketBytes(long[] keyBucketBytes) {
    int[] firstShares = listFirstShares();
    // A rescan, or the broker, may add rows to any bucket.
    long[] bucketBytes = new long[PARTITION_COUNT];
    Arrays.fill(bucketBytes, 1);
    for (int bucket = 0; bucket < PARTITION_COUNT; bucket++) {
      int count = shareCounts[bucket];
      for (int share = 0; share < count; share++) {
        bucketBytes[count == 1 ? bucket : findShareBucket(firstShares, bucket, share)] +=
            keyBucketBytes[bucket] / count;
      }
    }
    return bucketBytes;
  }

  static int[] findKeyBuckets(ScanOutput.Groups groups, Batch partial) {
    return Arrays.stream(
            KeyHashes.hashRows(
                partial.columns().subList(0, groups.keys().size()), partial.rowCount()))
        .mapToInt(hash -> (int) Long.divideUnsigned(hash, RowPacker.toHash(1)))
        .toArray();
  }

  /**
   * Returns {@code partials} as packed batches, with one cell for each share. Every node assigns a
   * value to the same bucket.
   */
  public List<Batch> packPartials(ScanOutput.Groups groups, List<Batch> partials) {
    List<DataType> types = AggregateStates.getPartialTypes(groups);
    List<Batch> packed = new ArrayList<>();
    Map<Integer, List<Batch>> dividedRows = new TreeMap<>();
    BiConsumer<Integer, Batch> divider =
        (bucket, rows) -> dividedRows.computeIfAbsent(bucket, _ -> new ArrayList<>()).add(rows);
    for (Batch partial : partials) {
      Batch whole =
          PackedRows.isPacked(partial, types)
              ? separateCells(partial, types, divider)
              : separateRows(groups, partial, divider);
      if (whole != null) {
        packed.add(whole);
      }
    }
    dividedRows.forEach((bucket, pieces) ->
        addShares(
            groups,
            pieces.size() == 1 ? pieces.getFirst() : Vectors.concatenateBatches(types, pieces),
            bucket,
            packed));
    return packed;
  }

  /** Passes the rows of each divided bucket, and returns the other cells if there are any. */
  private @Nullable Batch separateCells(
      Batch partial, List<DataType> types, BiConsumer<Integer, Batch> divider) {
    List<PackedRows> wholeCells = new ArrayList<>();
    for (PackedRows cell : PackedRows.listAll(partial)) {
      if (shareCounts[cell.getPartition()] == 1) {
        wholeCells.add(cell);
      } else {
        divider.accept(cell.getPartition(), RowUnpacker.unpackBatch(types, List.of(cell)));
      }
    }
    if (wholeCells.isEmpty()) {
      return null;
    }
    return wholeCells.size() == partial.rowCount()
        ? partial
        : PackedRows.concatenateCells(wholeCells);
  }

  /** Like {@link #separateCells}, for a batch that is not packed yet. */
  private @Nullable Batch separateRows(
      ScanOutput.Groups groups, Batch partial, BiConsumer<Integer, Batch> divider) {
    Batch whole = selectWholeGroups(groups, partial, divider);
    return whole == null ? null : RowPacker.packBatch(whole, groups.keys().size());
  }

  /**
   * Passes the partial or final rows of each divided bucket to {@code divider}, and returns the
   * other rows if there are any.
   */
  public @Nullable Batch selectWholeGroups(
      ScanOutput.Groups groups, Batch batch, BiConsumer<Integer, Batch> divider) {
    int[] buckets = findKeyBuckets(groups, batch);
    IntArrayList wholeRows = new IntArrayList();
    Int2ObjectOpenHashMap<IntArrayList> rowsByBucket = new Int2ObjectOpenHashMap<>();
    for (int row = 0; row < buckets.length; row++) {
      (shareCounts[buckets[row]] == 1
              ? wholeRows
              : rowsByBucket.computeIfAbsent(buckets[row], _ -> new IntArrayList()))
          .add(row);
    }
    rowsByBucket.forEach(
        (bucket, rows) -> divider.accept(bucket, batch.selectRows(rows.elements(), rows.size())));
    return wholeRows.isEmpty() ? null : batch.selectRows(wholeRows.elements(), wholeRows.size());
  }

  private void addShares(ScanOutput.Groups groups, Batch rows, int keyBucket, List<Batch> packed) {
    int[] firstShares = listFirstShares();
    PartialPartitioner.splitByValue(
        groups,
        rows,
        shareCounts[keyBucket],
        call -> Arrays.binarySearch(stripedCalls, call) >= 0,
        true,
        (share, shareRows) -> {
          if (shareRows.rowCount() > 0) {
            packed.add(
                PartialPartitioner.packIntoBucket(
                    shareRows, findShareBucket(firstShares, keyBucket, share)));
          }
        });
  }
}
