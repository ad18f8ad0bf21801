package dev.skipline.formats.export;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.internal.metadata.SchemaElements;
import dev.hardwood.internal.thrift.ColumnOrderWriter;
import dev.hardwood.internal.thrift.RowGroupWriter;
import dev.hardwood.internal.thrift.SchemaElementWriter;
import dev.hardwood.internal.thrift.ThriftCompactConstants.ElementType;
import dev.hardwood.internal.thrift.ThriftCompactConstants.FieldType;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnOrder;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.schema.FileSchema;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.engine.spill.SpillFile;
import dev.skipline.engine.spill.SpillSpace;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/**
 * Collects the metadata of each row group in its serialized form, and writes the footer from it.
 * The metadata grows with the file, so all but its last block is spilled if spilling is enabled.
 */
final class FooterWriter implements AutoCloseable {
  private static final int BLOCK_BYTES = 256 << 10;

  /** Leaves room for the schema within the footer's 32-bit length. */
  private static final long MAX_METADATA_BYTES = Integer.MAX_VALUE - (16L << 20);

  /** Apache's readers ignore the statistics of a writer whose name has another form. */
  private static final String CREATED_BY = "skipline version 1";

  // The Thrift field IDs of FileMetaData.
  private static final int VERSION_ID = 1;
  private static final int SCHEMA_ID = 2;
  private static final int ROW_COUNT_ID = 3;
  private static final int ROW_GROUPS_ID = 4;
  private static final int CREATED_BY_ID = 6;
  private static final int COLUMN_ORDERS_ID = 7;

  private final boolean canSpill;
  private final SpillFile spillFile;
  private final Queue<SpillFile.Block> spilledBlocks = new ArrayDeque<>();

  /** The metadata that follows {@link #spilledBlocks}. */
  private final OutputQueue heldMetadata;

  private long heldBytes;
  private int rowGroupCount;
  private long rowCount;

  /** The fields after the row groups, the footer's length and the magic number. */
  private byte[] suffix = {};

  FooterWriter(MemoryBudget budget, SpillSpace spillSpace) {
    canSpill = spillSpace.isEnabled();
    spillFile = spillSpace.createFile();
    heldMetadata = new OutputQueue(budget);
  }

  static byte[] createMagicNumber() {
    return "PAR1".getBytes(US_ASCII);
  }

  void addRowGroup(RowGroup rowGroup) {
    ThriftCompactWriter writer = new ThriftCompactWriter();
    RowGroupWriter.write(writer, rowGroup);
    byte[] metadata = writer.toByteArray();
    heldMetadata.addBytes(metadata);
    heldBytes += metadata.length;
    rowGroupCount++;
    rowCount += rowGroup.numRows();
    if (heldMetadata.getEndOffset() > MAX_METADATA_BYTES) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the Parquet footer exceeds %d bytes after %d rows; export fewer rows per file",
          MAX_METADATA_BYTES,
          rowCount);
    }
    while (canSpill && heldBytes >= BLOCK_BYTES) {
      spilledBlocks.add(spillFile.appendBytes(ByteBuffer.wrap(removeHeldBlock())));
    }
  }

  /** Writes the fields before the row groups. {@link #continueFooter} writes the rest. */
  void beginFooter(FileSchema schema, OutputQueue output) {
    ThriftCompactWriter writer = new ThriftCompactWriter();
    writer.writeFieldBegin(VERSION_ID, FieldType.I32);
    writer.writeI32(1);
    List<SchemaElement> elements = SchemaElements.fromSchema(schema);
    beginList(writer, SCHEMA_ID, elements.size());
    elements.forEach(element -> SchemaElementWriter.write(writer, element));
    writer.writeFieldBegin(ROW_COUNT_ID, FieldType.I64);
    writer.writeI64(rowCount);
    beginList(writer, ROW_GROUPS_ID, rowGroupCount);
    byte[] prefix = writer.toByteArray();
    output.addBytes(prefix);

    writer.writeFieldBegin(CREATED_BY_ID, FieldType.BINARY);
    writer.writeString(CREATED_BY);
    beginList(writer, COLUMN_ORDERS_ID, schema.getColumnCount());
    schema
        .getColumns()
        .forEach(_ -> ColumnOrderWriter.write(writer, ColumnOrder.TYPE_DEFINED_ORDER));
    writer.writeFieldStop();
    byte[] fields = writer.toByteArray();
    suffix = Arrays.copyOfRange(fields, prefix.length, fields.length + 2 * Integer.BYTES);
    ByteBuffer.wrap(suffix)
        .order(ByteOrder.LITTLE_ENDIAN)
        .position(fields.length - prefix.length)
        .putInt(Math.toIntExact(fields.length + heldMetadata.getEndOffset()))
        .put(createMagicNumber());
  }

  /** Writes the next block of the footer, and returns whether another follows. */
  boolean continueFooter(OutputQueue output) {
    if (!spilledBlocks.isEmpty()) {
      output.addBytes(spillFile.readBytes(spilledBlocks.remove()).array());
    } else if (heldBytes > 0) {
      output.addBytes(removeHeldBlock());
    } else {
      output.addBytes(suffix);
      return false;
    }
    return true;
  }

  private byte[] removeHeldBlock() {
    byte[] block = new byte[(int) Math.min(heldBytes, BLOCK_BYTES)];
    heldBytes -= heldMetadata.removeBytes(block);
    return block;
  }

  private static void beginList(ThriftCompactWriter writer, int fieldId, int size) {
    writer.writeFieldBegin(fieldId, FieldType.LIST);
    writer.writeListBegin(size, ElementType.STRUCT);
  }

  @Override
  public void close() {
    spilledBlocks.clear();
    spillFile.close();
    heldMetadata.close();
  }
}
