package dev.skipline.engine.scan;

import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.Aggregator;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Feeds an aggregate that ignores duplicates only the first row of each pair of group and code, so
 * that the other rows are never decoded or hashed.
 */
final class FirstOccurrences implements CodedInput {
  private static final int MAX_BITS = 1 << 22;

  private final Aggregator aggregator;
  private final int input;
  private @Nullable Object dictionaryKey;
  private @Nullable CodedValues values;
  private long[] seenPairs = {};
  private int[] codes = {};
  private int[] newGroupIds = {};

  private final ScanWorkerMemory.Charge charge;

  FirstOccurrences(Aggregator aggregator, int input, ScanWorkerMemory memory) {
    this.aggregator = aggregator;
    this.input = input;
    charge = memory.createCharge();
  }

  @Override
  public boolean addRows(RowBlock block, int[] groupIds) {
    if (values == null) {
      return false;
    }
    int codeCount = values.getCodeCount();
    long bitCount = (long) aggregator.getGroupCount() * codeCount;
    if (bitCount > MAX_BITS) {
      return false;
    }
    seenPairs = LongArrays.grow(seenPairs, (int) (bitCount / Long.SIZE) + 1);
    codes = IntArrays.grow(codes, block.getCapacity(), 0);
    newGroupIds = IntArrays.grow(newGroupIds, block.getCount(), 0);
    charge.declareBytes((long) Long.BYTES * (seenPairs.length + codes.length));
    values.readCodes(block, codes);
    int count = 0;
    for (int row = 0; row < block.getCount(); row++) {
      int pair = groupIds[row] * codeCount + codes[row];
      if ((seenPairs[pair >>> 6] & (1L << pair)) == 0) {
        seenPairs[pair >>> 6] |= 1L << pair;
        codes[count] = codes[row];
        newGroupIds[count++] = groupIds[row];
      }
    }
    aggregator.addRows(
        input, newGroupIds, new Batch(count, List.of(values.decodeCodes(codes, count))));
    return true;
  }

  @Override
  public void prepareChunk(@Nullable CodedValues chunkValues) {
    values = chunkValues;
    Object newKey = values == null ? null : values.getDictionaryKey();
    if (newKey != null && !newKey.equals(dictionaryKey)) {
      dictionaryKey = newKey;
      Arrays.fill(seenPairs, 0);
    }
  }
}
