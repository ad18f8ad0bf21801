package dev.skipline.engine.scan;

import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.ColumnChunk;
import java.util.Arrays;
import java.util.List;

/** An expression's values in one chunk, as a dense code per row and a value per code. */
interface CodedValues {
  int getCodeCount();

  void readCodes(RowBlock block, int[] codes);

  /** Returns the values of {@code codes[0..count)} in a new vector. */
  Vector decodeCodes(int[] codes, int count);

  /** Returns an object that equals that of another chunk only if their dictionaries are equal. */
  Object getDictionaryKey();

  default Vector readDictionary() {
    return decodeCodes(Vectors.createSequence(0, getCodeCount()), getCodeCount());
  }

  /** The same value in every row. */
  record Uniform(Vector value) implements CodedValues {
    @Override
    public Object getDictionaryKey() {
      return value;
    }

    @Override
    public int getCodeCount() {
      return 1;
    }

    @Override
    public void readCodes(RowBlock block, int[] codes) {
      Arrays.fill(codes, 0, block.getCount(), 0);
    }

    @Override
    public Vector decodeCodes(int[] codes, int count) {
      return value.selectRows(codes, count);
    }
  }

  /** The codes of a column's encoding. */
  record Stored(ColumnReader column) implements CodedValues {
    @Override
    public Object getDictionaryKey() {
      int id = column.accessPages(0).getDictionaryId();
      if (id != ColumnChunk.NO_SHARED_DICTIONARY) {
        return List.of(column.getSegment(), id, getCodeCount());
      }
      // Codes ascend with the values, so the ends identify a dictionary of consecutive integers.
      int lastCode = getCodeCount() - (column.accessPages(0).getNullCount() > 0 ? 2 : 1);
      return lastCode >= 0
              && decodeCodes(new int[] {0, lastCode}, 2) instanceof LongVector ends
              && ends.values()[1] - ends.values()[0] == lastCode
          ? List.of(ends.values()[0], lastCode, getCodeCount())
          : new Object();
    }

    @Override
    public int getCodeCount() {
      return column.accessPages(0).getCodeCount();
    }

    @Override
    public void readCodes(RowBlock block, int[] codes) {
      column.readCodes(block, codes);
    }

    @Override
    public Vector decodeCodes(int[] codes, int count) {
      return column.accessPages(0).decodeCodes(codes, count);
    }

    @Override
    public Vector readDictionary() {
      return column.accessPages(0).readDictionary();
    }
  }

  /** A function of {@code source}, evaluated once for each of its codes. */
  record Mapped(CodedValues source, Vector dictionary, Object dictionaryKey)
      implements CodedValues {
    @Override
    public Object getDictionaryKey() {
      return dictionaryKey;
    }

    @Override
    public int getCodeCount() {
      return dictionary.size();
    }

    @Override
    public void readCodes(RowBlock block, int[] codes) {
      source.readCodes(block, codes);
    }

    @Override
    public Vector decodeCodes(int[] codes, int count) {
      return dictionary.selectRows(codes, count);
    }

    @Override
    public Vector readDictionary() {
      return dictionary;
    }
  }
}
