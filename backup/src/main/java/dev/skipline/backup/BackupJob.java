package dev.skipline.backup;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.util.concurrent.RateLimiter;
import dev.skipline.backup.transfer.FileMover;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.BackupState;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.PartSets;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Copies one version of the catalog, and those of its files that a repository lacks. */
public final class BackupJob {
  private static final DateTimeFormatter NAME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  /** A complete backup, and what it had to copy. */
  public record Result(BackupSummary summary, int copiedFileCount, long copiedBytes) {}

  private record Replica(FileId id, int nodeId) {}

  private final ClusterAccess cluster;
  private final BackupRepository repository;
  private final long nodeBytesPerSecond;
  private final CatalogSnapshot snapshot;
  private final Map<FileId, StoredFile> files;

  private final BackupSummary summary;
  private final Map<FileId, LocalFile> storedFiles = new ConcurrentHashMap<>();
  private final Set<Replica> failedReplicas = ConcurrentHashMap.newKeySet();
  private final Map<Integer, RateLimiter> limitersByNode = new ConcurrentHashMap<>();

  private BackupJob(
      ClusterAccess cluster,
      BackupRepository repository,
      long nodeBytesPerSecond,
      long backupId,
      CatalogState state) {
    this.cluster = cluster;
    this.repository = repository;
    this.nodeBytesPerSecond = nodeBytesPerSecond;
    CatalogState contents = BackupState.extractContents(state);
    List<Part> parts = BackupState.listParts(contents);
    snapshot = CatalogSnapshot.of(contents);
    files = collectFiles(parts.stream());
    Instant now = Instant.now();
    summary =
        new BackupSummary(
            NAME_FORMAT.format(now) + "-" + backupId,
            state.clusterId(),
            state.getIncarnationId(),
            now.toEpochMilli(),
            state.loadVersion(),
            snapshot.tables().size(),
            PartSets.countBaseRows(parts),
            files.size(),
            files.values().stream().mapToLong(StoredFile::byteCount).sum(),
            state.erasures().getCleanLoadVersion(state.loadVersion()));
  }

  /** Backs up a version that includes every commit acknowledged before this call. */
  public static Result createBackup(
      ClusterAccess cluster, BackupRepository repository, long nodeBytesPerSecond)
      throws IOException, InterruptedException {
    repository.initializeFor(cluster::readUpgradedState);
    CatalogClient catalog = cluster.catalog();
    long backupId =
        catalog.beginRenewedWrite(new CatalogCommand.BeginStagedWrite(CatalogState.NO_TABLE_ID));
    try {
      // The hold must precede the read, which then tells the writes that it need not cover.
      catalog.prepareWrite(new CatalogCommand.HoldParts(backupId, Long.MAX_VALUE));
      CatalogState state = cluster.readState();
      catalog.prepareWrite(new CatalogCommand.HoldParts(backupId, state.nextId()));
      return new BackupJob(cluster, repository, nodeBytesPerSecond, backupId, state).writeBackup();
    } finally {
      cluster.closeWrite(backupId);
    }
  }

  private static Map<FileId, StoredFile> collectFiles(Stream<Part> parts) {
    Map<FileId, StoredFile> files = new LinkedHashMap<>();
    parts.forEach(part -> CatalogState.listFiles(part).forEach(file -> files.put(file.id(), file)));
    return files;
  }

  private Result writeBackup() throws IOException, InterruptedException {
    try (PendingBackup pending = new PendingBackup(repository, summary)) {
      findStoredFiles(pending.beginBackup(cluster.listener()));
      List<StoredFile> missing =
          files.values().stream().filter(file -> !storedFiles.containsKey(file.id())).toList();
      long missingBytes = missing.stream().mapToLong(StoredFile::byteCount).sum();
      cluster.listener().setTotalBytes(missingBytes);
      copyFiles(pending);
      pending.publishCatalog(
          snapshot,
          files.keySet().stream().map(id -> requireNonNull(storedFiles.get(id))).toList());
      return new Result(summary, missing.size(), missingBytes);
    }
  }

