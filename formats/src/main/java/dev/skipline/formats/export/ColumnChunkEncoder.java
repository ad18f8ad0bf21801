package dev.skipline.formats.export;

import dev.hardwood.internal.compression.ZstdCompressor;
import dev.hardwood.internal.encoding.LevelEncoder;
import dev.hardwood.internal.encoding.RleBitPackingHybridEncoder;
import dev.hardwood.internal.thrift.PageHeaderWriter;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.Statistics;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.Cancellation;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Encodes one column chunk as version 1 pages that are compressed with Zstandard. */
final class ColumnChunkEncoder {
  private static final int PAGE_BYTES = 512 << 10;
  private static final int MAX_PAGE_ENTRY_COUNT = 1 << 16;
  private static final int MAX_DICTIONARY_SIZE = 1 << 16;

  /** The hash table slots and the array header of a dictionary entry, with unused capacity. */
  private static final int BYTES_PER_DICTIONARY_ENTRY = 64;

  /** The levels and the dictionary index of a page entry, in their encoders and in the page. */
  private static final int BYTES_PER_PAGE_ENTRY = 16;

  /** The page, the compressor's output buffer and its result. */
  private static final int PAGE_COPY_COUNT = 3;

  private final ColumnBuffer column;
  private final ValueBuffer values;
  private final OutputQueue output;
  private final MemoryReservation memory;
  private final int[] indexes;
  private final @Nullable ValueBuffer dictionary;
  private long uncompressedBytes;

  /** Charges {@code memory} for working arrays, which are garbage after {@link #writeChunk}. */
  ColumnChunkEncoder(ColumnBuffer column, OutputQueue output, MemoryReservation memory) {
    this.column = column;
    this.output = output;
    this.memory = memory;
    values = column.values;
    int maxDictionarySize = Math.min(MAX_DICTIONARY_SIZE, values.getValueCount() / 2);
    memory.addBytes(
        (long) BYTES_PER_DICTIONARY_ENTRY * maxDictionarySize
            + 2 * Math.min(BinaryBuffer.MAX_DICTIONARY_BYTES, values.getByteCount()));
    indexes = memory.growArray(new int[0], values.getValueCount());
    dictionary = maxDictionarySize == 0 ? null : values.buildDictionary(indexes, maxDictionarySize);
  }

  ColumnChunk writeChunk() {
    long startOffset = output.getEndOffset();
    if (dictionary != null) {
      writeDictionaryPage(dictionary);
    }
    long dataOffset = output.getEndOffset();
    writeDataPages();
    ColumnMetaData metadata =
        new ColumnMetaData(
            column.schema.type(),
            dictionary == null
                ? List.of(Encoding.PLAIN, Encoding.RLE)
                : List.of(Encoding.PLAIN, Encoding.RLE, Encoding.RLE_DICTIONARY),
            column.schema.fieldPath(),
            CompressionCodec.ZSTD,
            column.getEntryCount(),
            uncompressedBytes,
            output.getEndOffset() - startOffset,
            Map.of(),
            dataOffset,
            dictionary == null ? null : startOffset,
            computeStatistics(),
            null,
            null,
            null,
            List.of(),
            null);
    return new ColumnChunk(metadata, null, null, null, null, "");
  }

  private Statistics computeStatistics() {
    ValueBuffer.Bounds bounds =
        values.getValueCount() == 0
            ? null
            : Objects.requireNonNullElse(dictionary, values).computeBounds();
    return new Statistics(
        bounds == null ? null : bounds.minimum(),
        bounds == null ? null : bounds.maximum(),
        (long) column.getEntryCount() - values.getValueCount(),
        null,
        /* isMinMaxDeprecated= */ false,
        /* isMinValueExact= */ true,
        /* isMaxValueExact= */ true,
        null);
  }

  private void writeDictionaryPage(ValueBuffer entries) {
    int count = entries.getValueCount();
    long byteCount = entries.computePlainBytes(0, count);
    memory.checkAvailable(PAGE_COPY_COUNT * byteCount);
    ByteBuffer page = allocatePage(byteCount);
    entries.writePlain(0, count, page);
    writePage(page, count, Encoding.PLAIN, PageHeaderWriter::writeDictionaryPageV1);
  }

