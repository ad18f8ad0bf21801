package dev.skipline.cluster.input;

import static com.google.common.base.Preconditions.checkArgument;

import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Reads a row range of one flat Parquet column from its pages, on the calling thread and into
 * reused arrays. Hardwood parses the headers and decompresses; journal/parquet-decoding.md compares
 * this reader with Hardwood's own.
 */
final class ParquetPageReader {
  private static final DecompressorFactory DECOMPRESSORS = new DecompressorFactory(null);
  private static final int MAX_PAGE_VALUES = 1 << 24;
  private static final int MAX_PAGE_BYTES = 1 << 28;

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

  /** Reads the column's next chunk, which holds {@code chunkRowCount} rows. */
  void readChunk(ByteBuffer chunk, CompressionCodec codec, long chunkRowCount) throws IOException {
    if (rowsToSkip >= chunkRowCount) {
      rowsToSkip -= chunkRowCount;
      return;
    }
    decoder.clearDictionary();
    int position = 0;
    for (long remaining = chunkRowCount; remaining > 0 && decodedCount < rowCount; ) {
      ThriftCompactReader headerReader =
          new ThriftCompactReader(chunk.slice(position, chunk.limit() - position));
      PageHeader header = PageHeaderReader.read(headerReader);
      position += headerReader.getBytesRead();
      ByteBuffer body = chunk.slice(position, header.compressedPageSize());
      position += header.compressedPageSize();
      int pageRowCount =
          switch (header.type()) {
            case DATA_PAGE -> header.dataPageHeader().numValues();
            case DATA_PAGE_V2 -> header.dataPageHeaderV2().numValues();
            case DICTIONARY_PAGE, INDEX_PAGE -> 0;
          };
      checkArgument(
          pageRowCount >= 0 && pageRowCount <= Math.min(remaining, MAX_PAGE_VALUES),
          "a page has %s values",
          pageRowCount);
      remaining -= pageRowCount;
      if (header.type() == PageHeader.PageType.DICTIONARY_PAGE || pageRowCount > rowsToSkip) {
        readPage(header, body, codec, pageRowCount);
      } else {
        rowsToSkip -= pageRowCount;
      }
    }
  }

  Values getValues() {
    return new Values(
        rowCount,
        buffer.getLongs(rowCount),
        hasNulls ? buffer.getNulls(rowCount) : null,
        buffer.getBytes(0),
        decoder.isPlainText());
  }

  private void readPage(
      PageHeader header, ByteBuffer body, CompressionCodec codec, int pageRowCount)
      throws IOException {
    if (header.crc() != null) {
      CRC32 checksum = new CRC32();
      checksum.update(body.duplicate());
      checkArgument((int) checksum.getValue() == header.crc(), "a page's checksum does not match");
    }
    int size = header.uncompressedPageSize();
    checkArgument(size >= 0 && size <= MAX_PAGE_BYTES, "a page has %s bytes", size);
    if (header.type() == PageHeader.PageType.DICTIONARY_PAGE) {
      loadBody(body, codec, size);
      decoder.readDictionary(header.dictionaryPageHeader().numValues());
      return;
    }
    long[] words = buffer.getLongs(Math.max(rowCount, decodedCount + pageRowCount));
    int valueCount = pageRowCount;
    Encoding encoding;
    if (header.type() == PageHeader.PageType.DATA_PAGE) {
      encoding = header.dataPageHeader().encoding();
      loadBody(body, codec, size);
      if (field.isOptional()) {
        Encoding levelEncoding = header.dataPageHeader().definitionLevelEncoding();
        checkArgument(
            levelEncoding == Encoding.RLE, "definition levels have the encoding %s", levelEncoding);
        valueCount = readNullFlags(decoder.readLength(), pageRowCount);
      }
    } else {
      // In a version 2 page the levels come first and are not compressed.
      DataPageHeaderV2 page = header.dataPageHeaderV2();
      encoding = page.encoding();
      int levelLength = page.definitionLevelsByteLength();
      int valuesStart = page.repetitionLevelsByteLength() + levelLength;
      if (field.isOptional()) {
        loadBody(
            body.slice(valuesStart - levelLength, levelLength),
            CompressionCodec.UNCOMPRESSED,
            levelLength);
        valueCount = readNullFlags(levelLength, pageRowCount);
      }
      loadBody(
          body.slice(valuesStart, body.limit() - valuesStart),
          page.isCompressed() ? codec : CompressionCodec.UNCOMPRESSED,
          size - valuesStart);
    }
    if (valueCount > 0) {
      decoder.readValues(encoding, words, decodedCount, valueCount);
    }
    if (valueCount < pageRowCount) {
      hasNulls = true;
      PackedBits.scatterValues(words, buffer.getNulls(0), decodedCount, valueCount, pageRowCount);
    }
    finishPage(words, pageRowCount);
  }

  private void loadBody(ByteBuffer body, CompressionCodec codec, int size) throws IOException {
    boolean isCompressed = codec != CompressionCodec.UNCOMPRESSED && size > 0;
    decoder.loadPage(
        isCompressed
            ? ByteBuffer.wrap(DECOMPRESSORS.getDecompressor(codec).decompress(body, size))
            : body,
        size);
  }

  private int readNullFlags(int length, int pageRowCount) {
    boolean[] nulls = buffer.getNulls(Math.max(rowCount, decodedCount + pageRowCount));
    return decoder.readNullFlags(length, nulls, decodedCount, pageRowCount);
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
