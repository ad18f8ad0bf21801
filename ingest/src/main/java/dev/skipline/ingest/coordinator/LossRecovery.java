package dev.skipline.ingest.coordinator;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.MissingFile;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.Removal;
import dev.skipline.catalog.state.UniqueFile;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.ingest.rewrite.Retention;
import dev.skipline.ingest.rewrite.RewritePlan;
import dev.skipline.ingest.worker.PartFiles;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Discards the lost files of one table, or prepares the loads that replace them. */
record LossRecovery(CatalogClient catalog, RpcClient client, long tableId) {
  /**
   * Marks the load {@code loadId} as incomplete if one of its files is lost, so that resending it
   * loads it again. Throws if a resend could neither confirm nor replace its rows.
   */
  void prepareResend(String loadId) {
    try (CatalogLease lease = catalog.readState()) {
      CatalogState state = lease.getState();
      LoadRecord load = state.getLoads(tableId).get(loadId);
      if (load == null || load.removed()) {
        return;
      }
      Table table = state.getTable(tableId);
      List<MissingFile> missingFiles =
          findMissingFiles(
              state,
              listParts(table, load.listDays(table)).stream()
                  .filter(part -> part.loadNumbers().contains(load.loadNumber()))
                  .toList());
      checkReachable(missingFiles);
      if (missingFiles.stream()
          .anyMatch(file -> file.holdsBaseRows() && file.part().loadNumbers().size() > 1)) {
        throw SqlException.of(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "load \"%s\" shares a lost file with other loads (see system.missing_files); run ALTER TABLE %s DISCARD LOST FILES, then resend the incomplete loads in system.loads",
            loadId,
            table.schema().name());
      }
      if (!missingFiles.isEmpty() && !load.incomplete()) {
        markIncomplete(Set.of(load.loadNumber()));
      }
    }
  }

  /**
   * Like {@link UniqueFile#checkNotLoaded}, but a load that retention shortened is no duplicate.
   */
  void checkNotLoaded(CatalogState state, UniqueFile file, Commit.NewLoad load) {
    try {
      file.checkNotLoaded(load, state.getLoads(tableId));
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.DUPLICATE_FILE) {
        throw failure;
      }
      List<LoadRecord> holders =
          state.getLoads(tableId).values().stream()
              .filter(other -> !other.removed() && !other.incomplete() && file.matchesLoad(other))
              .toList();
      if (holders.stream()
          .allMatch(other -> Retention.lacksKeptRows(state.getTable(tableId), other))) {
        throw new SqlException(
            SqlState.UNIQUE_VIOLATION,
            "load \"%s\" has the content of load \"%s\", from which retention removed rows; load the file under that ID"
                .formatted(load.loadId(), holders.getFirst().loadId()),
            failure);
      }
      throw failure;
    }
  }

  /** Throws if {@code removal} lacks rows, so that it must not take the place of intact loads. */
  void checkRetainedRows(CatalogState state, Removal removal) {
    List<MissingFile> missingFiles = findMissingFiles(state, state.retained().listParts(removal));
    checkReachable(missingFiles);
    if (missingFiles.stream().anyMatch(MissingFile::holdsBaseRows)) {
      throw SqlException.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "removal %d has a lost file (see system.missing_files); to restore it anyway, drop the loads in its replaced_by first",
          removal.id());
    }
  }

  /** Rewrites each day with a lost file in a commit of its own. */
  void discardLostFiles(QueryContext context) {
    List<MissingFile> missingFiles;
    try (CatalogLease lease = catalog.readState()) {
      CatalogState state = lease.getState();
      missingFiles =
          findMissingFiles(
              state,
              state.getTable(tableId).streamDeclaredParts().flatMap(PartSet::streamParts).toList());
    }
    checkReachable(missingFiles);
    boolean hasCommitted = false;
    for (int day : missingFiles.stream().map(file -> file.part().day()).distinct().toList()) {
      try (WriteJob job = new WriteJob(catalog, client, tableId, false)) {
        new LoadCommitter(catalog, job, context).discardLostRows(state -> planDiscard(state, day));
        hasCommitted = true;
      } catch (SqlException failure) {
        throw hasCommitted
            ? new SqlException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                "the lost files of some days were discarded; repeat the statement: "
                    + failure.getMessage(),
                failure)
            : failure;
      }
    }
  }

  private RewritePlan planDiscard(CatalogState state, int day) {
    Table table = state.getTable(tableId);
    List<MissingFile> lostFiles = findMissingFiles(state, listParts(table, List.of(day)));
    checkReachable(lostFiles);
    Set<Long> incompleteLoads =
        lostFiles.stream()
            .filter(MissingFile::holdsBaseRows)
            .flatMap(file -> file.part().loadNumbers().stream())
            .collect(Collectors.toSet());
    if (!incompleteLoads.isEmpty()) {
      markIncomplete(incompleteLoads);
    }
    return RewritePlan.planDiscard(
        table,
        day,
        lostFiles.stream().map(lost -> lost.file().id()).collect(Collectors.toSet()),
        part -> PartFiles.findLoads(client, state, part, part.loadNumbers()));
  }

  private List<MissingFile> findMissingFiles(CatalogState state, List<Part> parts) {
    return MissingFile.findMissingFiles(new FileClient(client), state, parts);
  }

  private void markIncomplete(Set<Long> loadNumbers) {
    catalog.submitCommand(new CatalogCommand.MarkIncomplete(tableId, loadNumbers));
  }

  private static List<Part> listParts(Table table, Collection<Integer> days) {
    return table
        .streamDeclaredParts()
        .flatMap(parts ->
            days.stream()
                .flatMap(day -> parts.getPartsByDay().getOrDefault(day, List.of()).stream()))
        .toList();
  }

  private static void checkReachable(List<MissingFile> missingFiles) {
    for (MissingFile missing : missingFiles) {
      if (!missing.isLost()) {
        throw SqlException.of(
            SqlState.CLUSTER_UNAVAILABLE,
            "file %s has no reachable copy on storage nodes %s; start them with their volumes, or give the file up with `skipline admin drain` for a dead node and `skipline admin accept-disks` for a new disk",
            missing.file().id(),
            missing.file().replicas());
      }
    }
  }
}
