package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.partition.BucketBounds;
import dev.skipline.engine.plan.RunBuckets;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.LongBounds;
import dev.skipline.storage.encoding.CodeRuns;
import dev.skipline.storage.encoding.ColumnChunk;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds the rows of chunks to the bounds of {@link RunBuckets}. The groups of a run are summed in
 * slots by a hash of their other keys, so a collision only raises a bound. It is correct for rows
 * in any order.
 */
final class RunBoundsCollector {
  private static final int SLOT_BITS = 12;

  /** These allow for busy hours, and for a filter that leaves few values of the key. */
  private static final int HEAVY_SHARE_FACTOR = 4;

  private static final int MIN_HEAVY_RUNS = 16;

  /** A chunk of lesser weights cannot overflow a slot. A greater one makes its bound infinite. */
  private static final long MAX_WEIGHT = Long.MAX_VALUE / ColumnChunk.MAX_ROWS;

  private final RunBuckets buckets;
  private final BucketBounds bounds;
  private final boolean nullsFirst;
  private final ColumnReader runKey;
  private final List<ChunkKeyHasher> otherKeys = new ArrayList<>();
  private final @Nullable ChunkExpression weight;
  private final BlockSplitter splitter;
  private final ScanWorkerMemory.Charge charge;
  private final int[] hashes = new int[RowBlock.MAX_ROWS];
  private final long[] selectedWords = new long[ColumnChunk.MAX_ROWS / Long.SIZE];
  private final int[] precedingCounts = new int[selectedWords.length];
  private @Nullable ChunkKeyHasher timeKey;

  /**
   * A slot's weight in a run is its excess over the peak of the runs before, so none is cleared.
   */
  private final long[] slots = new long[1 << SLOT_BITS];

  private long runBase;
  private long runPeak;

  /** For each run of the chunk: the selected rows before it, and its bound. */
  private int[] runOffsets = {};

  private float[] runBounds = {};

  /** The runs whose groups are summed, of which {@link #nextRun} have ended. */
  private final IntArrayList summedRuns = new IntArrayList();

  private int nextRun;
  private int addedRowCount;

  /** The number of runs so far, and of those summed by the bit length of their bound. */
  private long totalRunCount;

  private final long[] runCountsByBits = new long[Long.SIZE];

  RunBoundsCollector(
      ScanOutput.GroupBounds output, RunBuckets buckets, BucketBounds bounds, ChunkReader reader) {
    this.buckets = buckets;
    this.bounds = bounds;
    nullsFirst = output.nullsFirst();
    charge = reader.getMemory().createCharge();
    runKey = reader.getColumn((Expression.ColumnReference) output.keys().get(buckets.keyIndex()));
    weight = output.countsRows() ? null : new ChunkExpression(output.weight(), reader);
    List<ChunkExpression> expressions = new ArrayList<>();
    for (int index = 0; index < output.keys().size(); index++) {
      if (index != buckets.keyIndex()) {
        expressions.add(new ChunkExpression(output.keys().get(index), reader));
        boolean isTime = Integer.valueOf(index).equals(buckets.timeKeyIndex());
        otherKeys.add(new ChunkKeyHasher(expressions.getLast(), isTime));
        timeKey = isTime ? otherKeys.getLast() : timeKey;
      }
    }
    if (weight != null) {
      expressions.add(weight);
    }
    splitter = BlockSplitter.forExpressions(expressions);
  }

  void addRows(RowSelection selection) {
    ColumnChunk chunk = runKey.accessPages(selection.getPages());
    CodeRuns runs = chunk.readRuns();
    int[] runStarts = runs.starts();
    findRunOffsets(selection, runStarts);
    boundShortRuns(runStarts.length);
    // The periods of a chunk are known only once its time key has been read.
    if (!summedRuns.isEmpty() || timeKey != null) {
      sumGroups(selection);
    }
    addBounds(
        (LongVector)
            (chunk.getCodeCount() > 0
                ? chunk.decodeCodes(runs.codes(), runStarts.length)
                : chunk.readVector(runStarts, runStarts.length)));
  }

  private void findRunOffsets(RowSelection selection, int[] runStarts) {
    runOffsets = IntArrays.grow(runOffsets, runStarts.length + 1, 0);
    runBounds = new float[runStarts.length];
    charge.declareBytes(32L * runOffsets.length);
    long[] bitmap = selection.getBitmap();
    long pages = selection.getPages();
    int rowCount = 0;
    for (int word = 0; word < selectedWords.length; word++) {
      selectedWords[word] = (pages >>> (word / ColumnChunk.PAGE_WORDS) & 1) == 0 ? 0 : bitmap[word];
      precedingCounts[word] = rowCount;
      rowCount += Long.bitCount(selectedWords[word]);
    }
    for (int index = 0; index < runStarts.length; index++) {
      int word = runStarts[index] >>> 6;
      runOffsets[index] =
          precedingCounts[word] + Long.bitCount(selectedWords[word] & ~(-1L << runStarts[index]));
    }
    runOffsets[runStarts.length] = rowCount;
  }

