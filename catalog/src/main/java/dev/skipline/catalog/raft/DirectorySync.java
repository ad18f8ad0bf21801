package dev.skipline.catalog.raft;

import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import dev.skipline.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import org.apache.ratis.server.storage.RaftStorageDirectory;

/**
 * The syncs that Ratis omits. It forces the content of log segments and of the term-and-vote file,
 * but not the directory entries that creating and renaming them change, nor a truncation, a segment
 * that it finds at startup or a received snapshot.
 */
final class DirectorySync {
  private final Path logDirectory;
  private final Path snapshotDirectory;
  private final Path groupDirectory;
  private Set<Path> syncedFiles = Set.of();
  private long syncedTerm = -1;

  DirectorySync(RaftStorageDirectory storage) throws IOException {
    logDirectory = storage.getCurrentDir().toPath();
    snapshotDirectory = storage.getStateMachineDir().toPath();
    groupDirectory = storage.getRoot().toPath();
    DurableFiles.createDirectories(snapshotDirectory);
    DurableFiles.syncPath(groupDirectory);
    DurableFiles.syncPath(groupDirectory.resolve(".."));
  }

  /** Syncs the log directory and its new or renamed files, if it has any or the term has grown. */
  synchronized void syncLog(long term) throws IOException {
    Set<Path> files = Set.copyOf(MoreFiles.listFiles(logDirectory));
    if (term > syncedTerm || !files.equals(syncedFiles)) {
      for (Path file : Sets.difference(files, syncedFiles)) {
        try {
          DurableFiles.syncPath(file);
        } catch (NoSuchFileException _) {
          // Ratis has purged or renamed it since; the next call sees the new name.
        }
      }
      DurableFiles.syncPath(logDirectory);
      syncedFiles = files;
      syncedTerm = Math.max(syncedTerm, term);
    }
  }

  void syncVote() throws IOException {
    DurableFiles.syncPath(logDirectory);
  }

  /** Recreates only the snapshot directory, since the log may have been moved aside. */
  void restoreSnapshotDirectory() throws IOException {
    if (snapshotDirectory.toFile().mkdir()) {
      DurableFiles.syncPath(groupDirectory);
    }
  }

  void syncSnapshots() throws IOException {
    for (Path file : MoreFiles.listFiles(snapshotDirectory)) {
      DurableFiles.syncPath(file);
    }
    DurableFiles.syncPath(snapshotDirectory);
    DurableFiles.syncPath(groupDirectory);
  }
}
