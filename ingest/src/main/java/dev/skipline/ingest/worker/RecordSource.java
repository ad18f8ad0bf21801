package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.formats.CodedColumn;
import dev.skipline.formats.ColumnSink;
import dev.skipline.formats.ColumnSource;
import dev.skipline.formats.DecodeFindings;
import dev.skipline.formats.RecordSplit;
import dev.skipline.formats.SplitBytes;
import dev.skipline.formats.VectorBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The decoded rows of a {@link RecordSplit}, packed in memory. */
public final class RecordSource implements ColumnSource {
  private final Map<Integer, ColumnBlocks> blocksByColumnId = new HashMap<>();
  private final ColumnPacker packer = new ColumnPacker();
  private final VectorBuffer codeBuffer = new VectorBuffer();
  private final DecodeFindings findings;
  private final int dictionaryCount;
  private int totalRowCount;

  /** Decodes {@code split}. {@code cancellationCheck} may throw to end that early. */
  public RecordSource(RecordSplit split, SplitBytes data, Runnable cancellationCheck) {
    dictionaryCount = split.countDictionaries();
    List<ColumnBlocks> columns = split.layout().columns().stream().map(ColumnBlocks::new).toList();
    columns.forEach(blocks -> blocksByColumnId.put(blocks.column.id(), blocks));
    ColumnSink sink =
        (columnIndex, rowCount, validity, values) -> {
          cancellationCheck.run();
          totalRowCount += columnIndex == 0 ? rowCount : 0;
          columns.get(columnIndex).appendRows(rowCount, validity, values);
        };
    findings = split.decodeBlocks(data, sink);
  }

  public DecodeFindings getFindings() {
    return findings;
  }

  @Override
  public int getRowCount() {
    return totalRowCount;
  }

  @Override
  public @Nullable Vector readColumn(Column column, VectorBuffer buffer) {
    ColumnBlocks blocks = blocksByColumnId.get(column.id());
    return blocks == null ? null : blocks.readValues(buffer);
  }

  @Override
  public @Nullable CodedColumn readCodes(Column column, VectorBuffer buffer) {
    ColumnBlocks blocks = blocksByColumnId.get(column.id());
    return blocks == null ? null : blocks.readCodes(buffer);
  }

  private final class ColumnBlocks {
    private final Column column;
    private final List<ShuffledRows> blocks = new ArrayList<>();

    /** If not null, the blocks hold its codes instead of text. */
    private @Nullable TextCoder coder;

    ColumnBlocks(Column column) {
      this.column = column;
      coder =
          column.type().kind() == TypeKind.TEXT && dictionaryCount > 0
              ? new TextCoder(RecordSplit.MAX_ENTRY_COUNT / dictionaryCount)
              : null;
    }

    void appendRows(int rowCount, long[] validity, Vector values) {
      if (coder != null) {
        long[] codes = codeBuffer.getLongs(values.size());
        if (coder.assignCodes((TextVector) values, codes)) {
          blocks.add(
              packer.packValues(rowCount, validity, new LongVector(values.size(), codes, null)));
          return;
        }
        Vector text = readValues(codeBuffer);
        blocks.clear();
        blocks.add(packer.packBatch(new Batch(text.size(), List.of(text))));
        coder = null;
      }
      blocks.add(packer.packValues(rowCount, validity, values));
    }

    Vector readValues(VectorBuffer buffer) {
      TextVector entries = coder == null ? null : coder.getEntries();
      // Blocks of only NULLs are the same for every type.
      return entries == null || entries.size() == 0
          ? requireNonNull(openBlocks().readColumn(column, buffer))
          : CodedColumn.decodeValues(
              entries, (LongVector) openBlocks().copyColumn(getStoredColumn()));
    }

    @Nullable CodedColumn readCodes(VectorBuffer buffer) {
      // The least number in the blocks is 1, so each number is its own code.
      CodedColumn codes = openBlocks().readCodes(getStoredColumn(), buffer);
      return codes == null || coder == null
          ? codes
          : new CodedColumn(codes.validity(), codes.codes(), coder.getEntries());
    }

    private PackedSource openBlocks() {
      return new PackedSource(List.of(column), blocks);
    }

    private Column getStoredColumn() {
      return coder == null ? column : new Column(column.id(), column.name(), DataType.INTEGER);
    }
  }
}
