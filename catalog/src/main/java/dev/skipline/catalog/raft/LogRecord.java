package dev.skipline.catalog.raft;

import dev.skipline.catalog.state.CatalogEntry;
import org.jspecify.annotations.Nullable;

/** The content of a Raft log entry. Exactly one field is set. */
record LogRecord(@Nullable CatalogEntry entry, @Nullable RestoreChunk restoreChunk) {
  /** A piece of an encoded snapshot. The last of an unbroken sequence replaces the state. */
  record RestoreChunk(int offset, int totalBytes, byte[] content) {}
}
