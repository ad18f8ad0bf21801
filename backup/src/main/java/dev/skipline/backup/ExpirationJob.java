package dev.skipline.backup;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.backup.BackupRepository.Listing;
import dev.skipline.backup.BackupRepository.State;
import dev.skipline.backup.store.ObjectStore;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Deletes backups, and then every file that no remaining backup names. */
public final class ExpirationJob {
  /**
   * The complete backups to delete. Interrupted ones always go, and the newest complete one only by
   * its name.
   *
   * @param keptCount if not null, all but this many of the newest go
   * @param beforeTime if not null, those that began before it go; with {@code keptCount}, a backup
   *     must meet both
   */
  public record Selection(
      List<String> names, @Nullable Integer keptCount, @Nullable Instant beforeTime) {}

  /** What an expiration deleted. */
  public record Result(List<String> names, int fileCount, long byteCount) {}

  private ExpirationJob() {}

  public static Result expireBackups(BackupRepository repository, Selection selection)
      throws IOException {
    repository.checkInitialized();
    ObjectStore store = repository.getStore();
    Set<String> namedPrefixes;
    Result result;
    RepositoryLock lock = acquireLock(store);
    try (lock) {
      // Checked before the listing, in which another expiration could still delete backups.
      boolean isOnlyExpiration = !lock.isExpirationRunning();
      List<Listing> backups = repository.listBackups(lock.readTime());
      List<Listing> expired = selectBackups(backups, selection);
      checkArgument(
          isOnlyExpiration, "another `backup expire` is running, or has died within 2 minutes");
      List<Listing> kept = backups.stream().filter(backup -> !expired.contains(backup)).toList();
      if (expired.stream()
          .anyMatch(backup ->
              backup.state() == State.COMPLETE && !selection.names.contains(backup.name()))) {
        // A damaged backup must not displace the last intact one.
        String newestName = kept.getLast().name();
        // Its command may be about to delete its catalog; see PendingBackup.
        checkArgument(
            repository.hasSummary(newestName),
            "backup %s was expired while it ran; create another, or expire it by name",
            newestName);
        BackupContents newest = repository.readContents(newestName);
        repository.requireFileKeys(newest.summary(), newest.files());
      }
      if (backups.isEmpty() && !listUnnamedFiles(store, Set.of()).isEmpty()) {
        throw new IOException(
            "the location has files, but its listing shows no backup; if that is right, create a backup before `backup expire`");
      }
      namedPrefixes = collectKeyPrefixes(repository, kept);
      for (Listing backup : expired) {
        lock.checkValid();
        if (backup.state() == State.COMPLETE) {
          String catalogKey = BackupRepository.getCatalogKey(backup.name());
          store.deleteObject(catalogKey);
          checkDeleted(catalogKey, store.hasObject(catalogKey));
        }
        store.deleteObject(BackupRepository.getSummaryKey(backup.name()));
      }
      lock.deleteLocks(Set.copyOf(selection.names()));

      List<ObjectStore.Entry> deleted = deleteUnnamedFiles(repository, kept, namedPrefixes);
      result =
          new Result(
              expired.stream().map(Listing::name).toList(),
              deleted.size(),
              deleted.stream().mapToLong(ObjectStore.Entry::byteCount).sum());
    }
    SpaceReserve.createReserve(store);
    VersionPurge.purgeVersions(store, lock.getKey(), namedPrefixes);
    return result;
  }

  private static RepositoryLock acquireLock(ObjectStore store) throws IOException {
    String name = RepositoryLock.EXPIRATION_PREFIX + UUID.randomUUID();
    try {
      return new RepositoryLock(store, name);
    } catch (IOException failure) {
      SpaceReserve.releaseReserve(store, failure);
      return new RepositoryLock(store, name);
    }
  }

  private static void checkDeleted(String key, boolean exists) throws IOException {
    if (exists) {
      throw new IOException("the location still has " + key + " after its deletion");
    }
  }

  private static List<ObjectStore.Entry> listUnnamedFiles(
      ObjectStore store, Set<String> namedPrefixes) throws IOException {
    return store.listObjects(BackupRepository.FILES).stream()
        .filter(entry -> BackupRepository.isUnnamedFileKey(entry.key(), namedPrefixes))
        .toList();
  }

