package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the group IDs of a chunk's rows. When every key has dense codes and their combinations are
 * few, an array maps each combination to its group, and a key is hashed once per chunk, not per
 * row.
 */
final class GroupAssigner {
  private static final int MAX_COMBINATIONS = 1 << 18;
  private static final int MAX_COMBINATIONS_PER_ROW = 32;
  private static final int UNASSIGNED = -1;
  private static final int PENDING = -2;

  private final Aggregator aggregator;
  private final List<ChunkExpression> keys;
  private final @Nullable CodedValues[] codedKeys;
  private final KeyDictionary[] dictionaries;
  private final IntegerCoder[] integerCoders;
  private final Runnable codeChangeListener;
  private int combinationCount;
  private boolean isDense;
  private int soleGroup;
  private int[] groupsByCombination = {};

  /** Identifies the current dictionaries; null if they have too many combinations. */
  private @Nullable List<Object> dictionaryKeys;

  private long dictionaryRowCount;

  private int[] groupIds = {};
  private int[] combinations = {};
  private int[] codes = {};

  /** {@code codeChangeListener} runs while the outgoing combinations can still be mapped. */
  GroupAssigner(Aggregator aggregator, ChunkReader reader, Runnable codeChangeListener) {
    this.codeChangeListener = codeChangeListener;
    this.aggregator = aggregator;
    keys = ChunkExpression.compileAll(aggregator.getKeys(), reader);
    codedKeys = new CodedValues[keys.size()];
    dictionaries = new KeyDictionary[keys.size()];
    Arrays.setAll(dictionaries, key -> new KeyDictionary(aggregator, key));
    integerCoders = new IntegerCoder[keys.size()];
    Arrays.setAll(integerCoders, _ -> new IntegerCoder(keys.size() == 1));
  }

  List<ChunkExpression> getKeys() {
    return keys;
  }

  long countArrayBytes() {
    return (long) Integer.BYTES * (groupsByCombination.length + 3L * groupIds.length);
  }

  /** Prepares for {@code rowCount} rows, at least one, of the reader's current chunk. */
  void prepareChunk(int rowCount) {
    @Nullable CodedValues[] chunkKeys = new CodedValues[codedKeys.length];
    boolean[] isMapped = new boolean[codedKeys.length];
    double product = 1;
    for (int key = 0; key < chunkKeys.length; key++) {
      CodedValues coded = keys.get(key).prepareDistinct(rowCount);
      if (coded instanceof CodedValues.Stored stored) {
        coded = integerCoders[key].recodeChunk(stored, rowCount);
      } else if (coded instanceof CodedValues.Mapped mapped) {
        coded = dictionaries[key].internValues(mapped);
        isMapped[key] = true;
      }
      chunkKeys[key] = coded;
      product *= coded == null ? Double.POSITIVE_INFINITY : coded.getCodeCount();
    }
    List<Object> newKeys = product > MAX_COMBINATIONS ? null : listDictionaryKeys(chunkKeys);
    if (newKeys == null || !newKeys.equals(dictionaryKeys)) {
      codeChangeListener.run();
      dictionaryKeys = newKeys;
      dictionaryRowCount = 0;
      isDense = false;
    }
    System.arraycopy(chunkKeys, 0, codedKeys, 0, codedKeys.length);
    combinationCount = (int) product;
    dictionaryRowCount += rowCount;
    if (!isDense
        && combinationCount
            <= Math.min(MAX_COMBINATIONS, MAX_COMBINATIONS_PER_ROW * dictionaryRowCount)) {
      isDense = true;
      groupsByCombination = IntArrays.grow(groupsByCombination, combinationCount, 0);
      Arrays.fill(groupsByCombination, 0, combinationCount, UNASSIGNED);
    }
    soleGroup = combinationCount == 1 ? mapCombinations(new int[1], 1)[0] : UNASSIGNED;
    for (int key = 0; !isDense && key < codedKeys.length; key++) {
      codedKeys[key] = isMapped[key] ? codedKeys[key] : null;
    }
  }

  private static List<Object> listDictionaryKeys(@Nullable CodedValues[] chunkKeys) {
    List<Object> newKeys = new ArrayList<>(chunkKeys.length);
    for (CodedValues coded : chunkKeys) {
      newKeys.add(requireNonNull(coded).getDictionaryKey());
    }
    return newKeys;
  }

  /** Whether {@link #readCombinations} and {@link #mapCombinations} serve the current chunk. */
  boolean isDense() {
    return isDense;
  }

  /** Whether mapping a new combination reads the current chunk. */
  boolean decodesFromChunk() {
    for (CodedValues coded : codedKeys) {
      if (coded instanceof CodedValues.Stored) {
        return true;
      }
    }
    return false;
  }

