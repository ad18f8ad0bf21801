package dev.skipline.storage.encoding;

import dev.skipline.core.vector.Vector;
import dev.skipline.storage.synopsis.Synopsis;

/**
 * What encoding found out about a column chunk.
 *
 * @param values the values of {@code rows}; both are valid until the next chunk is encoded
 * @param distinctCount an upper bound of the number of distinct values
 */
public record ChunkStatistics(
    Synopsis synopsis, ValueRows rows, Vector values, int distinctCount) {}
