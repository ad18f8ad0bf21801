package dev.skipline.ingest.rewrite;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimaps;
import com.google.common.math.LongMath;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.PendingWrite;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.ingest.worker.LoadMeasurer;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes the rows that are past their table's retention. A day expires when all of it is older
 * than the retention. Rows without a time never do.
 */
public final class Retention {
  /**
   * The expired rows of a table.
   *
   * @param dayParts the parts of expired days, of all projections
   * @param strayParts the stray base parts that have rows before {@code firstKeptTime}
   */
  private record Expiry(List<Part> dayParts, List<Part> strayParts, long firstKeptTime) {
    /** Returns null if {@code table} has no expired rows. */
    static @Nullable Expiry find(Table table) {
      TableSchema schema = table.schema();
      if (schema.retentionDays() == 0) {
        return null;
      }
      // The clock is read once, since midnight may pass.
      int firstKeptDay = findFirstKeptDay(schema);
      long firstKeptTime = computeStartTime(schema, firstKeptDay);
      List<Part> dayParts =
          table
              .streamDeclaredParts()
              .flatMap(parts ->
                  parts.getCalendarDays().entrySet().stream()
                      .takeWhile(day -> day.getKey() < firstKeptDay))
              .flatMap(day -> day.getValue().stream())
              .toList();
      List<Part> strayParts =
          table.getParts(Projection.BASE_ID).getStrayDays().values().stream()
              .flatMap(List::stream)
              .filter(part -> part.minTime() < firstKeptTime)
              .toList();
      return dayParts.isEmpty() && strayParts.isEmpty()
          ? null
          : new Expiry(dayParts, strayParts, firstKeptTime);
    }

    Set<Integer> collectDays() {
      return Stream.concat(dayParts.stream(), strayParts.stream())
          .map(Part::day)
          .collect(Collectors.toSet());
    }
  }

  private final CatalogClient catalog;
  private final RpcClient client;
  private final QueryContext context;
  private final ReservationQueue<Long> reservations = new ReservationQueue<>();

  /** The tables whose last expiry had a conflict. */
  private final Set<Long> contendedTableIds = new HashSet<>();

  Retention(CatalogClient catalog, RpcClient client, QueryContext context) {
    this.catalog = catalog;
    this.client = client;
    this.context = context;
  }

  /** Returns whether all rows of {@code part} are past the retention of {@code schema}. */
  public static boolean hasExpired(TableSchema schema, Part part) {
    return schema.retentionDays() > 0
        && (part.isStray()
            ? part.maxTime() < computeStartTime(schema, findFirstKeptDay(schema))
            : part.day() != Part.NO_DAY && part.day() < findFirstKeptDay(schema));
  }

  /** Returns whether {@code table} lacks rows of {@code load} on a day that its retention keeps. */
  public static boolean lacksKeptRows(Table table, LoadRecord load) {
    TableSchema schema = table.schema();
    long firstKeptDay = schema.retentionDays() == 0 ? Long.MIN_VALUE : findFirstKeptDay(schema);
    return !load.removed() && load.lacksRows(table, firstKeptDay);
  }

  /** Returns whether {@code load} has lost rows, or expired rows that a resend would add. */
  public static boolean isIncomplete(Table table, LoadRecord load) {
    return load.incomplete() || lacksKeptRows(table, load);
  }

  /**
   * Returns the parts of {@code table} that the next expiry removes or divides. A merge of one
   * would fail that commit, and frequent loads cause a merge during every attempt. Returns none
   * while a stray part that it must read is not {@code isReadable}.
   */
  static Predicate<Part> selectPendingParts(Table table, Predicate<List<Part>> isReadable) {
    Expiry expiry = Expiry.find(table);
    if (expiry == null || !isReadable.test(expiry.strayParts)) {
      return _ -> false;
    }
    Set<Long> changedLoads = Part.collectLoadNumbers(expiry.strayParts);
    return part ->
        part.isStray()
            ? part.loadNumbers().stream().anyMatch(changedLoads::contains)
            : hasExpired(table.schema(), part);
  }

  /**
   * Removes the expired days and their stray rows in one commit, so that no query sees a part of a
   * day. The days therefore stay for as long as the stray parts cannot be rewritten, or a
   * transaction has reserved a load of one.
   */
  void removeExpiredRows(Table cachedTable) {
    Expiry cachedExpiry = Expiry.find(cachedTable);
    long tableId = cachedTable.schema().id();
    if (cachedExpiry == null) {
      contendedTableIds.remove(tableId);
      return;
    }
    Set<Integer> days = cachedExpiry.collectDays();
    Set<Long> writeIds =
        PendingWrite.collectReservingWrites(catalog.getCachedState(), tableId, days);
    if (reservations.isBlocked(tableId, writeIds)) {
      return;
    }
    try (DeletionBarrier barrier = new DeletionBarrier(catalog, tableId)) {
      boolean blocksDeletes = contendedTableIds.remove(tableId) || !writeIds.isEmpty();
      if (blocksDeletes && !barrier.awaitReservations(days, _ -> false, context)) {
        return;
      }
      try (CatalogLease lease = catalog.readState()) {
        CatalogState state = lease.getState();
        Table table = state.getTable(tableId);
        Expiry expiry = Expiry.find(table);
        if (expiry != null) {
          commitExpiry(state, table, expiry, blocksDeletes);
        }
      }
    } catch (SqlException failure) {
      if (failure.getState() == SqlState.SERIALIZATION_FAILURE) {
        contendedTableIds.add(tableId);
      }
      throw failure;
    }
  }

