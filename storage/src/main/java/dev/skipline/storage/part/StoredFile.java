package dev.skipline.storage.part;

import java.util.List;

/**
 * A segment or manifest, and the storage nodes that hold it.
 *
 * @param checksum CRC32C of the whole file
 * @param replicas storage node IDs
 */
public record StoredFile(FileId id, long byteCount, int checksum, List<Integer> replicas) {}
