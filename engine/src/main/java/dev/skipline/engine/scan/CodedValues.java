package dev.skipline.engine.scan;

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
      return id == ColumnChunk.NO_SHARED_DICTIONARY
          ? new Object()
          : List.of(column.getSegment(), id, getCodeCount());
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
