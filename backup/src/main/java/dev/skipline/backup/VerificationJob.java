package dev.skipline.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import dev.skipline.backup.transfer.FileMover;
import dev.skipline.backup.transfer.FileTransfers;
import dev.skipline.backup.transfer.FileTransfers.ObjectState;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.part.FileId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/** Reads every file of a backup, and compares it with its length and checksums. */
public final class VerificationJob {
  /** The nodes at which each file waits. */
  private static final int CANDIDATE_COUNT = 2;

  private final BackupRepository repository;
  private final BackupSummary summary;
  private final boolean deletesDamaged;
  private final BackupListener listener;
  private final Map<LocalFile, String> fileKeys;
  private final Map<FileId, LocalFile> pendingFiles = new ConcurrentHashMap<>();
  private final Set<String> damagedKeys = new ConcurrentSkipListSet<>();

  private VerificationJob(
      BackupRepository repository,
      BackupSummary summary,
      boolean deletesDamaged,
      BackupListener listener)
      throws IOException {
    fileKeys = repository.listFileKeys(summary.incarnationId());
    this.deletesDamaged = deletesDamaged;
    this.repository = repository;
    this.summary = summary;
    this.listener = listener;
  }

  /**
   * Returns the keys of the files that are missing or damaged.
   *
   * @param cluster any cluster, whose storage nodes then read the files; null to read them here
   * @param deletesDamaged whether to delete files with wrong content. No backup writes their keys
   *     again, so a deletion may be late.
   */
  public static List<String> verifyBackup(
      BackupRepository repository,
      BackupContents contents,
      @Nullable ClusterAccess cluster,
      boolean deletesDamaged,
      BackupListener listener)
      throws IOException {
    VerificationJob job =
        new VerificationJob(repository, contents.summary(), deletesDamaged, listener);
    listener.setTotalBytes(contents.summary().byteCount());
    for (LocalFile file : contents.files()) {
      if (job.fileKeys.containsKey(file)) {
        job.pendingFiles.put(file.id(), file);
      } else {
        job.damagedKeys.add(BackupRepository.getKeyPrefix(job.summary.incarnationId(), file));
      }
    }
    if (cluster != null) {
      job.verifyOnNodes(cluster);
    } else {
      ObjectTasks.runTasks(
          List.copyOf(job.pendingFiles.values()),
          file ->
              job.verifyFile(
                  file, key -> FileTransfers.verifyObject(repository.getStore(), key, file)));
    }
    return List.copyOf(job.damagedKeys);
  }

  private void verifyOnNodes(ClusterAccess cluster) {
    FileMover mover =
        cluster.createMover(
            repository, new FileMover.Probe(BackupRepository.getCatalogKey(summary.name()), null));
    TransferRounds rounds = new TransferRounds(cluster);
    while (true) {
      List<StorageNodeInfo> nodes = new ArrayList<>(cluster.readUpgradedState().nodes().values());
      nodes.removeIf(node -> !node.isLive());
      Collections.shuffle(nodes);
      Multimap<StorageNodeInfo, FileId> filesByNode = ArrayListMultimap.create();
      int fileIndex = 0;
      for (FileId id : pendingFiles.keySet()) {
        for (int offset = 0; offset < Math.min(CANDIDATE_COUNT, nodes.size()); offset++) {
          filesByNode.put(nodes.get((fileIndex + offset) % nodes.size()), id);
        }
        fileIndex++;
      }
      rounds.runRound(
          filesByNode,
          (node, id) -> {
            LocalFile file = requireNonNull(pendingFiles.get(id));
            verifyFile(file, key -> mover.downloadFile(node, key, file, List.of(), true));
          });
      if (pendingFiles.isEmpty()) {
        return;
      }
      rounds.awaitRetry(pendingFiles.size());
    }
  }

  private void verifyFile(LocalFile file, ObjectTasks.Task<String> readObject) {
    try {
      readObject.run(getKey(file));
    } catch (IOException | SqlException cause) {
      SqlException failure = SqlException.from(cause);
      if (failure.getState() != SqlState.DATA_CORRUPTED) {
        throw failure;
      }
      recordDamage(file);
    }
    pendingFiles.remove(file.id());
    listener.addTransferredBytes(file.byteCount());
  }

  private void recordDamage(LocalFile file) {
    try {
      ObjectState state = FileTransfers.confirmDamage(repository.getStore(), getKey(file), file);
      if (state != ObjectState.INTACT) {
        damagedKeys.add(getKey(file));
      }
      if (state == ObjectState.DAMAGED && deletesDamaged) {
        repository.getStore().deleteObject(getKey(file));
      }
    } catch (IOException failure) {
      throw SqlException.from(failure);
    }
  }

  private String getKey(LocalFile file) {
    return requireNonNull(fileKeys.get(file));
  }
}
