package dev.skipline.engine.scan;

import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.CodeMapper;
import dev.skipline.storage.encoding.CodeSet;
import dev.skipline.storage.encoding.ColumnChunk;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/** An expression's values in one chunk, as a dense code per row and a value per code. */
interface CodedValues {
  int getCodeCount();

  void readCodes(RowBlock block, int[] codes);

  /** Reads the result of {@code mapper} for each code, computed once per run if there are runs. */
  default void readCodes(RowBlock block, CodeMapper mapper, int[] codes) {
    readCodes(block, codes);
    mapper.mapCodes(codes, block.getCount());
  }

  /** Returns the values of {@code codes[0..count)} in a new vector. */
  Vector decodeCodes(int[] codes, int count);

  /** Returns an object that equals that of another chunk only if their dictionaries are equal. */
  Object getDictionaryKey();

  default Vector readDictionary() {
    return decodeCodes(Vectors.createSequence(0, getCodeCount()), getCodeCount());
  }

  /** Returns the code of every row of {@code pages} if the synopses tell it, or -1. */
  default int findCommonCode(long pages) {
    return -1;
  }

  /**
   * Returns a code whose rows are worth separating from the others by {@link #retainCode}, or -1.
   */
  default int findFrequentCode() {
    return -1;
  }

  /** Keeps the rows that have the result of {@link #findFrequentCode}. */
  default void retainCode(int code, RowSelection selection) {
    throw new UnsupportedOperationException("these values have no frequent code");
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
      OptionalLong first = findFirstOfConsecutiveValues();
      return first.isPresent()
          ? List.of(first, column.accessPages(0).getNullCount() > 0, getCodeCount())
          : new Object();
    }

    /** Returns the value of code 0 if the values other than NULL are consecutive integers. */
    OptionalLong findFirstOfConsecutiveValues() {
      int lastCode = getCodeCount() - (column.accessPages(0).getNullCount() > 0 ? 2 : 1);
      return lastCode >= 0
              && column.getType().getRepresentation() == Representation.LONG
              && decodeCodes(new int[] {0, lastCode}, 2) instanceof LongVector ends
              && ends.values()[1] - ends.values()[0] == lastCode
          ? OptionalLong.of(ends.values()[0])
          : OptionalLong.empty();
    }

    @Override
    public int findCommonCode(long pages) {
      return column.accessPages(0).findCommonCode(pages);
    }

    @Override
    public int findFrequentCode() {
      return getCodeCount() == 2 ? 0 : column.accessPages(0).findFrequentCode();
    }

    @Override
    public void retainCode(int code, RowSelection selection) {
      CodeSet codes = new CodeSet();
      codes.addRange(code, code);
      long pages = selection.getPages();
      selection.retainPages(
          column.accessPages(pages).retainCodes(codes, pages, selection.getBitmap()));
    }

    @Override
    public int getCodeCount() {
      return column.accessPages(0).getCodeCount();
    }

    @Override
    public void readCodes(RowBlock block, int[] codes) {
      readCodes(block, CodeMapper.IDENTITY, codes);
    }

    @Override
    public void readCodes(RowBlock block, CodeMapper mapper, int[] codes) {
      column.readCodes(block, mapper, codes);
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
    public void readCodes(RowBlock block, CodeMapper mapper, int[] codes) {
      source.readCodes(block, mapper, codes);
    }

    @Override
    public int findCommonCode(long pages) {
      return source.findCommonCode(pages);
    }

    @Override
    public int findFrequentCode() {
      return source.findFrequentCode();
    }

    @Override
    public void retainCode(int code, RowSelection selection) {
      source.retainCode(code, selection);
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
