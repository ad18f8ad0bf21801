package dev.skipline.engine.scan;

import dev.skipline.core.filter.Filter;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.storage.disk.DiskAccount;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.segment.MembershipProbe;
import dev.skipline.storage.segment.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** Lists the rows that pass a filter, on the calling thread, for work that is no query. */
public final class RowFinder implements AutoCloseable {
  private final Filter filter;
  private final ScanContext context;
  private final ChunkReader reader;
  private final ChunkFilter chunkFilter;
  private final RowSelection selection = new RowSelection();

  public RowFinder(Filter filter, MemoryBudget memory, Cancellation cancellation) {
    this.filter = filter;
    context = new ScanContext(true, memory, DiskAccount.getCurrent());
    cancellation.addListener(context.getCancellation()::cancel);
    reader = new ChunkReader(context);
    chunkFilter = context.callBound(() -> new ChunkFilter(filter, reader));
  }

  /** Returns the ascending indexes of the matching rows of a chunk, without {@code deletedRows}. */
  public int[] findRows(Segment segment, int chunk, DeletedRows deletedRows) {
    return context.callBound(() -> {
      Cancellation.checkCurrent();
      IntArrayList rows = new IntArrayList();
      long pages = new MembershipProbe(segment, filter).findPages(chunk);
      if (pages != 0) {
        reader.beginChunk(segment, chunk);
        selection.selectPages(chunkFilter.prunePages(pages), reader.getRowCount());
        selection.removeDeletedRows(deletedRows, chunk);
        chunkFilter.retainMatches(selection);
        selection.forEachBlock(
            new BlockSplitter(List.of()),
            block -> rows.addElements(rows.size(), block.listRows(), 0, block.getCount()));
        reader.endChunk(0);
      }
      return rows.toIntArray();
    });
  }

  /** Returns what the filter has read so far. */
  public ScanStatistics getStatistics() {
    return reader.getStatistics();
  }

  @Override
  public void close() {
    reader.close();
  }
}