  /**
   * Deletes and returns the files that no backup names. A pause at any point is safe.
   *
   * @param namedPrefixes the key prefixes of the files of {@code kept}
   */
  private static List<ObjectStore.Entry> deleteUnnamedFiles(
      BackupRepository repository, List<Listing> kept, Set<String> namedPrefixes)
      throws IOException {
    ObjectStore store = repository.getStore();
    List<ObjectStore.Entry> deleted = new ArrayList<>();
    List<ObjectStore.Entry> pending = listUnnamedFiles(store, namedPrefixes);
    while (!pending.isEmpty()) {
      List<ObjectStore.Entry> batch = pending;
      DeletionList list;
      try {
        list = writeList(store, batch);
      } catch (IOException failure) {
        // In a full location, the first files make room for the list of the others.
        SpaceReserve.releaseReserve(store, failure);
        batch = pending.subList(0, Math.min(pending.size(), SpaceReserve.MAX_KEY_COUNT));
        list = writeList(store, batch);
      }
      deleted.addAll(deleteListedFiles(repository, kept, namedPrefixes, batch, list));
      pending = pending.subList(batch.size(), pending.size());
    }
    return deleted;
  }

  private static DeletionList writeList(ObjectStore store, List<ObjectStore.Entry> files)
      throws IOException {
    return DeletionList.writeList(store, files.stream().map(ObjectStore.Entry::key).toList());
  }

  /** Deletes and returns those of the {@code files} in {@code list} that no later backup names. */
  private static List<ObjectStore.Entry> deleteListedFiles(
      BackupRepository repository,
      List<Listing> kept,
      Set<String> namedPrefixes,
      List<ObjectStore.Entry> files,
      DeletionList list)
      throws IOException {
    ObjectStore store = repository.getStore();
    List<ObjectStore.Entry> unnamed = new ArrayList<>(files);
    try {
      Set<String> addedPrefixes = collectAddedKeyPrefixes(repository, kept);
      unnamed.removeIf(entry -> addedPrefixes.contains(BackupRepository.getKeyPrefix(entry.key())));
    } catch (IOException | RuntimeException failure) {
      list.deleteList();
      throw failure;
    }
    ObjectTasks.runTasks(unnamed, entry -> store.deleteObject(entry.key()));
    Set<ObjectStore.Entry> remaining = Set.copyOf(listUnnamedFiles(store, namedPrefixes));
    for (ObjectStore.Entry entry : unnamed) {
      checkDeleted(entry.key(), remaining.contains(entry));
    }
    list.deleteList();
    return unnamed;
  }

  /** Covers the backups besides {@code kept} that may have missed this job's deletion list. */
  private static Set<String> collectAddedKeyPrefixes(
      BackupRepository repository, List<Listing> kept) throws IOException {
    for (Listing backup : repository.listBackups()) {
      // Even one without a valid lock may only be paused.
      checkArgument(
          backup.state() == State.COMPLETE,
          "backup %s began meanwhile, so no file was deleted; run `backup expire` again after it",
          backup.name());
    }
    // A listing is not atomic. It can miss both the catalog of a backup that was completed during
    // it and the summary, if an expiration took that backup for interrupted; see PendingBackup.
    List<Listing> added = new ArrayList<>(repository.listBackups());
    added.removeAll(kept);
    return collectKeyPrefixes(repository, added);
  }

  /** An unreadable catalog ends the job, since its files are unknown. */
  private static Set<String> collectKeyPrefixes(BackupRepository repository, List<Listing> backups)
      throws IOException {
    Set<String> prefixes = new HashSet<>();
    for (Listing backup : backups) {
      if (backup.state() == State.COMPLETE) {
        BackupContents contents = repository.readContents(backup.name());
        String incarnationId = contents.summary().incarnationId();
        contents
            .files()
            .forEach(file -> prefixes.add(BackupRepository.getKeyPrefix(incarnationId, file)));
      }
    }
    return prefixes;
  }

  private static List<Listing> selectBackups(List<Listing> backups, Selection selection) {
    for (String name : selection.names) {
      checkArgument(
          backups.stream().anyMatch(backup -> backup.name().equals(name)),
          "the location has no backup %s",
          name);
    }
    List<Listing> unnamed =
        backups.stream().filter(backup -> !selection.names.contains(backup.name())).toList();
    unnamed.forEach(ExpirationJob::checkNotRunning);
    List<Listing> newestFirst =
        unnamed.reversed().stream().filter(backup -> backup.state() == State.COMPLETE).toList();
    return backups.stream()
        .filter(backup -> {
          int rank = newestFirst.indexOf(backup);
          return rank < 0 || (rank > 0 && isExpired(backup, rank, selection));
        })
        .toList();
  }

  private static boolean isExpired(Listing backup, int rank, Selection selection) {
    BackupSummary summary = backup.summary();
    return (selection.keptCount != null || selection.beforeTime != null)
        && (selection.keptCount == null || rank >= selection.keptCount)
        && (selection.beforeTime == null
            || (summary != null && summary.timeMillis() < selection.beforeTime.toEpochMilli()));
  }

  private static void checkNotRunning(Listing backup) {
    checkArgument(
        backup.state() != State.RUNNING,
        "backup %s is running; wait for it, or name it to abandon it",
        backup.name());
  }
}
