package dev.skipline.backup;

import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.placement.Bucket;
import dev.skipline.storage.part.StoredFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An object of a backup and the file that it becomes.
 *
 * @param bucket null unless it is a segment of an index
 */
record RestoredFile(String key, LocalFile file, @Nullable Bucket bucket) {
  StoredFile toStoredFile(List<Integer> replicas) {
    return new StoredFile(file.id(), file.byteCount(), file.checksum(), replicas);
  }
}
