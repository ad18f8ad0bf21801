package dev.skipline.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.skipline.backup.transfer.FileMover;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.placement.Bucket;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.BackupState;
import dev.skipline.catalog.state.BackupState.RelationName;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.PartSets;
import dev.skipline.catalog.state.PendingRestore;
import dev.skipline.catalog.state.RestoreEditor;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Restores a backup as one write: its files get new IDs and replicas, and one commit publishes
 * them. An interruption leaves the write open, and the same restore then adopts its files.
 */
public final class RestoreJob {
  /** What a restore added, and the load version that first has it. */
  public record Result(List<String> tableNames, long rowCount, long byteCount, long loadVersion) {}

  /**
   * The one table to restore.
   *
   * @param newName null to keep its name
   */
  public record TableSelection(RelationName name, @Nullable RelationName newName) {}

  private final ClusterAccess cluster;
  private final BackupRepository repository;
  private final BackupContents contents;
  private final @Nullable TableSelection selection;
  private final CatalogState backup;

  /** By their IDs in the backup. */
  private final Map<FileId, RestoredFile> files = new LinkedHashMap<>();

  /**
   * With a null {@code selection}, it restores all tables, users and settings into a new cluster.
   */
  public RestoreJob(
      ClusterAccess cluster,
      BackupRepository repository,
      BackupContents contents,
      @Nullable TableSelection selection) {
    this.cluster = cluster;
    this.repository = repository;
    this.contents = contents;
    this.selection = selection;
    backup = contents.snapshot().toState();
  }

  /**
   * Closes the writes of all unfinished restores, whose files are then deleted, and counts them.
   */
  public static int cancelRestores(CatalogClient catalog) {
    Set<Long> writeIds;
    try (CatalogLease lease = catalog.readState()) {
      writeIds = PendingRestore.collectRestores(lease.getState()).keySet();
    }
    writeIds.forEach(writeId -> catalog.submitCommand(new CatalogCommand.AbortWrite(writeId)));
    return writeIds.size();
  }

  public Result restoreBackup() throws IOException {
    CatalogState startState = cluster.readUpgradedState();
    CatalogState preview =
        selectContents(startState, CatalogState.NO_TABLE_ID, startState.nextProjectionId());
    RestoreEditor.checkTarget(startState, preview, selection == null);
    PlacementInput.checkAcceptsFiles(startState);
    Map<FileId, LocalFile> originals = Maps.uniqueIndex(contents.files(), LocalFile::id);
    Map<LocalFile, String> keys =
        repository.requireFileKeys(
            contents.summary(),
            BackupState.listParts(preview).stream()
                .flatMap(part -> CatalogState.listFiles(part).stream())
                .map(file -> requireNonNull(originals.get(file.id())))
                .toList());

    if (RestoreEditor.needsIncarnation(startState, backup.nextId())) {
      cluster.catalog().recordImportedId(backup.nextId());
    }
    long writeId = beginWrite(startState, preview);
    try {
      return restoreFiles(writeId, originals, keys, startState);
    } catch (SqlException failure) {
      if (failure.getState() == SqlState.DATA_CORRUPTED) {
        cluster.closeWrite(writeId);
        throw SqlException.of(
            failure.getState(),
            "backup %s is damaged: %s",
            contents.summary().name(),
            failure.getMessage());
      }
      if (cluster.catalog().getCachedState().openWrites().containsKey(writeId)) {
        cluster
            .listener()
            .printNotice(
                "the same command resumes this restore; `backup cancel-restores` deletes its files");
      }
      throw failure;
    }
  }

  /** Returns what is to be published, with the given IDs if it is one table. */
  private CatalogState selectContents(CatalogState target, long tableId, int firstProjectionId) {
    CatalogState adapted =
        BackupState.adaptToTarget(backup, contents.summary().cleanLoadVersion() > 0, target);
    if (selection == null) {
      return adapted;
    }
    String name = selection.name.toStoredName();
    Table table = backup.tables().get(name);
    checkArgument(
        table != null,
        "backup %s has no table \"%s\"; its tables are %s",
        contents.summary().name(),
        name,
        backup.tables().keySet());
    RelationName newName = selection.name.equals(selection.newName) ? null : selection.newName;
    return BackupState.extractTable(adapted, table, newName, tableId, firstProjectionId);
  }

  private long beginWrite(CatalogState state, CatalogState preview) {
    int projectionIdCount =
        selection == null
            ? Math.max(0, backup.nextProjectionId() - state.nextProjectionId())
            : (int) preview.tables().values().stream().flatMap(Table::streamProjections).count();
    String key =
        String.join(
            "\0",
            contents.summary().incarnationId(),
            contents.summary().name(),
            selection == null ? "" : selection.name.toStoredName(),
            selection == null ? "" : preview.tables().firstKey());
    return cluster
        .catalog()
        .beginRenewedWrite(
            new CatalogCommand.BeginRestore(
                key, selection == null, backup.nextId(), projectionIdCount));
  }