  /** A page ends only between rows. */
  private void writeDataPages() {
    byte[] definitionLevels = column.getDefinitionLevels();
    int valueLevel = column.schema.maxDefinitionLevel();
    int startEntry = 0;
    int startValue = 0;
    int endValue = 0;
    for (int entry = 0; entry < column.getEntryCount(); entry++) {
      if ((entry - startEntry >= MAX_PAGE_ENTRY_COUNT
              || (dictionary == null
                  && values.computePlainBytes(startValue, endValue) >= PAGE_BYTES))
          && (!column.isArray() || column.getRepetitionLevels()[entry] == 0)) {
        writeDataPage(startEntry, entry - startEntry, startValue, endValue);
        startEntry = entry;
        startValue = endValue;
      }
      endValue += definitionLevels[entry] == valueLevel ? 1 : 0;
    }
    writeDataPage(startEntry, column.getEntryCount() - startEntry, startValue, endValue);
  }

  private void writeDataPage(int startEntry, int entryCount, int startValue, int endValue) {
    long plainBytes = dictionary == null ? values.computePlainBytes(startValue, endValue) : 0;
    long workingBytes = PAGE_COPY_COUNT * plainBytes + (long) BYTES_PER_PAGE_ENTRY * entryCount;
    memory.addBytes(workingBytes);
    byte[] repetitions =
        column.isArray()
            ? encodeLevels(column.getRepetitionLevels(), startEntry, entryCount, 1)
            : new byte[0];
    byte[] definitions =
        encodeLevels(
            column.getDefinitionLevels(),
            startEntry,
            entryCount,
            column.schema.maxDefinitionLevel());
    byte[] encodedIndexes =
        dictionary == null
            ? new byte[0]
            : encodeIndexes(startValue, endValue, dictionary.getValueCount());
    ByteBuffer page =
        allocatePage(plainBytes + repetitions.length + definitions.length + encodedIndexes.length)
            .put(repetitions)
            .put(definitions)
            .put(encodedIndexes);
    if (dictionary == null) {
      values.writePlain(startValue, endValue, page);
    }
    writePage(
        page,
        entryCount,
        dictionary == null ? Encoding.PLAIN : Encoding.RLE_DICTIONARY,
        PageHeaderWriter::writeDataPageV1);
    memory.addBytes(-workingBytes);
  }

  /** Returns the runs of the levels, after their length. */
  private static byte[] encodeLevels(byte[] levels, int start, int count, int maxLevel) {
    var encoder = new RleBitPackingHybridEncoder(LevelEncoder.bitWidth(maxLevel));
    encoder.writeUnsignedBytes(levels, start, count);
    byte[] runs = encoder.toByteArray();
    return allocatePage(Integer.BYTES + (long) runs.length).putInt(runs.length).put(runs).array();
  }

  /** Returns the runs of the dictionary indexes, after their bit width. */
  private byte[] encodeIndexes(int start, int end, int dictionarySize) {
    int bitWidth = Math.max(1, LevelEncoder.bitWidth(dictionarySize - 1));
    var encoder = new RleBitPackingHybridEncoder(bitWidth);
    encoder.writeInts(indexes, start, end - start);
    byte[] runs = encoder.toByteArray();
    return allocatePage(1L + runs.length).put((byte) bitWidth).put(runs).array();
  }

  private static ByteBuffer allocatePage(long byteCount) {
    return ByteBuffer.allocate(Math.toIntExact(byteCount)).order(ByteOrder.LITTLE_ENDIAN);
  }

  private interface HeaderWriter {
    void writeHeader(
        ThriftCompactWriter writer,
        int count,
        int uncompressedSize,
        int compressedSize,
        int checksum,
        Encoding encoding);
  }

  private void writePage(ByteBuffer page, int count, Encoding encoding, HeaderWriter headerWriter) {
    Cancellation.checkCurrent();
    byte[] compressed =
        new ZstdCompressor().compress(page.array(), page.arrayOffset(), page.capacity());
    CRC32 checksum = new CRC32();
    checksum.update(compressed);
    ThriftCompactWriter writer = new ThriftCompactWriter();
    headerWriter.writeHeader(
        writer, count, page.capacity(), compressed.length, (int) checksum.getValue(), encoding);
    byte[] header = writer.toByteArray();
    output.addBytes(header);
    output.addBytes(compressed);
    uncompressedBytes += (long) header.length + page.capacity();
  }
}
