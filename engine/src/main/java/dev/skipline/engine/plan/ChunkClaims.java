package dev.skipline.engine.plan;

import dev.skipline.storage.part.FileId;

/** Decides which of a request's chunks its scan still has to read. Thread-safe. */
@FunctionalInterface
public interface ChunkClaims {
  ChunkClaims ALL = (_, _) -> true;

  /**
   * Returns false if another request reads the chunk, which the scan then counts as completed. The
   * answer for a chunk never changes once it is given.
   */
  boolean tryClaimChunk(FileId segment, int chunk);
}
