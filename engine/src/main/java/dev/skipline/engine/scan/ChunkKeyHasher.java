package dev.skipline.engine.scan;

import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.KeyHashes;
import dev.skipline.engine.vector.LongBounds;
import dev.skipline.storage.encoding.CodeMapper;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/**
 * Hashes one key so that equal values have equal hashes within a chunk. Unlike {@link KeyHasher},
 * it can use a column's stored codes, and so decodes no dictionary.
 */
final class ChunkKeyHasher {
  private static final int MULTIPLIER = 0x9E3779B1;
  private static final LongBounds ALL_VALUES = new LongBounds(Long.MIN_VALUE, Long.MAX_VALUE);

  private final ChunkExpression key;
  private final boolean tracksBounds;
  private @Nullable CodedValues codedValues;
  private CodeMapper mapper = CodeMapper.IDENTITY;
  private @Nullable Object dictionaryKey;
  private LongBounds valueBounds = ALL_VALUES;
  private int[] rowHashes = {};

  /** {@code tracksBounds} needs a LONG key, and enables {@link #getValueBounds}. */
  ChunkKeyHasher(ChunkExpression key, boolean tracksBounds) {
    this.key = key;
    this.tracksBounds = tracksBounds;
  }

  void prepareChunk(int rowCount) {
    ColumnReader column = key.findPlainColumn();
    // 0 and -0 are equal, and have different codes.
    if (column != null
        && !tracksBounds
        && column.getType().getRepresentation() != Representation.DOUBLE
        && column.accessPages(0).getCodeCount() > 0) {
      codedValues = new CodedValues.Stored(column);
      dictionaryKey = null;
      mapper = CodeMapper.IDENTITY;
    } else if (key.prepareChunk(rowCount) instanceof CodedValues.Mapped mapped) {
      codedValues = mapped;
      if (!mapped.dictionaryKey().equals(dictionaryKey)) {
        dictionaryKey = mapped.dictionaryKey();
        valueBounds = new LongBounds(Long.MAX_VALUE, Long.MIN_VALUE);
        int[] hashesByCode = new int[mapped.getCodeCount()];
        hashValues(mapped.dictionary(), hashesByCode);
        mapper = CodeMapper.ofTable(hashesByCode);
      }
    } else {
      codedValues = null;
      dictionaryKey = null;
      valueBounds = new LongBounds(Long.MAX_VALUE, Long.MIN_VALUE);
    }
  }

  /** Updates the {@code hashes} of the block's rows, whose high bits are then well mixed. */
  void mixRows(RowBlock block, int[] hashes) {
    if (codedValues != null && codedValues.getCodeCount() == 1) {
      return;
    }
    rowHashes = IntArrays.grow(rowHashes, block.getCapacity(), 0);
    if (codedValues == null) {
      hashValues(key.readTransient(block), rowHashes);
    } else {
      codedValues.readCodes(block, mapper, rowHashes);
    }
    int[] added = rowHashes;
    for (int row = 0, count = block.getCount(); row < count; row++) {
      hashes[row] = (hashes[row] + added[row]) * MULTIPLIER;
    }
  }

  /** Returns bounds on the chunk's values so far. With a NULL, they are those of all longs. */
  LongBounds getValueBounds() {
    return valueBounds;
  }

  private void hashValues(Vector values, int[] output) {
    int count = values.size();
    long[] words = KeyHashes.toWords(values, count, new long[count]);
    for (int row = 0; row < count; row++) {
      output[row] = Long.hashCode(words[row]);
    }
    if (tracksBounds) {
      LongBounds added =
          values.nulls() == null
              ? LongBounds.of(((LongVector) values).values(), count)
              : ALL_VALUES;
      valueBounds =
          new LongBounds(
              Math.min(valueBounds.min(), added.min()), Math.max(valueBounds.max(), added.max()));
    }
  }
}
