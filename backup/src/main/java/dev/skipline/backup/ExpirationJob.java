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
    try (RepositoryLock lock =
        new RepositoryLock(store, RepositoryLock.EXPIRATION_PREFIX + UUID.randomUUID())) {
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
        checkFilesExist(repository, newestName);
      }
      Set<String> namedKeys = new HashSet<>();
      addFileKeys(repository, kept, namedKeys);
      for (Listing backup : expired) {
        lock.checkValid();
        if (backup.state() == State.COMPLETE) {
          store.deleteObject(BackupRepository.getCatalogKey(backup.name()));
        }
        store.deleteObject(BackupRepository.getSummaryKey(backup.name()));
      }
      lock.deleteLocks(Set.copyOf(selection.names()));

      // A backup that was taken for interrupted may have been completed; see PendingBackup. One
      // that
      // has begun since waits for this job.
      List<Listing> added = new ArrayList<>(repository.listBackups());
      added.removeAll(kept);
      addFileKeys(repository, added, namedKeys);
      List<ObjectStore.Entry> unnamed =
          store.listObjects(BackupRepository.FILES).stream()
              .filter(entry ->
                  !namedKeys.contains(entry.key())
                      && BackupRepository.FILE_KEY.matcher(entry.key()).matches())
              .toList();
      try {
        ObjectTasks.runTasks(
            unnamed,
            entry -> {
              lock.checkValid();
              store.deleteObject(entry.key());
            });
      } finally {
        // A pause between the check and a deletion can outlast the lock, and a whole backup.
        for (Listing backup : repository.listBackups()) {
          if (backup.state() == State.COMPLETE && !kept.contains(backup)) {
            checkFilesExist(repository, backup.name());
          }
        }
      }
      return new Result(
          expired.stream().map(Listing::name).toList(),
          unnamed.size(),
          unnamed.stream().mapToLong(ObjectStore.Entry::byteCount).sum());
    }
  }

  private static void checkFilesExist(BackupRepository repository, String name) throws IOException {
    BackupContents contents = repository.readContents(name);
    repository.checkFilesExist(contents.summary(), contents.files());
  }

  /** An unreadable catalog ends the job, since its files are unknown. */
  private static void addFileKeys(
      BackupRepository repository, List<Listing> backups, Set<String> keys) throws IOException {
    for (Listing backup : backups) {
      if (backup.state() == State.COMPLETE) {
        BackupContents contents = repository.readContents(backup.name());
        String incarnationId = contents.summary().incarnationId();
        contents
            .files()
            .forEach(file -> keys.add(BackupRepository.getFileKey(incarnationId, file)));
      }
    }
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
