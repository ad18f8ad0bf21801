package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.RowGroup;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Cuts a Parquet file at row groups, forwarding the column chunks that the table needs. */
public final class ParquetSplitter {
  private static final int MAGIC = 0x31524150; // "PAR1", little-endian
  private static final int TRAILER_BYTES = 2 * Integer.BYTES;

  /** Text can start with the magic number too, but lacks the control bytes of a Thrift struct. */
  private static final Pattern SIGNATURE = Pattern.compile("(?s)PAR1(?:\\z|.*[\\x00-\\x08\\x15])");

  private static final int SIGNATURE_BYTES = 64;

  /** Less than any footer, so this many bytes follow the last chunk. */
  private static final int MAX_DICTIONARY_HEADER_BYTES = 32;

  private static final int PARSED_BYTES_PER_FOOTER_BYTE = 6;
  private static final int COPY_BYTES = 1 << 17;

  private final List<Column> columns;
  private final InputOptions options;
  private final MemoryBudget memory;
  private final InputReport report;
  private final SplitSink sink;
  private final byte[] buffer = new byte[COPY_BYTES];

  /** The offsets of all chunks if their sizes are understated, and otherwise empty. */
  private final NavigableSet<Long> chunkStarts = new TreeSet<>();

  private long filePosition;
  private long splitLength;

  ParquetSplitter(
      List<Column> columns,
      InputOptions options,
      MemoryBudget memory,
      InputReport report,
      SplitSink sink) {
    this.memory = memory;
    this.report = report;
    this.columns = columns;
    this.options = options;
    this.sink = sink;
  }

  /** Returns whether {@code file} is Parquet, even if it is truncated. */
  public static boolean isParquet(SeekableByteChannel file) throws IOException {
    byte[] start = readRange(file, 0, SIGNATURE_BYTES).array();
    return SIGNATURE.matcher(new String(start, ISO_8859_1)).lookingAt();
  }

  /** Returns the file metadata, which precedes its own length and the closing magic number. */
  public static byte[] readFooter(SeekableByteChannel file, String fileName) throws IOException {
    long trailerOffset = file.size() - TRAILER_BYTES;
    if (trailerOffset > 0) {
      ByteBuffer trailer = readRange(file, trailerOffset, TRAILER_BYTES);
      int length = trailer.getInt();
      if (trailer.getInt() == MAGIC && length > 0 && length < trailerOffset) {
        ParquetFooter.checkLength(fileName, length);
        return Channels.newInputStream(file.position(trailerOffset - length)).readNBytes(length);
      }
    }
    throw InputErrors.createFileError(
        fileName, "no Parquet footer: the file is truncated, encrypted or not Parquet");
  }

