package dev.skipline.storage.manifest;

import dev.skipline.storage.synopsis.Synopses;

/**
 * The synopses of one column of a part at each level. Immutable.
 *
 * @param part its only unit is 0
 * @param chunks the chunks of all segments, numbered as in {@link Manifest#getFirstChunk}
 * @param byteCount the approximate heap size
 */
public record ColumnSynopses(Synopses part, Synopses segments, Synopses chunks, int byteCount) {
  /** The synopses of a column that the part does not store. */
  public static final ColumnSynopses ALL_NULL =
      new ColumnSynopses(Synopses.ALL_NULL, Synopses.ALL_NULL, Synopses.ALL_NULL, 0);
}
