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

/** A dictionary page, or a data page that has rows. */
record ParquetPage(PageHeader header, ByteBuffer body, CompressionCodec codec, int rowCount) {
  private static final int MAX_VALUE_COUNT = 1 << 24;
  private static final int MAX_PAGE_COUNT = 1 << 18;
  private static final int MAX_BYTES = 1 << 28;

  /** Returns the pages of a column chunk that holds {@code chunkRowCount} rows. */
  static List<ParquetPage> listPages(ByteBuffer chunk, CompressionCodec codec, long chunkRowCount)
      throws IOException {
    List<ParquetPage> pages = new ArrayList<>();
    int position = 0;
    for (long remaining = chunkRowCount; remaining > 0; ) {
      boolean isFirst = position == 0;
      ThriftCompactReader headerReader =
          new ThriftCompactReader(chunk.slice(position, chunk.limit() - position));
      PageHeader header = PageHeaderReader.read(headerReader);
      position += headerReader.getBytesRead();
      ByteBuffer body = chunk.slice(position, header.compressedPageSize());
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
        pages.add(new ParquetPage(header, body, codec, rowCount));
        checkArgument(
            pages.size() <= MAX_PAGE_COUNT,
            "a column chunk has more than %s pages",
            MAX_PAGE_COUNT);
      }
    }
    return pages;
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
