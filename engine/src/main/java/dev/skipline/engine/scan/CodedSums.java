package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sums coded NUMERIC values by counting the rows of each pair of group and code. Each value is then
 * multiplied by its count, so that no row needs decimal arithmetic.
 */
final class CodedSums implements CodedInput {
  private static final int MAX_PAIR_COUNT = 1 << 18;

  /** The rows that must have had a dictionary, per pair, before its pairs are counted. */
  private static final int MIN_ROWS_PER_PAIR = 4;

  private final Aggregator aggregator;
  private final int input;
  private final ScanWorkerMemory.Charge charge;
  private CodedValues.@Nullable Mapped values;
  private long dictionaryRowCount;
  private long[] counts = {};
  private int pairCount;
  private int[] codes = {};

  CodedSums(Aggregator aggregator, int input, ScanWorkerMemory memory) {
    this.aggregator = aggregator;
    this.input = input;
    charge = memory.createCharge();
  }

  @Override
  public void prepareChunk(@Nullable CodedValues chunkValues) {
    CodedValues.Mapped mapped = chunkValues instanceof CodedValues.Mapped coded ? coded : null;
    if (mapped == null
        || values == null
        || !mapped.dictionaryKey().equals(values.dictionaryKey())) {
      flushStates();
      dictionaryRowCount = 0;
    }
    values = mapped;
  }

  @Override
  public boolean addRows(RowBlock block, int[] groupIds) {
    dictionaryRowCount += block.getCount();
    int codeCount = values == null ? 0 : values.getCodeCount();
    long neededCount = (long) aggregator.getGroupCount() * codeCount;
    if (values == null
        || neededCount > Math.min(MAX_PAIR_COUNT, dictionaryRowCount / MIN_ROWS_PER_PAIR)) {
      return false;
    }
    pairCount = (int) neededCount;
    counts = LongArrays.grow(counts, pairCount);
    codes = IntArrays.grow(codes, block.getCapacity(), 0);
    charge.declareBytes((long) Long.BYTES * (counts.length + codes.length));
    values.readCodes(block, codes);
    for (int row = 0, rowCount = block.getCount(); row < rowCount; row++) {
      counts[groupIds[row] * codeCount + codes[row]]++;
    }
    return true;
  }

  @Override
  public void flushStates() {
    if (pairCount == 0) {
      return;
    }
    Vector dictionary = requireNonNull(values).dictionary();
    for (int first = 0; first < pairCount; first += RowBlock.MAX_ROWS) {
      IntArrayList groupIds = new IntArrayList();
      LongArrayList rowCounts = new LongArrayList();
      List<Object> sums = new ArrayList<>();
      for (int pair = first; pair < Math.min(pairCount, first + RowBlock.MAX_ROWS); pair++) {
        if (counts[pair] > 0
            && dictionary.getValue(pair % dictionary.size()) instanceof BigDecimal value) {
          groupIds.add(pair / dictionary.size());
          rowCounts.add(counts[pair]);
          sums.add(value.multiply(BigDecimal.valueOf(counts[pair])));
        }
        counts[pair] = 0;
      }
      aggregator.mergeStates(
          input,
          groupIds.toIntArray(),
          new Batch(
              sums.size(),
              List.of(
                  LongVector.of(rowCounts.toLongArray()),
                  new ObjectVector(sums.size(), sums.toArray(), null))));
    }
    pairCount = 0;
  }
}
