package dev.skipline.storage.segment;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.type.DataType;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.synopsis.Synopses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;

/** An open, immutable segment file. Thread-safe. Read it inside {@link #readGuarded}. */
public interface Segment extends AutoCloseable {
  /**
   * Maps the segment at {@code path}. It holds one mapping and no file descriptor.
   *
   * @throws SqlException DATA_CORRUPTED, if the trailer or the directory is damaged
   */
  static Segment open(Path path) throws IOException {
    return MappedSegment.openFile(path);
  }

  int getChunkCount();

  int getRowCount(int chunk);

  long getByteCount();

  /** Opens a reader. A column that the segment lacks is read as NULLs of {@code type}. */
  ColumnChunk openColumn(int chunk, int columnId, DataType type);

  /**
   * Returns synopses, with the pages of {@code chunk} as units, that rule out domains of a few
   * points through the column's membership filter; {@link Synopses#UNKNOWN} if the column has no
   * filter.
   */
  Synopses getMembershipFilter(int chunk, int columnId);

  /**
   * Brings those column chunks of {@code plan} into the page cache that are cheaper to read whole
   * than page by page, and waits for them.
   */
  void prefetchColumns(ReadPlan plan);

  /**
   * Runs {@code reader}, then checks with one {@code stat} call that the file is unchanged.
   *
   * @throws SqlException DATA_CORRUPTED, if the file is damaged, truncated or deleted
   */
  <T> T readGuarded(Supplier<T> reader);

  /** Unmaps the file. Concurrent and later reads fail with UNDEFINED_FILE. */
  @Override
  void close();
}
