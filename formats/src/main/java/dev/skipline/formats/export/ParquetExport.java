package dev.skipline.formats.export;

import static java.util.Objects.requireNonNull;

import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.FileSchema;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.spill.SpillSpace;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a result as one Parquet file, on the calling thread and as the caller reads its bytes. No
 * value is rounded: it keeps its type or is refused. After a failure the file has no footer, so no
 * reader accepts it.
 *
 * <p>The export holds one row group, whose size follows the free memory. All buffers are charged to
 * the budget before they are allocated, and none outlives its row group.
 */
public final class ParquetExport implements AutoCloseable {
  private static final long MIN_ROW_GROUP_BYTES = 1 << 20;
  private static final long MAX_ROW_GROUP_BYTES = 32 << 20;
  private static final int MAX_ROW_GROUP_ROW_COUNT = 1 << 20;

  /** Leaves memory for unused capacity, the encoded pages, the query and other statements. */
  private static final int FREE_BYTES_PER_ROW_GROUP_BYTE = 8;

  /** A column's schema, buffer objects and chunk metadata, and their serialized forms. */
  private static final int BYTES_PER_COLUMN = 2 << 10;

  private enum Phase {
    ROW_GROUPS,
    FOOTER,
    END
  }

  private final List<Column> columns;
  private final BatchCursor rows;
  private final MemoryBudget budget;
  private final MemoryReservation metadataMemory;
  private final OutputQueue output;
  private final FooterWriter footer;
  private Phase phase = Phase.ROW_GROUPS;
  private @Nullable FileSchema schema;
  private long rowCount;

  /**
   * Takes ownership of {@code rows}, whose batches should be small, because a row group has whole
   * batches.
   */
  public ParquetExport(
      List<Column> columns, BatchCursor rows, MemoryBudget budget, SpillSpace spillSpace) {
    this.columns = columns;
    this.rows = rows;
    this.budget = budget;
    metadataMemory = new MemoryReservation(budget);
    output = new OutputQueue(budget);
    footer = new FooterWriter(budget, spillSpace);
  }

  /** Returns the number of rows encoded so far. */
  public long getRowCount() {
    return rowCount;
  }

  /** Copies the next bytes of the file to {@code target}; returns their number, or 0 at the end. */
  public int readBytes(byte[] target) {
    while (output.isEmpty() && phase != Phase.END) {
      if (phase == Phase.FOOTER) {
        phase = footer.continueFooter(output) ? Phase.FOOTER : Phase.END;
      } else if (!encodeRowGroup()) {
        footer.beginFooter(requireNonNull(schema), output);
        phase = Phase.FOOTER;
      }
    }
    return output.removeBytes(target);
  }

  /** Returns false once the input has ended. */
  private boolean encodeRowGroup() {
    Batch batch = readNonEmptyBatch();
    if (schema == null) {
      metadataMemory.setBytes((long) BYTES_PER_COLUMN * columns.size());
      schema = ExportSchema.buildSchema(columns, batch);
      output.addBytes(FooterWriter.createMagicNumber());
    }
    if (batch == null) {
      return false;
    }
    try (MemoryReservation memory = new MemoryReservation(budget)) {
      List<ColumnBuffer> buffers = new ArrayList<>();
      for (Column column : columns) {
        buffers.add(new ColumnBuffer(column, schema.getColumn(buffers.size()), memory));
      }
      int groupRowCount = 0;
      for (; batch != null; batch = readNonEmptyBatch()) {
        long byteCount = 0;
        for (int index = 0; index < buffers.size(); index++) {
          buffers.get(index).appendRows(batch.getColumn(index), batch.rowCount());
          byteCount += buffers.get(index).getByteCount();
        }
        groupRowCount += batch.rowCount();
        if (groupRowCount >= MAX_ROW_GROUP_ROW_COUNT || byteCount >= chooseRowGroupBytes(memory)) {
          break;
        }
      }
      writeRowGroup(buffers, groupRowCount);
    }
    return batch != null;
  }

  private @Nullable Batch readNonEmptyBatch() {
    Batch batch = rows.readBatch();
    while (batch != null && batch.rowCount() == 0) {
      batch = rows.readBatch();
    }
    return batch;
  }

  private long chooseRowGroupBytes(MemoryReservation memory) {
    return Math.clamp(
        (budget.getAvailableBytes() + memory.getUsedBytes()) / FREE_BYTES_PER_ROW_GROUP_BYTE,
        MIN_ROW_GROUP_BYTES,
        MAX_ROW_GROUP_BYTES);
  }

  private void writeRowGroup(List<ColumnBuffer> buffers, int groupRowCount) {
    List<ColumnChunk> chunks = new ArrayList<>();
    for (ColumnBuffer buffer : buffers) {
      try (MemoryReservation memory = new MemoryReservation(budget)) {
        chunks.add(new ColumnChunkEncoder(buffer, output, memory).writeChunk());
      }
    }
    long uncompressedBytes =
        chunks.stream().mapToLong(chunk -> chunk.metaData().totalUncompressedSize()).sum();
    footer.addRowGroup(new RowGroup(chunks, uncompressedBytes, groupRowCount));
    rowCount += groupRowCount;
  }

  @Override
  public void close() {
    phase = Phase.END;
    schema = null;
    rows.close();
    output.close();
    footer.close();
    metadataMemory.close();
  }
}
