package dev.skipline.formats;

import static com.google.common.base.Preconditions.checkArgument;

import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PageType;
import dev.hardwood.metadata.PhysicalType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Reads a row range of one flat Parquet column from its pages, on the calling thread and into
 * reused arrays. Hardwood parses the headers; journal/parquet-decoding.md compares this reader with
 * Hardwood's own.
 */
final class ParquetPageReader {
  /**
   * A column's physical values, in the form of {@link ParquetValueDecoder}; 0 in NULL rows.
   *
   * @param isPlainText whether all byte values are known to be valid for the column's text type
   */
  record Values(
      int rowCount, long[] words, boolean @Nullable [] nulls, byte[] bytes, boolean isPlainText) {}

  private final ParquetField field;
  private final int rowCount;
  private final ColumnLimit limit;
  private final VectorBuffer buffer;
  private final ParquetValueDecoder decoder;
  private long rowsToSkip;
  private int decodedCount;
  private boolean hasNulls;

  ParquetPageReader(
      ParquetField field, long firstRow, int rowCount, ColumnLimit limit, VectorBuffer buffer) {
    this.limit = limit;
    this.field = field;
    this.rowsToSkip = firstRow;
    this.rowCount = rowCount;
    this.buffer = buffer;
    decoder = new ParquetValueDecoder(field, buffer);
  }

  /** Decodes the row range from the pages of consecutive column chunks. */
  Values readValues(List<List<ParquetPage>> chunks) throws IOException {
    for (List<ParquetPage> pages : chunks) {
      decoder.clearDictionary();
      ParquetPage unreadDictionary = null;
      for (int i = 0; i < pages.size() && decodedCount < rowCount; i++) {
        ParquetPage page = pages.get(i);
        if (page.isDictionary()) {
          unreadDictionary = page;
        } else if (page.rowCount() > rowsToSkip) {
          if (!ParquetValueDecoder.usesDictionary(page.getEncoding())) {
            checkCapacity(page);
          } else if (unreadDictionary != null) {
            checkCapacity(unreadDictionary);
            readDictionary(unreadDictionary);
            unreadDictionary = null;
          }
          readPage(page);
        } else {
          rowsToSkip -= page.rowCount();
        }
      }
    }
    return createValues(rowCount, buffer.getLongs(rowCount));
  }

  /** Ends the range before a page that the buffer would have to retain beyond the limit. */
  private void checkCapacity(ParquetPage page) {
    if (field.hasByteValues()) {
      limit.checkBytes(
          (long) decoder.getRetainedLength() + page.header().uncompressedPageSize(), decodedCount);
    }
  }

  private Values createValues(int count, long[] words) {
    return new Values(
        count,
        words,
        hasNulls ? buffer.getNulls(count) : null,
        buffer.getBytes(0),
        decoder.isPlainText());
  }

  /**
   * Decodes all rows of {@code chunks} into {@code validity} and the buffer's codes, and returns
   * their entries. Returns null unless the column is Boolean or all its pages refer to small
   * dictionaries.
   */
  @Nullable Values readCodes(List<List<ParquetPage>> chunks, Validity validity) throws IOException {
    boolean isBoolean = field.physicalType() == PhysicalType.BOOLEAN;
    long entryCount = isBoolean ? 2 : 0;
    long entryBytes = 0;
    for (List<ParquetPage> pages : chunks) {
      for (ParquetPage page : pages) {
        if (page.isDictionary()) {
          entryCount += page.header().dictionaryPageHeader().numValues();
          entryBytes += page.header().uncompressedPageSize();
        }
        if (isBoolean
            == (page.isDictionary() || ParquetValueDecoder.usesDictionary(page.getEncoding()))) {
          return null;
        }
      }
    }
    if (entryCount == 0
        || entryBytes > limit.getMaxBytes()
        || entryCount > Math.min(CodedColumn.MAX_ENTRY_COUNT, rowCount / 2)) {
      return null;
    }

    LongArrayList entries = isBoolean ? LongArrayList.of(0, 1) : new LongArrayList();
    byte[] codes = buffer.getCodes(rowCount);
    for (List<ParquetPage> pages : chunks) {
      int firstEntry = isBoolean ? 0 : entries.size();
      for (ParquetPage page : pages) {
        if (page.isDictionary()) {
          entries.addElements(firstEntry, readDictionary(page));
          continue;
        }
        int valueCount = openDataPage(page);
        byte[] values = buffer.getValueCodes(valueCount);
        if (valueCount > 0) {
          decoder.readIndexes(page.getEncoding(), values, valueCount);
        }
        checkArgument(
            ShortCodes.offsetCodes(values, valueCount, entries.size() - firstEntry, firstEntry + 1),
            "a dictionary index is out of range");
        ShortCodes.copyCodes(values, valueCount, codes, validity.getValueCount());
        validity.appendRows(page.rowCount(), valueCount, decoder.getValidity(), 0);
      }
    }
    return createValues(entries.size(), entries.elements());
  }

