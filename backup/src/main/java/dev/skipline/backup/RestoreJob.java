package dev.skipline.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.skipline.backup.transfer.FileMover;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.placement.Bucket;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.BackupEditor;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogSnapshot.TableContents;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.PartSets;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Restores a backup as one write: its files get new IDs and replicas, and one commit publishes
 * them. The files of a restore that does not commit are collected like those of any closed write.
 */
public final class RestoreJob {
  /** What a restore added, and the load version that first has it. */
  public record Result(List<String> tableNames, long rowCount, long byteCount, long loadVersion) {}

  private final ClusterAccess cluster;
  private final BackupRepository repository;
  private final BackupContents contents;
  private final boolean isWholeCatalog;
  private final List<TableContents> tables = new ArrayList<>();
  private final List<CatalogCommand> erasures = new ArrayList<>();

  /** By their IDs in the backup. */
  private final Map<FileId, RestoredFile> files = new LinkedHashMap<>();

  private RestoreJob(
      ClusterAccess cluster,
      BackupRepository repository,
      BackupContents contents,
      boolean isWholeCatalog) {
    this.cluster = cluster;
    this.repository = repository;
    this.contents = contents;
    this.isWholeCatalog = isWholeCatalog;
  }

  /** Restores all tables, users and settings into a new cluster. */
  public static Result restoreCatalog(
      ClusterAccess cluster, BackupRepository repository, BackupContents contents)
      throws IOException {
    BackupEditor.checkEmpty(cluster.readState());
    RestoreJob job = new RestoreJob(cluster, repository, contents, true);
    contents.snapshot().tables().forEach(table -> job.addTable(table.schema().id(), table));
    return job.restoreTables();
  }

  /** Adds one table to any cluster, under {@code newName} unless that is null. */
  public static Result restoreTable(
      ClusterAccess cluster,
      BackupRepository repository,
      BackupContents contents,
      String tableName,
      @Nullable String newName)
      throws IOException {
    TableContents original = TableCopier.findTable(contents, tableName);
    TableContents copy = TableCopier.copyTable(original, newName, cluster);
    BackupEditor.checkNamesAreFree(cluster.readState(), copy.schema());
    RestoreJob job = new RestoreJob(cluster, repository, contents, false);
    job.addTable(original.schema().id(), copy);
    return job.restoreTables();
  }

  private void addTable(long originalId, TableContents table) {
    tables.add(table);
    if (contents.erasingTableIds().contains(originalId)) {
      erasures.add(
          new CatalogCommand.ChangeSchema(new SchemaChange.BeginErasure(table.schema().id())));
    }
  }

  private Result restoreTables() throws IOException {
    CatalogState startState = cluster.readState();
    PlacementInput.of(startState).checkWritable(Set.of());
    // Rows carry the IDs of their loads, which no later load may get.
    cluster.catalog().submitCommand(new CatalogCommand.SkipIds(contents.snapshot().nextId()));
    long writeId =
        cluster.catalog().openWrite(new CatalogCommand.BeginStagedWrite(cluster.reserveId(false)));
    try {
      collectFiles(writeId);
      long byteCount = files.values().stream().mapToLong(file -> file.file().byteCount()).sum();
      cluster.listener().setTotalBytes(byteCount);
      long loadVersion = copyAndPublish(writeId, startState.position());
      return new Result(
          tables.stream().map(table -> table.schema().name()).toList(),
          tables.stream().mapToLong(table -> PartSets.countBaseRows(table.parts())).sum(),
          byteCount,
          loadVersion);
    } finally {
      cluster.closeWrite(writeId);
    }
  }

