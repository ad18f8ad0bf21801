package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a whole segment on the calling thread, as compaction and backfill do. */
public final class SegmentScanner implements BatchCursor {
  private final Segment segment;
  private final ChunkReader reader = new ChunkReader(true);
  private final RowSelection selection = new RowSelection();
  private final ChunkFilter filter;
  private final List<ChunkExpression> columns;
  private int nextChunk;

  private SegmentScanner(Segment segment, Filter filter, List<Expression> columns) {
    this.segment = segment;
    this.filter = new ChunkFilter(filter, reader);
    this.columns = ChunkExpression.compileAll(columns, reader);
  }

  /** Returns the matching rows in stored order, one batch for each chunk that has any. */
  public static BatchCursor scanRows(Segment segment, Filter filter, List<Expression> columns) {
    return new SegmentScanner(segment, filter, columns);
  }

  @Override
  public @Nullable Batch readBatch() {
    while (nextChunk < segment.getChunkCount()) {
      Batch batch = segment.readGuarded(this::scanNextChunk);
      if (batch.rowCount() > 0) {
        return batch;
      }
    }
    return null;
  }

  private Batch scanNextChunk() {
    reader.beginChunk(segment, nextChunk++);
    selection.selectPages(
        filter.prunePages(ColumnChunk.getAllPages(reader.getRowCount())), reader.getRowCount());
    filter.retainMatches(selection);
    List<Vector> vectors = new ArrayList<>();
    if (!selection.isEmpty()) {
      RowBlock block = selection.toSingleBlock();
      for (ChunkExpression column : columns) {
        column.prepareChunk(block.getCount());
        vectors.add(column.readVector(block));
      }
    }
    reader.endChunk(0);
    return new Batch(selection.countRows(), vectors);
  }
}
