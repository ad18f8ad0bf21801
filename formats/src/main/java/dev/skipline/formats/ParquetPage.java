package dev.skipline.formats;

import static com.google.common.base.Preconditions.checkArgument;

import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PageType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A dictionary page, or a data page that has rows. */
record ParquetPage(
    PageHeader header, SplitBytes data, long bodyOffset, CompressionCodec codec, int rowCount) {
  private static final int MAX_VALUE_COUNT = 1 << 24;
  private static final int MAX_PAGE_COUNT = 1 << 18;
  private static final int MAX_BYTES = 1 << 28;
  private static final int INITIAL_HEADER_BYTES = 256;

  private record ParsedHeader(PageHeader header, int byteCount) {}

  /** Returns the pages of a column chunk that holds {@code chunkRowCount} rows. */
  static List<ParquetPage> listPages(SplitBytes data, ParquetSplit.Chunk chunk, long chunkRowCount)
      throws IOException {
    List<ParquetPage> pages = new ArrayList<>();
    int position = 0;
    for (long remaining = chunkRowCount; remaining > 0; ) {
      boolean isFirst = position == 0;
      ParsedHeader parsed = readHeader(data, chunk.offset() + position, chunk.length() - position);
      PageHeader header = parsed.header;
      position += parsed.byteCount;
      long bodyOffset =
          chunk.offset()
              + Objects.checkFromIndexSize(position, header.compressedPageSize(), chunk.length());
      position += header.compressedPageSize();
      int rowCount =
          switch (header.type()) {
            case DATA_PAGE -> header.dataPageHeader().numValues();
            case DATA_PAGE_V2 -> header.dataPageHeaderV2().numValues();
            case DICTIONARY_PAGE, INDEX_PAGE, UNKNOWN -> 0;
          };
      checkArgument(
          rowCount >= 0 && rowCount <= Math.min(remaining, MAX_VALUE_COUNT),
          "a page has %s values",
          rowCount);
      int size = header.uncompressedPageSize();
      checkArgument(size >= 0 && size <= MAX_BYTES, "a page has %s bytes", size);
      remaining -= rowCount;
      boolean isDictionary = header.type() == PageType.DICTIONARY_PAGE;
      checkArgument(isFirst || !isDictionary, "a dictionary page is not the first page");
      if (rowCount > 0 || isDictionary) {
        pages.add(new ParquetPage(header, data, bodyOffset, chunk.codec(), rowCount));
        checkArgument(
            pages.size() <= MAX_PAGE_COUNT,
            "a column chunk has more than %s pages",
            MAX_PAGE_COUNT);
      }
    }
    return pages;
  }

  /** A header's length is not stored, so growing prefixes of {@code maxLength} bytes are parsed. */
  private static ParsedHeader readHeader(SplitBytes data, long offset, int maxLength) {
    for (long length = INITIAL_HEADER_BYTES; ; length *= 16) {
      ThriftCompactReader reader =
          new ThriftCompactReader(
              ByteBuffer.wrap(data.readBytes(offset, (int) Math.min(length, maxLength))));
      try {
        return new ParsedHeader(PageHeaderReader.read(reader), reader.getBytesRead());
      } catch (RuntimeException failure) {
        if (length >= Math.min(maxLength, MAX_BYTES)) {
          throw failure;
        }
      }
    }
  }

  ByteBuffer readBody() {
    return ByteBuffer.wrap(data.readBytes(bodyOffset, header.compressedPageSize()));
  }

  boolean isDictionary() {
    return rowCount == 0;
  }

  /** Returns the encoding of a data page's values. */
  Encoding getEncoding() {
    return header.type() == PageType.DATA_PAGE
        ? header.dataPageHeader().encoding()
        : header.dataPageHeaderV2().encoding();
  }
}