  private long[] readDictionary(ParquetPage page) throws IOException {
    loadBody(readVerifiedBody(page), page.codec(), page.header().uncompressedPageSize());
    return decoder.readDictionary(page.header().dictionaryPageHeader().numValues());
  }

  private static ByteBuffer readVerifiedBody(ParquetPage page) {
    ByteBuffer body = page.readBody();
    if (page.header().crc() != null) {
      CRC32 checksum = new CRC32();
      checksum.update(body.duplicate());
      checkArgument(
          (int) checksum.getValue() == page.header().crc(), "a page's checksum does not match");
    }
    return body;
  }

  /** Reads the page's validity, positions the decoder at its values and returns their count. */
  private int openDataPage(ParquetPage page) throws IOException {
    ByteBuffer body = readVerifiedBody(page);
    int size = page.header().uncompressedPageSize();
    int valueCount = page.rowCount();
    if (page.header().type() == PageType.DATA_PAGE) {
      loadBody(body, page.codec(), size);
      if (field.isOptional()) {
        Encoding levelEncoding = page.header().dataPageHeader().definitionLevelEncoding();
        checkArgument(
            levelEncoding == Encoding.RLE || levelEncoding == Encoding.BIT_PACKED,
            "definition levels have the encoding %s",
            levelEncoding);
        valueCount =
            levelEncoding == Encoding.RLE
                ? decoder.readValidity(decoder.readLength(), page.rowCount())
                : decoder.readPackedValidity(page.rowCount());
      }
      return valueCount;
    }

    // In a version 2 page the levels come first and are not compressed.
    DataPageHeaderV2 header = page.header().dataPageHeaderV2();
    int levelLength = header.definitionLevelsByteLength();
    int valuesStart = header.repetitionLevelsByteLength() + levelLength;
    if (field.isOptional()) {
      loadBody(
          body.slice(valuesStart - levelLength, levelLength),
          CompressionCodec.UNCOMPRESSED,
          levelLength);
      valueCount = decoder.readValidity(levelLength, page.rowCount());
    }
    loadBody(
        body.slice(valuesStart, body.limit() - valuesStart),
        header.isCompressed() ? page.codec() : CompressionCodec.UNCOMPRESSED,
        size - valuesStart);
    return valueCount;
  }

  private void readPage(ParquetPage page) throws IOException {
    int pageRowCount = page.rowCount();
    int capacity = Math.max(rowCount, decodedCount + pageRowCount);
    long[] words = buffer.getLongs(capacity);
    int valueCount = openDataPage(page);
    if (valueCount > 0 && page.getEncoding() == Encoding.DELTA_BYTE_ARRAY) {
      int endRow = (int) Math.min(pageRowCount, rowsToSkip + rowCount - decodedCount);
      decoder.readPrefixedValues(
          words,
          decodedCount,
          valueCount,
          countValues((int) rowsToSkip, valueCount < pageRowCount),
          countValues(endRow, valueCount < pageRowCount),
          limit.getMaxBytes());
    } else if (valueCount > 0) {
      decoder.readValues(page.getEncoding(), words, decodedCount, valueCount);
    }
    hasNulls |= valueCount < pageRowCount;
    PackedBits.insertNulls(
        words,
        valueCount,
        decoder.getValidity(),
        0,
        buffer.getNulls(capacity),
        decodedCount,
        pageRowCount);
    int firstRow = decodedCount;
    finishPage(words, pageRowCount);
    if (field.hasByteValues()) {
      limit.addValues(words, firstRow, Math.min(decodedCount, rowCount));
    }
  }

  /** Returns the number of values in the current page's first {@code endRow} rows. */
  private int countValues(int endRow, boolean hasPageNulls) {
    return hasPageNulls
        ? BitSet.valueOf(decoder.getValidity()).get(0, endRow).cardinality()
        : endRow;
  }

  private void loadBody(ByteBuffer body, CompressionCodec codec, int size) throws IOException {
    int offset = decoder.allocatePage(size);
    Decompression.decompressPage(body, codec, buffer.getBytes(0), offset, size);
  }

  /** Drops the rows of the page that precede the row range. */
  private void finishPage(long[] words, int pageRowCount) {
    int skipped = (int) rowsToSkip;
    if (skipped > 0) {
      System.arraycopy(words, skipped, words, 0, pageRowCount - skipped);
      boolean[] nulls = buffer.getNulls(pageRowCount);
      System.arraycopy(nulls, skipped, nulls, 0, pageRowCount - skipped);
    }
    decodedCount += pageRowCount - skipped;
    rowsToSkip = 0;
  }
}