  /**
   * Bounds a run by its row count if that is well below the heavy groups so far, which holds for
   * most rows of a skewed key. Lists the other runs.
   */
  private void boundShortRuns(int runCount) {
    long maxRowCount =
        weight != null ? 0 : otherKeys.isEmpty() ? Long.MAX_VALUE : findHeavyWeight() / 2;
    totalRunCount += runCount;
    summedRuns.clear();
    for (int run = 0; run < runCount; run++) {
      int rowCount = runOffsets[run + 1] - runOffsets[run];
      if (rowCount <= maxRowCount) {
        runBounds[run] = rowCount;
      } else {
        summedRuns.add(run);
      }
    }
  }

  /** Returns a bound that several times the expected share of heavy runs has reached, or 2. */
  private long findHeavyWeight() {
    double missingCount =
        MIN_HEAVY_RUNS + HEAVY_SHARE_FACTOR * buckets.heavyShare() * totalRunCount;
    int bits = runCountsByBits.length - 1;
    for (; bits > 2 && missingCount > runCountsByBits[bits]; bits--) {
      missingCount -= runCountsByBits[bits];
    }
    return 1L << (bits - 1);
  }

  private void sumGroups(RowSelection selection) {
    int rowCount = selection.countRows();
    otherKeys.forEach(key -> key.prepareChunk(rowCount));
    if (weight != null) {
      weight.prepareChunk(rowCount);
      Arrays.fill(slots, 0);
      runBase = 0;
      runPeak = 0;
    }
    nextRun = 0;
    addedRowCount = 0;
    selection.forEachBlock(splitter, this::addBlock);
  }

  private void addBlock(RowBlock block) {
    int count = block.getCount();
    Arrays.fill(hashes, 0, count, 0);
    otherKeys.forEach(key -> key.mixRows(block, hashes));
    LongVector weights = weight == null ? null : (LongVector) weight.readTransient(block);
    for (; nextRun < summedRuns.size(); nextRun++) {
      int run = summedRuns.getInt(nextRun);
      int from = Math.max(0, runOffsets[run] - addedRowCount);
      int end = runOffsets[run + 1] - addedRowCount;
      if (weights == null) {
        countRows(from, Math.min(count, end));
      } else {
        addWeights(run, weights, from, Math.min(count, end));
      }
      if (end > count) {
        break;
      }
      runBounds[run] += (float) (runPeak - runBase);
      runCountsByBits[Long.SIZE - Long.numberOfLeadingZeros(runPeak - runBase)]++;
      runBase = runPeak;
    }
    addedRowCount += count;
  }

  private void countRows(int from, int to) {
    long[] sums = slots;
    int[] rowHashes = hashes;
    long base = runBase;
    long peak = runPeak;
    for (int row = from; row < to; row++) {
      int slot = rowHashes[row] >>> -SLOT_BITS;
      long sum = Math.max(sums[slot], base) + 1;
      sums[slot] = sum;
      peak = Math.max(peak, sum);
    }
    runPeak = peak;
  }

  private void addWeights(int run, LongVector weights, int from, int to) {
    for (int row = from; row < to; row++) {
      boolean isNull = weights.isNull(row);
      long value = isNull ? 0 : Math.max(0, weights.values()[row]);
      if (value > MAX_WEIGHT || (nullsFirst && isNull)) {
        runBounds[run] = Float.POSITIVE_INFINITY;
      }
      int slot = hashes[row] >>> -SLOT_BITS;
      slots[slot] = Math.max(slots[slot], runBase) + Math.min(value, MAX_WEIGHT);
      runPeak = Math.max(runPeak, slots[slot]);
    }
  }

  /** A chunk adds to each period that it may have, which includes that of each of its groups. */
  private void addBounds(LongVector values) {
    LongBounds times = timeKey == null ? new LongBounds(0, 0) : timeKey.getValueBounds();
    int periodCount = bounds.getBucketCount() / buckets.countRanges();
    long first = Math.floorDiv(times.min(), buckets.periodMicros());
    long last =
        Math.min(Math.floorDiv(times.max(), buckets.periodMicros()), first + periodCount - 1);
    for (long period = first; period <= last; period++) {
      addRanges(values, Math.floorMod(period, periodCount) * buckets.countRanges());
    }
  }

  private void addRanges(LongVector values, int firstBucket) {
    long previousValue = buckets.minValue();
    float rangeBound = 0;
    for (int index = 0; index < values.size(); index++) {
      long value = values.values()[index];
      if (values.isNull(index) || value < buckets.minValue() || value > buckets.maxValue()) {
        continue;
      }
      // Runs have different groups only as long as their values ascend.
      if (value <= previousValue || buckets.findRange(value) != buckets.findRange(previousValue)) {
        bounds.addWeight(firstBucket + buckets.findRange(previousValue), rangeBound);
        rangeBound = 0;
      }
      rangeBound = Math.max(rangeBound, runBounds[index]);
      previousValue = value;
    }
    bounds.addWeight(firstBucket + buckets.findRange(previousValue), rangeBound);
  }
}