  private Result restoreFiles(
      long writeId,
      Map<FileId, LocalFile> originals,
      Map<LocalFile, String> keys,
      CatalogState startState) {
    CatalogState state = cluster.readState();
    int firstProjectionId = getRestore(state, writeId).firstProjectionId();
    CatalogState restored =
        selectContents(state, requireNonNull(state.openWrites().get(writeId)), firstProjectionId);
    List<Part> parts = BackupState.listParts(restored);
    assignFileIds(writeId, parts, originals, keys);
    long byteCount = CatalogState.countBytes(parts);
    cluster.listener().setTotalBytes(byteCount);

    String catalogKey = BackupRepository.getCatalogKey(contents.summary().name());
    TransferRounds rounds = new TransferRounds(cluster);
    ReplicaRestorer replicas =
        new ReplicaRestorer(
            cluster,
            cluster.createMover(repository, new FileMover.Probe(catalogKey, null)),
            rounds,
            files,
            state.position(),
            selection != null);
    if (writeId < startState.nextId()) {
      cluster
          .listener()
          .printNotice(
              String.format(
                  Locale.ROOT,
                  "resuming an interrupted restore that has copied %d of %d bytes",
                  replicas.adoptCopies(state),
                  byteCount));
    }
    long loadVersion = copyAndPublish(writeId, restored, replicas, rounds);
    return new Result(
        List.copyOf(restored.tables().keySet()),
        PartSets.countBaseRows(parts),
        byteCount,
        loadVersion);
  }

  /** A file's index is that in the backup's list, so it is the same in every attempt. */
  private void assignFileIds(
      long writeId,
      List<Part> parts,
      Map<FileId, LocalFile> originals,
      Map<LocalFile, String> keys) {
    Map<FileId, Integer> indexes = new HashMap<>();
    contents.files().forEach(file -> indexes.put(file.id(), indexes.size()));
    for (Part part : parts) {
      List<StoredFile> partFiles = CatalogState.listFiles(part);
      for (int index = 0; index < partFiles.size(); index++) {
        LocalFile original = requireNonNull(originals.get(partFiles.get(index).id()));
        FileId id = new FileId(writeId, requireNonNull(indexes.get(original.id())));
        files.put(
            original.id(),
            new RestoredFile(
                requireNonNull(keys.get(original)),
                new LocalFile(
                    id, original.byteCount(), original.checksum(), original.fingerprint()),
                index < part.segments().size() ? Bucket.ofSegment(part, index) : null));
      }
    }
  }

  private long copyAndPublish(
      long writeId, CatalogState restored, ReplicaRestorer replicas, TransferRounds rounds) {
    while (true) {
      int pendingCount = files.size();
      try {
        CatalogState state = cluster.readState();
        getRestore(state, writeId);
        Map<FileId, List<Integer>> holdersByFile = replicas.confirmHolders(state);
        pendingCount =
            (int)
                holdersByFile.values().stream()
                    .filter(ids -> ids.size() < state.replicaCount())
                    .count();
        if (pendingCount == 0) {
          return publishContents(writeId, restored, holdersByFile, state.position());
        }
        if (replicas.copyFiles(state, writeId, holdersByFile) == pendingCount) {
          continue;
        }
      } catch (SqlException failure) {
        if (failure.getState() != SqlState.CLUSTER_UNAVAILABLE
            && failure.getState() != SqlState.SERIALIZATION_FAILURE) {
          throw failure;
        }
        rounds.recordFailure(failure.getMessage());
      }
      rounds.awaitRetry(pendingCount);
    }
  }

  private static PendingRestore getRestore(CatalogState state, long writeId) {
    PendingRestore restore = PendingRestore.collectRestores(state).get(writeId);
    if (restore == null) {
      throw createClosedError(writeId);
    }
    return restore;
  }

  static SqlException createClosedError(long writeId) {
    return SqlException.of(
        SqlState.QUERY_CANCELED,
        "another command has finished or canceled this restore (write %d)",
        writeId);
  }

  private long publishContents(
      long writeId,
      CatalogState restored,
      Map<FileId, List<Integer>> holdersByFile,
      long confirmedPosition) {
    CatalogState placed =
        BackupState.replaceFiles(
            restored,
            writeId,
            file ->
                requireNonNull(files.get(file.id()))
                    .toStoredFile(requireNonNull(holdersByFile.get(file.id()))));
    byte[] document = CatalogCodec.encodeRecord(CatalogSnapshot.of(placed));
    int pieceCount = Math.ceilDiv(document.length, BackupPolicy.STAGED_PIECE_BYTES);
    for (int index = 0; index < pieceCount; index++) {
      int start = index * BackupPolicy.STAGED_PIECE_BYTES;
      byte[] piece =
          Arrays.copyOfRange(
              document, start, Math.min(document.length, start + BackupPolicy.STAGED_PIECE_BYTES));
      cluster.catalog().prepareWrite(new CatalogCommand.StageRestore(writeId, index, piece));
    }
    return cluster
        .catalog()
        .submitCommand(new CatalogCommand.PublishRestore(writeId, pieceCount, confirmedPosition));
  }
}
