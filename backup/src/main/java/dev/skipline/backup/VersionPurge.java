package dev.skipline.backup;

import dev.skipline.backup.store.ObjectStore;
import dev.skipline.backup.store.ObjectStore.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Deletes what a versioned bucket keeps of deleted objects. It changes no visible object. */
final class VersionPurge {
  private VersionPurge() {}

  /**
   * Keeps the versions of foreign objects, and those of the files in {@code namedPrefixes}, from
   * which an operator can recover a backup.
   *
   * @param lockKey the key of a lock that was just deleted from {@code store}
   */
  static void purgeVersions(ObjectStore store, String lockKey, Set<String> namedPrefixes)
      throws IOException {
    try {
      List<Version> versions = new ArrayList<>(listVersions(store));
      if (store.keepsVersions()
          && versions.stream().noneMatch(version -> version.key().equals(lockKey))) {
        throw new IOException("the listing of versions omits " + lockKey);
      }
      versions.removeIf(version ->
          !BackupRepository.isUnnamedFileKey(version.key(), namedPrefixes)
              && !BackupRepository.isMetadataKey(version.key()));
      // Without its delete marker, an object's last version would be visible again.
      deleteVersions(store, versions.stream().filter(version -> !version.isMarker()).toList());
      deleteVersions(store, versions.stream().filter(Version::isMarker).toList());
    } catch (IOException failure) {
      throw new IOException(
          "the bucket is versioned and still holds the rows of expired backups; run `backup expire`"
              + " again when it may list and delete object versions: "
              + failure.getMessage(),
          failure);
    }
  }

  /**
   * With suspended versioning, a server may keep versions without saying so. One that never had
   * versions may refuse to list them.
   */
  private static List<Version> listVersions(ObjectStore store) throws IOException {
    try {
      return store.listDeletedVersions("");
    } catch (IOException failure) {
      if (store.keepsVersions()) {
        throw failure;
      }
      return List.of();
    }
  }

  private static void deleteVersions(ObjectStore store, List<Version> versions) throws IOException {
    if (versions.isEmpty()) {
      return;
    }
    ObjectTasks.runTasks(versions, store::deleteVersion);
    if (!Collections.disjoint(Set.copyOf(versions), store.listDeletedVersions(""))) {
      throw new IOException("a version is listed after its deletion");
    }
  }
}
