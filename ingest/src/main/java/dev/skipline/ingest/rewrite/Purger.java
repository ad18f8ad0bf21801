package dev.skipline.ingest.rewrite;

import dev.skipline.core.error.SqlException;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.Erasure;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites the parts that store deleted rows, one day per commit. It takes those that an {@link
 * Erasure} waits for, and those that have lost many rows. It keeps no durable state, since the
 * remaining deletion vectors say what is left to do. One thread calls it.
 */
final class Purger {
  private static final Logger LOGGER = LoggerFactory.getLogger(Purger.class);

  /** Without an erasure, a part is rewritten once it has this many deleted rows and this share. */
  private static final long MIN_DELETED_ROWS = 10_000;

  private static final double MIN_DELETED_SHARE = 0.1;

  private final CatalogClient catalog;
  private final RpcClient client;
  private final QueryContext context;

  /** By table ID, the days that have failed since every other day was last tried. */
  private final SetMultimap<Long, Integer> failedDays = HashMultimap.create();

  Purger(CatalogClient catalog, RpcClient client, QueryContext context) {
    this.catalog = catalog;
    this.client = client;
    this.context = context;
  }

  /** Rewrites the next day of each table, and returns whether there was any. */
  boolean purgeNextDays() {
    boolean hasPurged = false;
    for (Table table : catalog.getCachedState().tables().values()) {
      try {
        hasPurged |= purgeNextDay(table.schema().id());
      } catch (SqlException failure) {
        LOGGER.warn("A purge of table {} failed and will be retried: {}", table.schema().name(), failure.toString());
      }
    }
    return hasPurged;
  }

  private boolean purgeNextDay(long tableId) {
    if (selectParts(catalog.getCachedState(), tableId).isEmpty()) {
      failedDays.removeAll(tableId);
      return false;
    }
    try (CatalogLease lease = catalog.readState()) {
      List<Part> parts = selectParts(lease.getState(), tableId);
      if (!parts.isEmpty()) {
        int day = parts.getFirst().day();
        failedDays.put(tableId, day);
        rewriteParts(lease.getState(), lease.getState().getTable(tableId), parts);
        failedDays.remove(tableId, day);
      }
      return !parts.isEmpty();
    }
  }

  /** The day of the oldest deletion is first, so that later erasures cannot starve earlier ones. */
  private List<Part> selectParts(CatalogState state, long tableId) {
    Table table = state.findTable(tableId);
    if (table == null) {
      return List.of();
    }
    Set<Long> reservedLoads = state.collectReservedLoads();
    Predicate<Part> isAvailable =
        part ->
            !failedDays.containsEntry(tableId, part.day())
                && Collections.disjoint(reservedLoads, part.loadNumbers())
                && Compactor.areReadable(List.of(part), state);
    List<Part> parts =
        table.partsByProjection().values().stream()
            .flatMap(partSet -> partSet.streamParts())
            .filter(part -> isDue(state, tableId, part) && isAvailable.test(part))
            .sorted(
                Comparator.<Part>comparingLong(
                        part -> requireNonNull(part.deletions()).firstWriteId())
                    .thenComparing(Part::day, Comparator.reverseOrder()))
            .toList();
    return parts.stream().filter(part -> part.day() == parts.getFirst().day()).toList();
  }

  private static boolean isDue(CatalogState state, long tableId, Part part) {
    if (part.deletions() == null) {
      return false;
    }
    long deletedCount = part.getDeletedRowCount();
    return deletedCount
            >= Math.max(MIN_DELETED_ROWS, MIN_DELETED_SHARE * (deletedCount + part.rowCount()))
        || state.erasures().erasures().stream()
            .anyMatch(erasure -> erasure.tableId() == tableId && erasure.coversPart(part));
  }

  /** No file of {@code parts} is kept, so no synopsis, dictionary or filter has a deleted value. */
  private void rewriteParts(CatalogState state, Table table, List<Part> parts) {
    long startNanos = System.nanoTime();
    RewritePlan plan = new RewritePlan();
    parts.stream()
        .collect(Collectors.groupingBy(Part::projectionId))
        .values()
        .forEach(plan::mergeParts);
    PlacementInput.checkAcceptsFiles(state);
    try (WriteJob job = new WriteJob(catalog, client, table.schema().id(), true)) {
      List<Part> addedParts = plan.buildParts(job, state, context);
      job.commitWrite(
          Commit.of(job.getWriteId(), table.schema(), plan.getRemovedParts(), addedParts)
              .withRowRevisions(state),
          context);
      LOGGER.info(
          "Purged {} parts of day {} of table {} into {} bytes in {} ms",
          parts.size(),
          parts.getFirst().day(),
          table.schema().name(),
          CatalogState.countBytes(addedParts),
          Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    }
  }
}
