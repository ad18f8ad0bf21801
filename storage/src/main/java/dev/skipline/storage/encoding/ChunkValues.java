package dev.skipline.storage.encoding;

import dev.skipline.core.vector.Vector;
import org.jspecify.annotations.Nullable;

/**
 * A column chunk without its NULLs.
 *
 * @param values one for each of {@code rows}
 * @param entryIndexes if known, each value's index in a dictionary of {@code entryCount} entries
 *     that all chunks of the column share, which saves hashing the value
 */
public record ChunkValues(
    ValueRows rows, Vector values, int @Nullable [] entryIndexes, int entryCount) {}
