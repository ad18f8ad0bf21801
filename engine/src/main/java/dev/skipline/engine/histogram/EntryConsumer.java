package dev.skipline.engine.histogram;

import org.jspecify.annotations.Nullable;

/** Receives a block of histogram entries in arrays that it must not retain or modify. */
interface EntryConsumer {
  /** Null {@code counts} are all 1. */
  void acceptEntries(long[] values, long @Nullable [] counts, int entryCount);
}