  /** Returns the key whose codes are the combinations, because every other key has one code. */
  @Nullable CodedValues findSoleVaryingKey() {
    for (int key = 0; isDense && soleGroup < 0 && key < codedKeys.length; key++) {
      if (requireNonNull(codedKeys[key]).getCodeCount() == combinationCount) {
        return codedKeys[key];
      }
    }
    return null;
  }

  /**
   * Returns the group of all of the chunk's rows, or a negative number if their keys may differ.
   */
  int getSoleGroup() {
    return soleGroup;
  }

  /** Returns the number of combinations of codes; the greatest int if a key has no codes. */
  int getCombinationCount() {
    return combinationCount;
  }

  /** Returns the group ID of each row, in an array that the next call overwrites. */
  int[] assignGroups(RowBlock block) {
    if (isDense && soleGroup < 0) {
      return mapCombinations(readCombinations(block), block.getCount());
    }
    growBuffers(block.getCapacity());
    if (soleGroup >= 0) {
      Arrays.fill(groupIds, 0, block.getCount(), soleGroup);
      return groupIds;
    }
    List<Vector> vectors = new ArrayList<>(keys.size());
    for (int key = 0; key < codedKeys.length; key++) {
      CodedValues coded = codedKeys[key];
      if (coded == null) {
        LongVector packed = keys.get(key).readNumericText(block);
        vectors.add(
            packed == null
                ? keys.get(key).readTransient(block)
                : aggregator.internPackedText(key, packed));
      } else {
        coded.readCodes(block, codes);
        vectors.add(coded.decodeCodes(codes, block.getCount()));
      }
    }
    aggregator.assignGroups(new Batch(block.getCount(), vectors), groupIds);
    return groupIds;
  }

  /** Combines the codes of each row as the digits of a mixed-radix number. */
  int[] readCombinations(RowBlock block) {
    growBuffers(block.getCapacity());
    boolean isFirst = true;
    for (CodedValues coded : codedKeys) {
      int radix = requireNonNull(coded).getCodeCount();
      if (radix > 1) {
        coded.readCodes(block, isFirst ? combinations : codes);
        if (!isFirst) {
          CombinedCodes.appendDigits(combinations, radix, codes, block.getCount());
        }
        isFirst = false;
      }
    }
    return combinations;
  }

  private void growBuffers(int count) {
    groupIds = IntArrays.grow(groupIds, count, 0);
    codes = IntArrays.grow(codes, count, 0);
    combinations = IntArrays.grow(combinations, count, 0);
  }

  /** Returns the group of each combination, in an array that the next call overwrites. */
  int[] mapCombinations(int[] combinations, int count) {
    growBuffers(count);
    int[] groups = groupsByCombination;
    int[] output = groupIds;
    int signs = 0;
    for (int row = 0; row < count; row++) {
      int group = groups[combinations[row]];
      output[row] = group;
      signs |= group;
    }
    if (signs < 0) {
      assignMissingGroups(combinations, codes, listMissingRows(count, codes));
    }
    return output;
  }

  private int listMissingRows(int count, int[] rows) {
    int missingCount = 0;
    for (int row = 0; row < count; row++) {
      rows[missingCount] = row;
      missingCount += groupIds[row] >>> 31;
    }
    return missingCount;
  }

  private void assignMissingGroups(int[] combinations, int[] rows, int count) {
    int[] added = new int[count];
    int addedCount = 0;
    for (int i = 0; i < count; i++) {
      int combination = combinations[rows[i]];
      added[addedCount] = combination;
      addedCount += groupsByCombination[combination] - PENDING;
      groupsByCombination[combination] = PENDING;
    }
    int[] addedGroups = addCombinations(added, addedCount);
    for (int i = 0; i < addedCount; i++) {
      groupsByCombination[added[i]] = addedGroups[i];
    }
    for (int i = 0; i < count; i++) {
      groupIds[rows[i]] = groupsByCombination[combinations[rows[i]]];
    }
  }

  private int[] addCombinations(int[] added, int count) {
    Vector[] vectors = new Vector[codedKeys.length];
    int[] remaining = Arrays.copyOf(added, count);
    int[] digits = new int[count];
    for (int key = vectors.length - 1; key >= 0; key--) {
      CodedValues coded = requireNonNull(codedKeys[key]);
      for (int i = 0, radix = coded.getCodeCount(); key > 0 && i < count; i++) {
        digits[i] = remaining[i] % radix;
        remaining[i] /= radix;
      }
      vectors[key] = coded.decodeCodes(key > 0 ? digits : remaining, count);
    }
    int[] addedGroups = new int[count];
    aggregator.assignGroups(new Batch(count, Arrays.asList(vectors)), addedGroups);
    return addedGroups;
  }
}
