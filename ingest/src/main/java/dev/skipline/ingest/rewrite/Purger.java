package dev.skipline.ingest.rewrite;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.core.schema.Projection;
import dev.skipline.ingest.worker.PartFiles;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.DeletionVector;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites the segments that store hidden rows, one day per commit. It takes the parts that an
 * {@link Erasure} waits for, and those that have lost much. It keeps no durable state, since the
 * remaining vectors say what is left to do. One thread calls it.
 */
final class Purger {
  private static final Logger LOGGER = LoggerFactory.getLogger(Purger.class);

  /** Without an erasure, a part is rewritten once it hides this many rows and this share of all. */
  private static final long MIN_DELETED_ROWS = 10_000;

  private static final double MIN_DELETED_SHARE = 0.1;

  private static final int MAX_MASKED_PER_INTACT_SEGMENT = 4;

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

  /** Rewrites the next day of a table, and returns whether there was one. */
  boolean purgeNextDay(long tableId) {
    if (findNextDay(catalog.getCachedState(), tableId) == null) {
      failedDays.removeAll(tableId);
      return false;
    }
    try (CatalogLease lease = catalog.readState()) {
      Integer day = findNextDay(lease.getState(), tableId);
      if (day != null) {
        failedDays.put(tableId, day);
        purgeDay(lease.getState(), lease.getState().getTable(tableId), day);
        failedDays.remove(tableId, day);
      }
      return day != null;
    }
  }

  /** The oldest deletion comes first, so that later erasures cannot starve an earlier one. */
  private @Nullable Integer findNextDay(CatalogState state, long tableId) {
    Table table = state.findTable(tableId);
    if (table == null) {
      return null;
    }
    return table
        .streamDeclaredParts()
        .flatMap(PartSet::streamParts)
        .filter(part ->
            isDue(state, tableId, part)
                && !failedDays.containsEntry(tableId, part.day())
                && !Compactor.isBusy(state, tableId, List.of(part))
                && Compactor.areReadable(List.of(part), state))
        .min(
            Comparator.<Part>comparingLong(part -> requireNonNull(part.deletions()).firstWriteId())
                .thenComparing(Part::day, Comparator.reverseOrder()))
        .map(Part::day)
        .orElse(null);
  }

  private static boolean isDue(CatalogState state, long tableId, Part part) {
    long deletedCount = part.getDeletedRowCount();
    return deletedCount > 0
        && (deletedCount
                >= Math.max(MIN_DELETED_ROWS, MIN_DELETED_SHARE * (deletedCount + part.rowCount()))
            || state.retained().erasures().stream()
                .anyMatch(erasure -> erasure.tableId() == tableId && erasure.coversPart(part)));
  }

  private void purgeDay(CatalogState state, Table table, int day) {
    long startNanos = System.nanoTime();
    long tableId = table.schema().id();
    try (WriteJob job = new WriteJob(catalog, client, tableId, true)) {
      RewritePlan plan = new RewritePlan();
      List<Part> addedParts = new ArrayList<>();
      for (int projectionId : table.schema().collectProjectionIds()) {
        List<Part> parts =
            table.getParts(projectionId).getDayParts(day).stream()
                .filter(part -> isDue(state, tableId, part))
                .toList();
        List<Part> sources = new ArrayList<>();
        for (Part part : parts) {
          // One part of an index holds all entries of a day and load.
          sources.add(
              projectionId == Projection.BASE_ID
                  ? splitIntactSegments(job, state, part, addedParts)
                  : part);
        }
        plan.removeParts(parts);
        plan.derivePart(projectionId, sources, Part.collectLoadNumbers(sources));
      }
      addedParts.addAll(plan.buildParts(job, state, context));
      Commit commit =
          Commit.of(job.getWriteId(), table.schema(), plan.getRemovedParts(), addedParts)
              .withRowRevisions(state);
      job.commitWrite(commit, context);
      LOGGER.info(
          "Purged day {} of table {} in {} ms, and has written {} bytes per replica",
          day,
          table.schema().name(),
          Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
          commit.listNewFiles().stream().mapToLong(StoredFile::byteCount).sum());
    }
  }

  /**
   * Returns the segments of a base part that must be rewritten, and adds a part of the others to
   * {@code keptParts}. A few intact ones are rewritten too, since they would make a small part.
   */
  private Part splitIntactSegments(
      WriteJob job, CatalogState state, Part part, List<Part> keptParts) {
    DeletionVector vector = PartFiles.fetchDeletionVector(client, state, part);
    List<Integer> intactIndexes = new ArrayList<>();
    List<StoredFile> masked = new ArrayList<>();
    for (int index = 0; index < part.segments().size(); index++) {
      if (vector.getRows(part, index).isEmpty()) {
        intactIndexes.add(index);
      } else {
        masked.add(part.segments().get(index));
      }
    }
    if (MAX_MASKED_PER_INTACT_SEGMENT * intactIndexes.size() < masked.size()) {
      return part;
    }
    keptParts.add(PartFiles.keepSegments(job, state, part, intactIndexes));
    return part.withSegments(masked, part.loadNumbers());
  }
}
