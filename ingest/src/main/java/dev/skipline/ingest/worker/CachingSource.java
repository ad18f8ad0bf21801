package dev.skipline.ingest.worker;

import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Vector;
import dev.skipline.formats.CodedColumn;
import dev.skipline.formats.ColumnSource;
import dev.skipline.formats.VectorBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Retains each column that is copied from a source, so that no column is decoded twice for that.
 */
final class CachingSource implements ColumnSource {
  private final ColumnSource source;
  private final Map<Integer, Vector> vectorsByColumnId = new HashMap<>();

  private final Map<Integer, CodedColumn> codesByColumnId = new HashMap<>();

  CachingSource(ColumnSource source) {
    this.source = source;
  }

  void putColumn(Column column, Vector vector) {
    vectorsByColumnId.put(column.id(), vector);
  }

  @Override
  public int getRowCount() {
    return source.getRowCount();
  }

  @Override
  public @Nullable Vector readColumn(Column column, VectorBuffer buffer) {
    Vector cached = vectorsByColumnId.get(column.id());
    return cached != null ? cached : source.readColumn(column, buffer);
  }

  @Override
  public @Nullable CodedColumn readCodes(Column column, VectorBuffer buffer) {
    CodedColumn cached = codesByColumnId.get(column.id());
    return cached != null || vectorsByColumnId.containsKey(column.id())
        ? cached
        : source.readCodes(column, buffer);
  }

  /** Returns the coded form, if the source has one, in arrays of its own. */
  @Nullable CodedColumn copyCodes(Column column) {
    return codesByColumnId.computeIfAbsent(
        column.id(), _ -> source.readCodes(column, new VectorBuffer()));
  }

  @Override
  public Vector copyColumn(Column column) {
    return vectorsByColumnId.computeIfAbsent(column.id(), _ -> source.copyColumn(column));
  }
}
