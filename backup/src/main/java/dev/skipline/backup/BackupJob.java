package dev.skipline.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.util.concurrent.RateLimiter;
import dev.skipline.backup.store.ObjectStore;
import dev.skipline.backup.transfer.FileMover;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.BackupHold;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogSnapshot.TableContents;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Erasure;
import dev.skipline.catalog.state.PartSets;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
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
  private final ObjectStore store;
  private final long nodeBytesPerSecond;
  private final CatalogSnapshot snapshot;
  private final Map<FileId, StoredFile> files;
  private final List<Long> erasingTableIds;
  private final BackupSummary summary;
  private final Map<FileId, LocalFile> storedFiles = new ConcurrentHashMap<>();
  private final Set<Replica> failedReplicas = ConcurrentHashMap.newKeySet();
  private final Map<Integer, RateLimiter> limitersByNode = new ConcurrentHashMap<>();

  private BackupJob(
      ClusterAccess cluster, BackupRepository repository, long nodeBytesPerSecond, long backupId) {
    this.cluster = cluster;
    this.repository = repository;
    this.nodeBytesPerSecond = nodeBytesPerSecond;
    store = repository.getStore();
    CatalogState state = cluster.readState();
    CatalogSnapshot whole = CatalogSnapshot.of(state);
    snapshot = whole.toBackup(whole.tables().stream().map(BackupJob::omitLearnedParts).toList());
    files = collectFiles(snapshot.tables().stream().flatMap(table -> table.parts().stream()));
    List<Erasure> erasures = state.retained().erasures();
    erasingTableIds =
        erasures.stream()
            .filter(erasure -> erasure.clearingPosition() == 0)
            .map(Erasure::tableId)
            .distinct()
            .toList();
    Instant now = Instant.now();
    summary =
        new BackupSummary(
            NAME_FORMAT.format(now) + "-" + backupId,
            state.getIncarnationId(),
            now.toEpochMilli(),
            state.loadVersion(),
            snapshot.tables().size(),
            snapshot.tables().stream()
                .mapToLong(table -> PartSets.countBaseRows(table.parts()))
                .sum(),
            files.size(),
            files.values().stream().mapToLong(StoredFile::byteCount).sum(),
            erasures.stream().mapToLong(Erasure::timeMillis).max().orElse(0),
            !erasingTableIds.isEmpty());
  }

  /** Backs up a version that includes every commit acknowledged before this call. */
  public static Result createBackup(
      ClusterAccess cluster, BackupRepository repository, long nodeBytesPerSecond)
      throws IOException, InterruptedException {
    var _ = cluster.readState(); // The first read is slow, and must not widen the race below.
    while (true) {
      long backupId =
          cluster.catalog().openWrite(new CatalogCommand.BeginStagedWrite(BackupHold.TABLE_ID));
      try {
        BackupJob job = new BackupJob(cluster, repository, nodeBytesPerSecond, backupId);
        // The hold omits a write that both began and committed between it and the job's read.
        if (job.files.keySet().stream().allMatch(id -> id.writeId() < backupId)) {
          return job.writeBackup();
        }
      } finally {
        cluster.closeWrite(backupId);
      }
    }
  }

  /** Learned projections keep their definitions, and a restored cluster builds them again. */
  private static TableContents omitLearnedParts(TableContents table) {
    Set<Integer> declaredIds = table.schema().collectProjectionIds();
    return new TableContents(
        table.schema(),
        table.parts().stream().filter(part -> declaredIds.contains(part.projectionId())).toList(),
        table.loads(),
        table.learnedProjections());
  }

  private static Map<FileId, StoredFile> collectFiles(Stream<Part> parts) {
    Map<FileId, StoredFile> files = new LinkedHashMap<>();
    parts.forEach(part -> CatalogState.listFiles(part).forEach(file -> files.put(file.id(), file)));
    return files;
  }

  private Result writeBackup() throws IOException, InterruptedException {
    try (RepositoryLock lock = new RepositoryLock(store, summary.name())) {
      awaitExpirations(lock);
      store.writeObject(
          BackupRepository.getSummaryKey(summary.name()), CatalogCodec.encodeRecord(summary));
      findStoredFiles();
      List<StoredFile> missing =
          files.values().stream().filter(file -> !storedFiles.containsKey(file.id())).toList();
      long missingBytes = missing.stream().mapToLong(StoredFile::byteCount).sum();
      cluster.listener().setTotalBytes(missingBytes);
      copyFiles();
      publishCatalog();
      return new Result(summary, missing.size(), missingBytes);
    }
  }

  private void awaitExpirations(RepositoryLock lock) throws IOException, InterruptedException {
    for (int attempt = 0;
        lock.listHolders().stream()
            .anyMatch(name -> name.startsWith(RepositoryLock.EXPIRATION_PREFIX));
        attempt++) {
      if (attempt == 0) {
        cluster.listener().printNotice("waiting for a running `backup expire`");
      }
      Thread.sleep(BackupPolicy.RETRY_INTERVAL);
    }
  }

  private void findStoredFiles() throws IOException {
    repository
        .listFiles(summary.incarnationId())
        .forEach((id, copies) -> {
          StoredFile file = files.get(id);
          if (file != null && copies.size() == 1 && copies.getFirst().matchesRecord(file)) {
            storedFiles.put(id, copies.getFirst());
          }
        });
  }

  private void copyFiles() {
    FileMover mover =
        cluster.createMover(
            repository,
            new FileMover.Probe(
                BackupRepository.getSummaryKey(summary.name()), RepositoryLock.PROBE_PREFIX));
    TransferRounds rounds = new TransferRounds(cluster);
    while (true) {
      rounds.runRound(planRound(), (node, id) -> copyFile(mover, node, id));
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
            Stream.concat(
                state.tables().values().stream()
                    .flatMap(table -> table.partsByProjection().values().stream())
                    .flatMap(PartSet::streamParts),
                state.retained().partsByTable().keySet().stream()
                    .flatMap(tableId -> state.retained().listParts(tableId).stream())));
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

  private void copyFile(FileMover mover, StorageNodeInfo node, FileId id) {
    StoredFile file = requireNonNull(files.get(id));
    limitersByNode
        .computeIfAbsent(node.id(), _ -> RateLimiter.create((double) nodeBytesPerSecond))
        .acquire(Math.clamp(file.byteCount(), 1, Integer.MAX_VALUE));
    try {
      storedFiles.put(
          id,
          mover.uploadFile(
              node, file, copy -> BackupRepository.getFileKey(summary.incarnationId(), copy)));
    } catch (SqlException failure) {
      failedReplicas.add(new Replica(id, node.id()));
      throw failure;
    }
    cluster.listener().addTransferredBytes(file.byteCount());
  }

  /**
   * An expiration deletes the summary of an incomplete backup before it looks for catalogs. So it
   * either keeps the files of this catalog, or this method misses the summary.
   */
  private void publishCatalog() throws IOException {
    List<LocalFile> identities =
        files.keySet().stream().map(id -> requireNonNull(storedFiles.get(id))).toList();
    int missingCount = repository.listMissingFiles(summary.incarnationId(), identities).size();
    if (missingCount > 0) {
      throw new IOException(
          missingCount + " files were deleted from the location during the backup; run it again");
    }
    String catalogKey = BackupRepository.getCatalogKey(summary.name());
    store.writeObject(
        catalogKey,
        CatalogCodec.encodeRecord(
            new BackupContents(summary, snapshot, identities, erasingTableIds)));
    try {
      store.readObject(BackupRepository.getSummaryKey(summary.name()));
    } catch (NoSuchFileException _) {
      store.deleteObject(catalogKey);
      throw new IOException("backup " + summary.name() + " was expired while it ran");
    }
  }
}