  private static ByteBuffer readRange(SeekableByteChannel file, long offset, int length)
      throws IOException {
    return ByteBuffer.wrap(Channels.newInputStream(file.position(offset)).readNBytes(length))
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Streams the file if its {@code footer} is known, and otherwise stores it first. */
  void splitFile(InputStream input, byte[] footer, Path scratchDirectory) throws IOException {
    if (footer.length > 0) {
      transferRowGroups(input, parseFooter(footer));
      return;
    }
    try (TemporaryFile file = new TemporaryFile(scratchDirectory, ".parquet")) {
      CRC32C writtenChecksum = new CRC32C();
      InputStream content = new CheckedInputStream(input, writtenChecksum);
      OutputStream output = Channels.newOutputStream(file);
      // Each write costs a thread handoff, so the buffer is larger than that of transferTo.
      for (int count = content.read(buffer); count >= 0; count = content.read(buffer)) {
        output.write(buffer, 0, count);
      }
      if (transferStoredFile(file) != writtenChecksum.getValue()) {
        throw SqlException.of(
            SqlState.DATA_CORRUPTED,
            "%s: the broker's temporary copy is corrupt",
            options.fileName());
      }
    }
  }

  /** Returns the CRC32C of the bytes that were used, none of which is read twice. */
  private long transferStoredFile(TemporaryFile file) throws IOException {
    byte[] footer = readFooter(file, options.fileName());
    byte[] tail =
        Bytes.concat(
            footer,
            ByteBuffer.allocate(TRAILER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(footer.length)
                .putInt(MAGIC)
                .array());
    CheckedInputStream content =
        new CheckedInputStream(
            new SequenceInputStream(
                ByteStreams.limit(
                    new BufferedInputStream(Channels.newInputStream(file.position(0)), COPY_BYTES),
                    file.size() - tail.length),
                new ByteArrayInputStream(tail)),
            new CRC32C());
    transferRowGroups(content, parseFooter(footer));
    content.transferTo(OutputStream.nullOutputStream());
    return content.getChecksum().getValue();
  }

  private ParquetFooter parseFooter(byte[] footer) {
    memory.reserveBytes((long) PARSED_BYTES_PER_FOOTER_BYTE * footer.length);
    return ParquetFooter.parse(footer, columns, options, report);
  }

  private void transferRowGroups(InputStream input, ParquetFooter footer) throws IOException {
    InputContext context =
        report.resolveColumns(
            columns, footer.fields().stream().map(ParquetField::column).toList(), options);
    List<RowGroup> groups =
        footer.rowGroups().stream().filter(group -> group.numRows() > 0).toList();
    if (footer.understatesChunkSizes()) {
      groups.forEach(
          group -> group.columns().forEach(chunk -> chunkStarts.add(findStart(chunk.metaData()))));
    }
    List<ParquetSplit.RowGroup> splitGroups = new ArrayList<>();
    long firstRow = 1;
    long rowCount = 0;
    for (int i = 0; i < groups.size(); i++) {
      splitGroups.add(transferRowGroup(input, groups.get(i), footer.leafIndexes()));
      rowCount += groups.get(i).numRows();
      if (i == groups.size() - 1 || sink.isSplitFull() || rowCount >= InputSplit.TARGET_ROW_COUNT) {
        sink.finishSplit(
            new ParquetSplit(context, firstRow, footer.fields(), List.copyOf(splitGroups)));
        splitGroups.clear();
        splitLength = 0;
        firstRow += rowCount;
        rowCount = 0;
      }
    }
  }

  private ParquetSplit.RowGroup transferRowGroup(
      InputStream input, RowGroup group, List<Integer> leafIndexes) throws IOException {
    if (group.numRows() > Integer.MAX_VALUE) {
      throw InputErrors.createFileError(
          options.fileName(), "a row group has " + group.numRows() + " rows");
    }
    List<ColumnMetaData> metadata =
        leafIndexes.stream().map(leaf -> group.columns().get(leaf).metaData()).toList();
    int[] fileOrder = IntStream.range(0, metadata.size()).toArray();
    IntArrays.stableSort(
        fileOrder,
        (left, right) ->
            Long.compare(findStart(metadata.get(left)), findStart(metadata.get(right))));
    ParquetSplit.Chunk[] chunks = new ParquetSplit.Chunk[fileOrder.length];
    for (int field : fileOrder) {
      chunks[field] = transferChunk(input, metadata.get(field));
    }
    return new ParquetSplit.RowGroup(group.numRows(), List.of(chunks));
  }

  /** Some writers store 0 as the offset of an absent dictionary page. */
  private static long findStart(ColumnMetaData chunk) {
    long dictionaryOffset = Objects.requireNonNullElse(chunk.dictionaryPageOffset(), 0L);
    return dictionaryOffset > 0
        ? Math.min(dictionaryOffset, chunk.dataPageOffset())
        : chunk.dataPageOffset();
  }

  private ParquetSplit.Chunk transferChunk(InputStream input, ColumnMetaData chunk)
      throws IOException {
    long start = findStart(chunk);
    long length = chunk.totalCompressedSize();
    if (!chunkStarts.isEmpty()) {
      long nextStart = Objects.requireNonNullElse(chunkStarts.higher(start), Long.MAX_VALUE);
      length = Math.min(length + MAX_DICTIONARY_HEADER_BYTES, nextStart - start);
    }
    if (start < filePosition || length < 0 || length > Integer.MAX_VALUE) {
      throw InputErrors.createFileError(
          options.fileName(),
          "the column chunk at offset " + start + " overlaps another or exceeds 2 GiB");
    }
    if (chunk.codec() == null || chunk.codec() == CompressionCodec.LZO) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s: %s compression is not supported",
          options.fileName(),
          chunk.codec());
    }
    input.skipNBytes(start - filePosition);
    for (long remaining = length; remaining > 0; ) {
      int count = input.read(buffer, 0, (int) Math.min(remaining, buffer.length));
      if (count < 0) {
        throw new EOFException();
      }
      sink.appendBytes(buffer, 0, count);
      remaining -= count;
    }
    filePosition = start + length;
    splitLength += length;
    return new ParquetSplit.Chunk(
        splitLength - length, (int) length, chunk.totalUncompressedSize(), chunk.codec());
  }
}
