package dev.skipline.ingest.coordinator;

import dev.skipline.catalog.Catalog;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.MissingFile;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.Removal;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.ingest.rewrite.RewritePlan;
import dev.skipline.ingest.worker.PartFiles;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Discards the lost files of one table, or prepares the loads that replace them. */
record LossRecovery(Catalog catalog, RpcClient client, long tableId) {
  /**
   * Marks the load {@code loadId} as incomplete if a file with its rows is lost, so that resending
   * it loads it again. Throws if a resend could neither confirm nor replace its rows.
   */
  void prepareResend(String loadId) {
    try (CatalogLease lease = catalog.readState()) {
      CatalogState state = lease.getState();
      LoadRecord load = state.getLoads(tableId).get(loadId);
      if (load == null || load.removed()) {
        return;
      }
      List<MissingFile> missingFiles = findLostFiles(state, List.of(load));
      if (missingFiles.stream()
          .anyMatch(file -> file.holdsBaseRows() && file.part().loadNumbers().size() > 1)) {
        throw SqlException.of(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "load \"%s\" shares a lost file with other loads (see system.missing_files); run ALTER TABLE %s DISCARD LOST FILES, then resend the incomplete loads in system.loads",
            loadId,
            state.getTable(tableId).schema().name());
      }
      if (missingFiles.isEmpty() || load.incomplete()) {
        return;
      }
      if (missingFiles.stream().noneMatch(MissingFile::holdsBaseRows)) {
        // The mark would outlast a resend that fails, although the load has all its rows.
        throw SqlException.of(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "load \"%s\" has lost a file but no row (see system.missing_files); run ALTER TABLE %s DISCARD LOST FILES, which builds that file again",
            loadId,
            state.getTable(tableId).schema().name());
      }
      markIncomplete(Set.of(load.loadNumber()));
    }
  }

  /**
   * Returns the numbers of the loads that have rows in a lost file of one of {@code loads}. Throws
   * if a file is unreachable but not lost.
   */
  Set<Long> findLoadsWithLostRows(CatalogState state, List<LoadRecord> loads) {
    List<MissingFile> missingFiles = findLostFiles(state, loads);
    return Part.collectLoadNumbers(
        missingFiles.stream().filter(MissingFile::holdsBaseRows).map(MissingFile::part).toList());
  }

  /** Returns the lost files of {@code loads}, and throws if another one is unreachable. */
  private List<MissingFile> findLostFiles(CatalogState state, List<LoadRecord> loads) {
    Table table = state.getTable(tableId);
    Set<Long> loadNumbers = loads.stream().map(LoadRecord::loadNumber).collect(Collectors.toSet());
    List<Integer> days =
        loads.stream().flatMap(load -> load.listDays(table).stream()).distinct().toList();
    List<MissingFile> missingFiles =
        findMissingFiles(
            state,
            listParts(table, days).stream()
                .filter(part -> !Collections.disjoint(loadNumbers, part.loadNumbers()))
                .toList());
    checkReachable(missingFiles);
    return missingFiles;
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
        new LoadCommitter(catalog, job, context)
            .discardLostRows(state -> planDiscard(job, state, day));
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

  private RewritePlan planDiscard(WriteJob job, CatalogState state, int day) {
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
        part -> PartFiles.findLoads(job, state, part, part.loadNumbers()));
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
            "file %s has no reachable copy on storage nodes %s; start them with their volumes, or give the file up with `skipline admin drain` for a dead node or a failed drive, and `skipline admin accept-disks` for a new disk",
            missing.file().id(),
            missing.file().replicas());
      }
    }
  }
}
