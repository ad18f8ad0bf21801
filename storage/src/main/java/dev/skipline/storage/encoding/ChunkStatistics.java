package dev.skipline.storage.encoding;

import dev.skipline.storage.synopsis.Synopsis;

/**
 * What encoding found out about a column chunk.
 *
 * @param distinctCount an upper bound of the number of distinct non-NULL values
 */
public record ChunkStatistics(Synopsis synopsis, int distinctCount) {}
