package dev.skipline.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.backup.store.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * The keys of the files that an expiration may delete, one per line. The expiration writes its list
 * and then looks for backups; a backup writes its summary and then reads the lists. So the
 * expiration keeps the backup's files, or the backup reuses no listed key.
 *
 * <p>A list has no timeout, and only its writer deletes it: a paused process cannot be told from a
 * dead one.
 */
record DeletionList(ObjectStore store, String key) {
  private static final String DELETIONS = "deletions/";

  static DeletionList writeList(ObjectStore store, List<String> fileKeys) throws IOException {
    String key = DELETIONS + UUID.randomUUID();
    store.writeObject(key, String.join("\n", fileKeys).getBytes(UTF_8));
    return new DeletionList(store, key);
  }

  /** Returns the keys of all lists. It must precede the listing of files that it filters. */
  static Set<String> readFileKeys(ObjectStore store) throws IOException {
    Set<String> fileKeys = new HashSet<>();
    for (ObjectStore.Entry entry : store.listObjects(DELETIONS)) {
      try {
        byte[] content = store.readObject(entry.key());
        if (content.length != entry.byteCount() && !entry.key().endsWith(".tmp")) {
          throw new IOException(entry.key() + " has another length than its listing states");
        }
        new String(content, UTF_8).lines().forEach(fileKeys::add);
      } catch (NoSuchFileException _) {
        // Its expiration has ended.
      }
    }
    return fileKeys;
  }

  /** Requires that no deletion of a listed file is pending. A failed one may still take effect. */
  void deleteList() throws IOException {
    store.deleteObject(key);
  }
}