  /**
   * Finds the files that need no copy. Copies of a cluster's directories use the same file IDs, and
   * some files have the same checksum whatever their content, so the nodes confirm the
   * fingerprints.
   */
  private void findStoredFiles(List<LocalFile> reusableFiles) {
    Map<FileId, List<LocalFile>> objectsByFile =
        reusableFiles.stream()
            .collect(groupingBy(LocalFile::id, HashMap::new, toCollection(ArrayList::new)));
    objectsByFile.keySet().retainAll(files.keySet());
    CatalogState state = cluster.catalog().getCachedState();
    Multimap<StorageNodeInfo, StoredFile> filesByNode = ArrayListMultimap.create();
    objectsByFile.forEach((id, objects) -> {
      StoredFile file = requireNonNull(files.get(id));
      objects.removeIf(object -> !object.matchesRecord(file));
      if (objects.stream().anyMatch(object -> object.fingerprint() != object.checksum())) {
        file.replicas().stream()
            .map(state.nodes()::get)
            .filter(node -> node != null && node.isLive())
            .forEach(node -> filesByNode.put(node, file));
      }
    });
    for (Map<FileId, LocalFile> copies :
        new FileClient(cluster.rpc()).checkFiles(filesByNode, (_, _) -> false).values()) {
      copies.forEach((id, copy) -> requireNonNull(objectsByFile.get(id)).retainAll(List.of(copy)));
    }
    objectsByFile.forEach((id, objects) -> {
      if (objects.size() == 1) {
        storedFiles.put(id, objects.getFirst());
      }
    });
  }

  private void copyFiles(PendingBackup pending) {
    FileMover mover =
        cluster.createMover(
            repository,
            new FileMover.Probe(
                BackupRepository.getSummaryKey(summary.name()), RepositoryLock.PROBE_PREFIX));
    TransferRounds rounds =
        new TransferRounds(
            cluster.retryTimeout(), cluster.listener(), pending::findLocationFailure);
    while (true) {
      rounds.runRound(planRound(), (node, id) -> copyFile(pending, mover, node, id));
      if (storedFiles.size() == files.size()) {
        return;
      }
      rounds.awaitRetry(files.size() - storedFiles.size());
    }
  }

  /** Offers each missing file to its current replicas, first to those that have not failed. */
  private Multimap<StorageNodeInfo, FileId> planRound() {
    CatalogState state = cluster.catalog().getCachedState();
    Map<FileId, StoredFile> currentFiles =
        collectFiles(
            Stream.concat(BackupState.listParts(state).stream(), state.retained().streamParts()));
    Multimap<StorageNodeInfo, FileId> filesByNode = ArrayListMultimap.create();
    for (FileId id : files.keySet()) {
      if (storedFiles.containsKey(id)) {
        continue;
      }
      StoredFile current = currentFiles.get(id);
      if (current == null) {
        throw SqlException.of(
            SqlState.UNDEFINED_FILE,
            "file %s was deleted while this command did not reach the catalog; run it again",
            id);
      }
      List<StorageNodeInfo> nodes =
          current.replicas().stream().map(state::getNode).filter(StorageNodeInfo::isLive).toList();
      if (nodes.stream().allMatch(node -> failedReplicas.contains(new Replica(id, node.id())))) {
        nodes.forEach(node -> failedReplicas.remove(new Replica(id, node.id())));
      }
      nodes.stream()
          .filter(node -> !failedReplicas.contains(new Replica(id, node.id())))
          .forEach(node -> filesByNode.put(node, id));
    }
    return filesByNode;
  }

  private void copyFile(PendingBackup pending, FileMover mover, StorageNodeInfo node, FileId id) {
    StoredFile file = requireNonNull(files.get(id));
    limitersByNode
        .computeIfAbsent(node.id(), _ -> RateLimiter.create((double) nodeBytesPerSecond))
        .acquire(Math.clamp(file.byteCount(), 1, Integer.MAX_VALUE));
    try {
      storedFiles.put(id, mover.uploadFile(node, file, pending::getFileKey));
    } catch (SqlException failure) {
      failedReplicas.add(new Replica(id, node.id()));
      throw failure;
    }
    cluster.listener().addTransferredBytes(file.byteCount());
  }
}
