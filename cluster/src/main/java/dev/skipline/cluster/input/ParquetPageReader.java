package dev.skipline.cluster.input;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.ZstdDecompressCtx;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Reads a row range of one flat Parquet column from its pages, on the calling thread and into
 * reused arrays. Hardwood parses the headers and decompresses; journal/parquet-decoding.md compares
 * this reader with Hardwood's own.
 */
final class ParquetPageReader {
  private static final DecompressorFactory DECOMPRESSORS = new DecompressorFactory(null);

  /** Creating a context takes half as long as decompressing a typical page. */
  private static final ThreadLocal<ZstdDecompressCtx> ZSTD_CONTEXTS =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  /**
   * A column's physical values, in the form of {@link ParquetValueDecoder}; 0 in NULL rows.
   *
   * @param isPlainText whether all byte values are known to be valid for the column's text type
   */
  record Values(
      int rowCount, long[] words, boolean @Nullable [] nulls, byte[] bytes, boolean isPlainText) {}

  private final ParquetField field;
  private final int rowCount;
  private final VectorBuffer buffer;
  private final ParquetValueDecoder decoder;
  private long rowsToSkip;
  private int decodedCount;
  private boolean hasNulls;

  ParquetPageReader(ParquetField field, long firstRow, int rowCount, VectorBuffer buffer) {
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
      for (int i = 0; i < pages.size() && decodedCount < rowCount; i++) {
        ParquetPage page = pages.get(i);
        if (page.isDictionary()) {
          readDictionary(page);
        } else if (page.rowCount() > rowsToSkip) {
          readPage(page);
        } else {
          rowsToSkip -= page.rowCount();
        }
      }
    }
    return createValues(rowCount, buffer.getLongs(rowCount));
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
    for (List<ParquetPage> pages : chunks) {
      for (ParquetPage page : pages) {
        if (page.isDictionary()) {
          entryCount += page.header().dictionaryPageHeader().numValues();
        }
        if (isBoolean
            == (page.isDictionary() || ParquetValueDecoder.usesDictionary(page.getEncoding()))) {
          return null;
        }
      }
    }
    if (entryCount == 0 || entryCount > Math.min(CodedColumn.MAX_ENTRY_COUNT, rowCount / 2)) {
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
    verifyChecksum(page);
    loadBody(page.body(), page.codec(), page.header().uncompressedPageSize());
    return decoder.readDictionary(page.header().dictionaryPageHeader().numValues());
  }

  private static void verifyChecksum(ParquetPage page) {
    if (page.header().crc() != null) {
      CRC32 checksum = new CRC32();
      checksum.update(page.body().duplicate());
      checkArgument(
          (int) checksum.getValue() == page.header().crc(), "a page's checksum does not match");
    }
  }

  /** Reads the page's validity, positions the decoder at its values and returns their count. */
  private int openDataPage(ParquetPage page) throws IOException {
    verifyChecksum(page);
    ByteBuffer body = page.body();
    int size = page.header().uncompressedPageSize();
    int valueCount = page.rowCount();
    if (page.header().type() == PageHeader.PageType.DATA_PAGE) {
      loadBody(body, page.codec(), size);
      if (field.isOptional()) {
        Encoding levelEncoding = page.header().dataPageHeader().definitionLevelEncoding();
        checkArgument(
            levelEncoding == Encoding.RLE, "definition levels have the encoding %s", levelEncoding);
        valueCount = decoder.readValidity(decoder.readLength(), page.rowCount());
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
    if (valueCount > 0) {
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
    finishPage(words, pageRowCount);
  }

  private void loadBody(ByteBuffer body, CompressionCodec codec, int size) throws IOException {
    int offset = decoder.allocatePage(size);
    byte[] bytes = buffer.getBytes(0);
    if (codec == CompressionCodec.UNCOMPRESSED || size <= 0) {
      body.get(0, bytes, offset, size);
    } else if (codec == CompressionCodec.ZSTD) {
      int length =
          ZSTD_CONTEXTS
              .get()
              .decompressDirectByteBufferToByteArray(bytes, offset, size, body, 0, body.limit());
      checkArgument(length == size, "a page has %s bytes instead of %s", length, size);
    } else if (codec == CompressionCodec.GZIP) {
      // Hardwood's decompressor does not verify the CRC-32, which follows the last byte.
      byte[] compressed = new byte[body.limit()];
      body.get(0, compressed);
      try (InputStream input = InputSplitter.openGzip(new ByteArrayInputStream(compressed))) {
        checkArgument(
            input.readNBytes(bytes, offset, size) == size && input.read() < 0,
            "a page does not have %s bytes",
            size);
      }
    } else {
      System.arraycopy(
          DECOMPRESSORS.getDecompressor(codec).decompress(body, size), 0, bytes, offset, size);
    }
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
