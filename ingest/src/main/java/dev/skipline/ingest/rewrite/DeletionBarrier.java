package dev.skipline.ingest.rewrite;

import dev.skipline.catalog.Catalog;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.PendingWrite;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.Empty;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes the new DELETEs of one table wait, so that a rewrite which keeps conflicting with them can
 * commit. It is an open write that has a turn and reserves no load, so it ends with its holder's
 * lease. No result depends on it.
 */
public final class DeletionBarrier implements AutoCloseable {
  /** The conflicts after which a rewrite should use a barrier. */
  static final int MAX_CONFLICT_COUNT = 2;

  /** How long DELETEs wait for an earlier write, unless such writes have proved to be slower. */
  private static final Duration MIN_BLOCKING_TIMEOUT = Duration.ofSeconds(2);

  /** An idle transaction holds its reservation for longer. */
  private static final Duration RESERVATION_TIMEOUT = Duration.ofMinutes(1);

  private static final long MIN_POLL_MILLIS = 10;
  private static final long MAX_POLL_MILLIS = 200;

  private final Catalog catalog;
  private final long tableId;
  private @Nullable Long writeId;
  private int conflictCount;

  /** Creates a barrier that blocks nothing yet. */
  public DeletionBarrier(Catalog catalog, long tableId) {
    this.catalog = catalog;
    this.tableId = tableId;
  }

  /** Counts a conflict of the holder's commit, and blocks new DELETEs if it is not the first. */
  public void recordConflict() {
    if (++conflictCount >= MAX_CONFLICT_COUNT) {
      blockDeletes();
    }
  }

  /** Blocks the DELETEs that have not reserved their loads yet, until {@link #close}. */
  private void blockDeletes() {
    if (writeId == null) {
      writeId = catalog.beginWrite(tableId).writeId();
      catalog.prepareWrite(new CatalogCommand.ReserveLoads(writeId, List.of(), true));
    }
  }

  /**
   * Blocks new DELETEs, and returns whether the writes that have reserved {@code days} end in time.
   * A slow one may be an idle transaction, so DELETEs continue meanwhile.
   *
   * @param isFutile ends the wait too
   */
  boolean awaitReservations(
      Collection<Integer> days, Predicate<CatalogState> isFutile, QueryContext context) {
    long deadlineNanos = System.nanoTime() + RESERVATION_TIMEOUT.toNanos();
    for (Duration blockingTimeout = MIN_BLOCKING_TIMEOUT; ; ) {
      blockDeletes();
      Set<Long> writeIds;
      try (CatalogLease lease = catalog.readState()) {
        writeIds = PendingWrite.collectReservingWrites(lease.getState(), tableId, days);
      }
      Predicate<CatalogState> isOver = isFutile.or(state -> areClosed(writeIds, state));
      if (writeIds.isEmpty() || waitUntil(catalog, isOver, blockingTimeout, context)) {
        return true;
      }
      close();
      long startNanos = System.nanoTime();
      if (deadlineNanos - startNanos < 0
          || !waitUntil(catalog, isOver, Duration.ofNanos(deadlineNanos - startNanos), context)) {
        return false;
      }
      blockingTimeout =
          blockingTimeout.plusNanos(System.nanoTime() - startNanos).plus(MIN_BLOCKING_TIMEOUT);
    }
  }

  /**
   * Blocks new DELETEs for the next attempt of the DELETE {@code ownWriteId}, and gives the running
   * ones up to {@code timeout} to commit, since each would fail that attempt.
   */
  public void blockOtherDeletes(long ownWriteId, Duration timeout, QueryContext context) {
    blockDeletes();
    Set<Long> writeIds;
    try (CatalogLease lease = catalog.readState()) {
      writeIds = new HashSet<>(collectReservingWrites(lease.getState(), tableId));
    }
    writeIds.remove(ownWriteId);
    var _ = waitUntil(catalog, state -> areClosed(writeIds, state), timeout, context);
  }

  /**
   * Waits for the table's current barriers. Later ones cannot prolong the wait. A transaction that
   * has reserved loads of the table does not wait, since the holders wait for it.
   */
  public static void awaitBarriers(Catalog catalog, long tableId, QueryContext context) {
    CatalogState cached = catalog.getCachedState();
    Set<Long> barrierIds =
        PendingWrite.collectWriteIds(
            cached,
            tableId,
            write -> write.turnPosition() > 0 && write.reservedLoadNumbers().isEmpty());
    if (!barrierIds.isEmpty() && !catalog.hasStagedRemoval(tableId)) {
      var _ = waitUntil(catalog, state -> areClosed(barrierIds, state), null, context);
      // A holder that has staged its commit releases its barrier before its transaction ends.
      Set<Long> writeIds = collectReservingWrites(cached, tableId);
      var _ =
          waitUntil(catalog, state -> areClosed(writeIds, state), MIN_BLOCKING_TIMEOUT, context);
    }
  }

  private static Set<Long> collectReservingWrites(CatalogState state, long tableId) {
    return PendingWrite.collectWriteIds(
        state, tableId, write -> !write.reservedLoadNumbers().isEmpty());
  }

  private static boolean areClosed(Set<Long> writeIds, CatalogState state) {
    return writeIds.stream().noneMatch(state.openWrites()::containsKey);
  }

  /**
   * Returns whether a state satisfied {@code condition} within {@code timeout}, if there is one.
   */
  private static boolean waitUntil(
      Catalog catalog,
      Predicate<CatalogState> condition,
      @Nullable Duration timeout,
      QueryContext context) {
    long startNanos = System.nanoTime();
    for (long pollMillis = MIN_POLL_MILLIS; ; ) {
      try (CatalogLease lease = catalog.readState()) {
        if (condition.test(lease.getState())) {
          return true;
        }
      }
      if (timeout != null && System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      context.awaitResult(
          new CompletableFuture<Empty>()
              .completeOnTimeout(Empty.INSTANCE, pollMillis, TimeUnit.MILLISECONDS));
      pollMillis = Math.min(MAX_POLL_MILLIS, pollMillis + MIN_POLL_MILLIS);
    }
  }

  /** Lets the DELETEs continue. The barrier may be used again. */
  @Override
  public void close() {
    conflictCount = 0;
    if (writeId != null) {
      catalog.abortWrite(writeId);
      writeId = null;
    }
  }
}