  private void commitExpiry(CatalogState state, Table table, Expiry expiry, boolean blocksDeletes) {
    if (!expiry.strayParts.isEmpty()) {
      PlacementInput.checkAcceptsFiles(state);
    }
    try (WriteJob job = new WriteJob(catalog, client, table.schema().id(), !blocksDeletes)) {
      RewritePlan plan = new RewritePlan();
      plan.removeParts(expiry.dayParts);
      List<Part> addedParts = new ArrayList<>();
      for (List<Part> dividedParts :
          Multimaps.asMap(Multimaps.index(expiry.strayParts, Part::day)).values()) {
        addedParts.addAll(copyKeptRows(job, state, dividedParts, expiry.firstKeptTime, plan));
      }
      List<Part> retainedParts = copyExpiredRows(job, state, expiry);
      addedParts.addAll(plan.buildParts(job, state, context));
      job.commitWrite(
          Commit.of(job.getWriteId(), table.schema(), plan.getRemovedParts(), addedParts)
              .withRetention()
              .withRetainedParts(retainedParts)
              .withRetainedRows(LoadMeasurer.measureLoads(job, state, retainedParts, context))
              .withRowRevisions(state)
              .withYield(state),
          context);
    }
  }

  /**
   * Returns new base parts with the kept rows of {@code dividedParts}, which have the same stray
   * day. Adds their removal, and the replacement of their index parts, to {@code plan}.
   */
  private List<Part> copyKeptRows(
      WriteJob job,
      CatalogState state,
      List<Part> dividedParts,
      long firstKeptTime,
      RewritePlan plan) {
    Table table = state.getTable(job.getSchema().id());
    int day = dividedParts.getFirst().day();
    Set<Long> changedLoads = Part.collectLoadNumbers(dividedParts);
    List<Part> keptParts =
        copyRows(
            job,
            state,
            dividedParts,
            changedLoads,
            part -> part.withTimes(day, firstKeptTime, part.maxTime()));
    List<Part> remainingParts =
        new ArrayList<>(table.getParts(Projection.BASE_ID).getDayParts(day));
    remainingParts.removeAll(dividedParts);
    remainingParts.addAll(keptParts);
    plan.removeParts(dividedParts);
    plan.deriveProjections(
        table,
        day,
        remainingParts,
        part -> !Collections.disjoint(part.loadNumbers(), changedLoads));
    return keptParts;
  }

  /**
   * Returns new base parts with the expired stray rows. They have a stray day of their own, since a
   * restored part must not share a (day, load) pair with a live one.
   */
  private List<Part> copyExpiredRows(WriteJob job, CatalogState state, Expiry expiry) {
    int expiredDay = Part.computeStrayDay(job.getWriteId());
    return copyRows(
        job,
        state,
        expiry.strayParts,
        Part.collectLoadNumbers(expiry.strayParts),
        part -> part.withTimes(expiredDay, part.minTime(), expiry.firstKeptTime - 1));
  }

  /**
   * Returns new base parts with the rows of {@code selectedLoads} in {@code parts} that {@code
   * restrictTimes} leaves.
   */
  private List<Part> copyRows(
      WriteJob job,
      CatalogState state,
      List<Part> parts,
      Set<Long> selectedLoads,
      UnaryOperator<Part> restrictTimes) {
    return new RangeRewriter(job, state, new RewritePlan.BuiltParts(), context)
        .copyRows(parts, part -> Stream.of(restrictTimes.apply(part)), selectedLoads::contains);
  }

  /** The result may precede every calendar day, and so lie among the numbers of stray days. */
  private static int findFirstKeptDay(TableSchema schema) {
    return (int) (LocalDate.now(ZoneOffset.UTC).toEpochDay() - schema.retentionDays());
  }

  /** Returns the start of {@code day}, in the unit of the time column. */
  private static long computeStartTime(TableSchema schema, int day) {
    TypeKind kind = schema.getColumn(requireNonNull(schema.timeColumnId())).type().kind();
    return LongMath.saturatedMultiply(day, kind == TypeKind.DATE ? 1 : Timestamps.MICROS_PER_DAY);
  }
}