  private void collectFiles(long writeId) throws IOException {
    String incarnationId = contents.summary().incarnationId();
    Map<FileId, LocalFile> originals = Maps.uniqueIndex(contents.files(), LocalFile::id);
    for (TableContents table : tables) {
      for (Part part : table.parts()) {
        List<StoredFile> partFiles = CatalogState.listFiles(part);
        for (int index = 0; index < partFiles.size(); index++) {
          LocalFile original = requireNonNull(originals.get(partFiles.get(index).id()));
          LocalFile file =
              new LocalFile(
                  new FileId(writeId, files.size()),
                  original.byteCount(),
                  original.checksum(),
                  original.fingerprint());
          Bucket bucket = index < part.segments().size() ? Bucket.ofSegment(part, index) : null;
          files.putIfAbsent(
              original.id(),
              new RestoredFile(BackupRepository.getFileKey(incarnationId, original), file, bucket));
        }
      }
    }
    List<LocalFile> missing =
        repository.listMissingFiles(
            incarnationId,
            contents.files().stream().filter(file -> files.containsKey(file.id())).toList());
    if (!missing.isEmpty()) {
      throw SqlException.of(
          SqlState.DATA_CORRUPTED,
          "the backup is damaged: %d files are missing or truncated, such as %s",
          missing.size(),
          BackupRepository.getFileKey(incarnationId, missing.getFirst()));
    }
  }

  private long copyAndPublish(long writeId, long startPosition) {
    String catalogKey = BackupRepository.getCatalogKey(contents.summary().name());
    TransferRounds rounds = new TransferRounds(cluster);
    ReplicaRestorer replicas =
        new ReplicaRestorer(
            cluster,
            cluster.createMover(repository, new FileMover.Probe(catalogKey, null)),
            rounds,
            files,
            startPosition);
    while (true) {
      int pendingCount = files.size();
      try {
        CatalogState state = cluster.readState();
        if (!state.openWrites().containsKey(writeId)) {
          throw SqlException.of(
              SqlState.QUERY_CANCELED,
              "write %d expired while this command did not reach the catalog; run it again",
              writeId);
        }
        Map<FileId, List<Integer>> holdersByFile = replicas.confirmHolders(state);
        pendingCount =
            (int)
                holdersByFile.values().stream()
                    .filter(ids -> ids.size() < state.replicaCount())
                    .count();
        if (pendingCount == 0) {
          return publishTables(writeId, holdersByFile, state.position());
        }
        if (replicas.copyFiles(state, holdersByFile) == pendingCount) {
          continue;
        }
      } catch (SqlException failure) {
        if (!isTransient(failure)) {
          throw failure;
        }
        rounds.recordFailure(failure.getMessage());
      }
      rounds.awaitRetry(pendingCount);
    }
  }

  private static boolean isTransient(SqlException failure) {
    return failure.getState() == SqlState.CLUSTER_UNAVAILABLE
        || failure.getState() == SqlState.SERIALIZATION_FAILURE;
  }

  private long publishTables(
      long writeId, Map<FileId, List<Integer>> holdersByFile, long confirmedPosition) {
    List<TableContents> placed = new ArrayList<>();
    for (TableContents table : tables) {
      List<Part> parts =
          table.parts().stream()
              .map(part ->
                  part.mapFiles(file ->
                      new StoredFile(
                          requireNonNull(files.get(file.id())).file().id(),
                          file.byteCount(),
                          file.checksum(),
                          requireNonNull(holdersByFile.get(file.id())))))
              .toList();
      placed.add(
          new TableContents(table.schema(), parts, table.loads(), table.learnedProjections()));
    }
    byte[] document = CatalogCodec.encodeRecord(contents.snapshot().toBackup(placed));
    int pieceCount = Math.ceilDiv(document.length, BackupPolicy.STAGED_PIECE_BYTES);
    for (int index = 0; index < pieceCount; index++) {
      int start = index * BackupPolicy.STAGED_PIECE_BYTES;
      byte[] piece =
          Arrays.copyOfRange(
              document, start, Math.min(document.length, start + BackupPolicy.STAGED_PIECE_BYTES));
      cluster
          .catalog()
          .prepareWrite(
              new CatalogCommand.StageParts(
                  writeId, index, List.of(), List.of(), List.of(), piece));
    }
    List<CatalogCommand> steps = new ArrayList<>(erasures);
    steps.addFirst(
        new CatalogCommand.PublishBackup(writeId, pieceCount, isWholeCatalog, confirmedPosition));
    return cluster.catalog().submitCommand(new CatalogCommand.CommitTransaction(steps));
  }
}
