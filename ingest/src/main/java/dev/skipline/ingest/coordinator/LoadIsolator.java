package dev.skipline.ingest.coordinator;

import com.google.common.collect.Sets;
import dev.skipline.catalog.Catalog;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.PendingWrite;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.ingest.rewrite.RewritePlan;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares the removal of loads by giving them parts of their own, in commits that change no row.
 * The removal itself then rewrites nothing. Its atomicity and its result do not depend on this.
 *
 * <p>A write first <i>reserves</i> its loads, which stops the compaction of their days. Writes
 * whose loads share a day take turns, and the first one isolates the loads of all.
 */
final class LoadIsolator {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadIsolator.class);
  private static final long MIN_POLL_MILLIS = 10;
  private static final long MAX_POLL_MILLIS = 200;

  /** A merge that began before the reservation can still cost an attempt. */
  private static final int MAX_CONSECUTIVE_CONFLICTS = 10;

  private final Catalog catalog;
  private final RpcClient client;
  private final WriteJob job;
  private final long tableId;

  LoadIsolator(Catalog catalog, RpcClient client, WriteJob job) {
    this.client = client;
    this.catalog = catalog;
    this.job = job;
    tableId = job.getSchema().id();
  }

  void reserveLoads(Collection<Long> loadNumbers, boolean isReady) {
    if (!loadNumbers.isEmpty()) {
      catalog.prepareWrite(
          new CatalogCommand.ReserveLoads(job.getWriteId(), List.copyOf(loadNumbers), isReady));
    }
  }

  /** Returns when it is the write's turn, and little is left for its commit to rewrite. */
  void isolateLoads(RemovalTargets targets, QueryContext context) {
    isolateLoads(targets, Set.of(), context);
  }

  /** The commit also replaces parts of {@code rewrittenLoads}, which stay live. */
  void isolateLoads(RemovalTargets targets, Set<Long> rewrittenLoads, QueryContext context) {
    if (catalog.stagesChanges(tableId)) {
      // A staged commit cannot adapt to a compaction. It takes no turn, which it would keep until
      // COMMIT, so that two transactions could deadlock.
      reserveLoads(Sets.union(Set.copyOf(targets.listLoadNumbers()), rewrittenLoads), false);
      return;
    }
    reserveLoads(targets.listLoadNumbers(), true);
    List<LoadRecord> loads = targets.loads();
    long pollMillis = MIN_POLL_MILLIS;
    int conflictCount = 0;
    boolean hasBegun = false;
    while (!loads.isEmpty() && conflictCount < MAX_CONSECUTIVE_CONFLICTS) {
      try (CatalogLease lease = catalog.readState()) {
        CatalogState state = lease.getState();
        Set<Integer> days = collectDays(state.getTable(tableId), loads);
        if (hasTurn(state, days)) {
          if (!(hasBegun || isWorthwhile(state, loads, days))
              || !commitStep(state, days, context)) {
            return;
          }
          hasBegun = true;
          conflictCount = 0;
          continue;
        }
      } catch (SqlException failure) {
        context.checkCancellation();
        if (failure.getState() != SqlState.SERIALIZATION_FAILURE) {
          // The removal may still succeed, for example if only the removed rows are unreadable.
          LOGGER.info("Cannot isolate loads {}: {}", targets.loadIds(), failure.getMessage());
          return;
        }
        conflictCount++;
      }
      context.awaitResult(
          new CompletableFuture<Empty>()
              .completeOnTimeout(Empty.INSTANCE, pollMillis, TimeUnit.MILLISECONDS));
      pollMillis = Math.min(MAX_POLL_MILLIS, pollMillis + MIN_POLL_MILLIS);
    }
  }

  private boolean hasTurn(CatalogState state, Set<Integer> days) {
    PendingWrite own = state.pendingWrites().get(job.getWriteId());
    Set<Long> earlierLoads = new HashSet<>();
    for (PendingWrite other : state.listPendingWrites(tableId)) {
      if (own != null && other.turnPosition() > 0 && other.turnPosition() < own.turnPosition()) {
        earlierLoads.addAll(other.reservedLoadNumbers());
      }
    }
    return listParts(state.getTable(tableId), days).stream()
        .noneMatch(part -> part.loadNumbers().stream().anyMatch(earlierLoads::contains));
  }

  /** A small removal that concerns no other write is cheaper in one commit. */
  private boolean isWorthwhile(CatalogState state, List<LoadRecord> loads, Set<Integer> days) {
    Table table = state.getTable(tableId);
    Set<Long> otherLoads = state.collectReservedLoads(tableId);
    loads.forEach(load -> otherLoads.remove(load.loadNumber()));
    return !Collections.disjoint(Part.collectLoadNumbers(listParts(table, days)), otherLoads)
        || RewritePlan.planRemoval(table, loads).isFull(state.nodes().size());
  }

  /** Isolates the reserved loads in some of {@code days}. Returns false if none needs that. */
  private boolean commitStep(CatalogState state, Set<Integer> days, QueryContext context) {
    Table table = state.getTable(tableId);
    Set<Long> reservedLoads = state.collectReservedLoads(tableId);
    RewritePlan remainder = new RewritePlan();
    Map<Long, RewritePlan> plansByLoad = new HashMap<>();
    int nodeCount = state.nodes().size();
    for (int day : days) {
      if (!remainder.isFull(nodeCount)
          && plansByLoad.values().stream().noneMatch(plan -> plan.isFull(nodeCount))) {
        remainder.isolateLoads(
            table,
            day,
            reservedLoads,
            load -> plansByLoad.computeIfAbsent(load, _ -> new RewritePlan()));
      }
    }
    if (remainder.isEmpty()) {
      return false;
    }
    try (WriteJob step = new WriteJob(catalog, client, tableId, false)) {
      List<Part> parts = new ArrayList<>(remainder.buildParts(step, state, context));
      plansByLoad.values().forEach(plan -> parts.addAll(plan.buildParts(step, state, context)));
      step.commitWrite(
          Commit.of(step.getWriteId(), table.schema(), remainder.getRemovedParts(), parts)
              .withRowRevisions(state),
          context);
    }
    return true;
  }

  private static Set<Integer> collectDays(Table table, List<LoadRecord> loads) {
    Set<Integer> days = new TreeSet<>();
    loads.forEach(load -> days.addAll(load.listDays(table)));
    return days;
  }

  private static List<Part> listParts(Table table, Set<Integer> days) {
    return days.stream()
        .flatMap(day -> table.getParts(Projection.BASE_ID).getDayParts(day).stream())
        .toList();
  }
}
