package dev.skipline.ingest.rewrite;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.ingest.worker.PartFiles;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Removes the rows that are past their table's retention. A day expires when all of it is older
 * than the retention. Rows without a time never do.
 */
public final class Retention {
  /** Bounds the copies that one stray day needs; see {@link #separateLoads}. */
  private static final int MAX_SEPARATED_LOAD_COUNT = 32;

  private final CatalogClient catalog;
  private final RpcClient client;
  private final QueryContext context;

  Retention(CatalogClient catalog, RpcClient client, QueryContext context) {
    this.catalog = catalog;
    this.client = client;
    this.context = context;
  }

  /** Returns whether all rows of {@code part} are past the retention of {@code schema}. */
  public static boolean hasExpired(TableSchema schema, Part part) {
    return schema.retentionDays() > 0
        && (part.isStray()
            ? part.maxTime() < findFirstKeptTime(schema)
            : part.day() != Part.NO_DAY && part.day() < findFirstKeptDay(schema));
  }

  /** Returns whether {@code table} lacks rows of {@code load} on a day that its retention keeps. */
  public static boolean lacksKeptRows(Table table, LoadRecord load) {
    TableSchema schema = table.schema();
    PartSet base = table.getParts(Projection.BASE_ID);
    Predicate<Part> holdsLoad = part -> part.loadNumbers().contains(load.loadNumber());
    long firstKeptDay = schema.retentionDays() == 0 ? Long.MIN_VALUE : findFirstKeptDay(schema);
    return !load.removed()
        && (load.expiredStrayDays().values().stream().anyMatch(day -> day >= firstKeptDay)
            || load.days().stream()
                .anyMatch(day ->
                    day >= firstKeptDay
                        && !Part.isStrayDay(day)
                        && base.getDayParts(day).stream().noneMatch(holdsLoad)));
  }

  /** Returns whether {@code load} has lost rows, or expired rows that a resend would add. */
  public static boolean isIncomplete(Table table, LoadRecord load) {
    return load.incomplete() || lacksKeptRows(table, load);
  }

  void removeExpiredRows(Table table) {
    TableSchema schema = table.schema();
    if (schema.retentionDays() == 0) {
      return;
    }
    int firstKeptDay = findFirstKeptDay(schema);
    List<Part> expiredParts =
        table
            .streamDeclaredParts()
            .flatMap(parts -> parts.getCalendarDays().headMap(firstKeptDay).values().stream())
            .flatMap(List::stream)
            .toList();
    if (!expiredParts.isEmpty()) {
      try (WriteJob job = new WriteJob(catalog, client, schema.id(), true)) {
        catalog.commitWrite(
            Commit.of(job.getWriteId(), schema, expiredParts, List.of()).withRetention());
      }
    }
    table
        .getParts(Projection.BASE_ID)
        .getStrayDays()
        .forEach((day, parts) -> {
          if (parts.stream().anyMatch(part -> part.minTime() < findFirstKeptTime(schema))) {
            try (CatalogLease lease = catalog.readState()) {
              rewriteStrayDay(lease.getState(), schema.id(), day);
            }
          }
        });
  }

  /**
   * Divides the parts of a stray day that have expired rows. Those rows are retained under a day of
   * their own, since a restored part must not share a (day, load) pair with a live one.
   */
  private void rewriteStrayDay(CatalogState state, long tableId, int day) {
    Table table = state.getTable(tableId);
    TableSchema schema = table.schema();
    long firstKeptTime = findFirstKeptTime(schema);
    List<Part> remainingParts =
        new ArrayList<>(table.getParts(Projection.BASE_ID).getDayParts(day));
    List<Part> dividedParts =
        remainingParts.stream().filter(part -> part.minTime() < firstKeptTime).toList();
    if (schema.retentionDays() == 0 || dividedParts.isEmpty()) {
      return;
    }
    PlacementInput.checkAcceptsFiles(state);
    try (WriteJob job = new WriteJob(catalog, client, tableId, true)) {
      Set<Long> changedLoads = Part.collectLoadNumbers(dividedParts);
      List<Part> addedParts =
          copyRows(
              job,
              state,
              dividedParts,
              changedLoads,
              part -> part.withTimes(day, firstKeptTime, part.maxTime()));
      int expiredDay = Part.computeStrayDay(job.getWriteId());
      Function<Set<Long>, List<Part>> copyExpiredRows =
          loadNumbers ->
              copyRows(
                  job,
                  state,
                  dividedParts,
                  loadNumbers,
                  part -> part.withTimes(expiredDay, part.minTime(), firstKeptTime - 1));
      List<Part> retainedParts =
          separateLoads(copyExpiredRows.apply(changedLoads), copyExpiredRows);
      remainingParts.removeAll(dividedParts);
      remainingParts.addAll(addedParts);
      RewritePlan plan = new RewritePlan();
      plan.removeParts(dividedParts);
      plan.deriveProjections(
          table,
          day,
          remainingParts,
          part -> !Collections.disjoint(part.loadNumbers(), changedLoads));
      addedParts.addAll(plan.buildParts(job, state, context));
      job.commitWrite(
          Commit.of(job.getWriteId(), schema, plan.getRemovedParts(), addedParts)
              .withRetention()
              .withRetainedParts(retainedParts)
              .withRowRevisions(state),
          context);
    }
  }

  /**
   * Returns the rows of {@code parts} in a part per load, unless there are too many loads. The
   * catalog takes the last expired day of a load from the part that holds it.
   */
  private static List<Part> separateLoads(
      List<Part> parts, Function<Set<Long>, List<Part>> copyLoads) {
    Set<Long> loadNumbers = Part.collectLoadNumbers(parts);
    return loadNumbers.size() <= 1 || loadNumbers.size() > MAX_SEPARATED_LOAD_COUNT
        ? parts
        : loadNumbers.stream().flatMap(load -> copyLoads.apply(Set.of(load)).stream()).toList();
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
    List<Part> sources =
        parts.stream().map(restrictTimes).filter(part -> part.minTime() <= part.maxTime()).toList();
    RewritePlan plan = new RewritePlan();
    plan.derivePart(
        Projection.BASE_ID,
        sources,
        Sets.intersection(Part.collectLoadNumbers(sources), selectedLoads));
    List<Part> copies = new ArrayList<>();
    for (Part copy : plan.buildParts(job, state, context)) {
      Set<Long> loadNumbers = PartFiles.findLoads(client, state, copy, copy.loadNumbers());
      copies.add(copy.withSegments(copy.segments(), loadNumbers.stream().sorted().toList()));
    }
    return copies;
  }

  private static int findFirstKeptDay(TableSchema schema) {
    return (int) (LocalDate.now(ZoneOffset.UTC).toEpochDay() - schema.retentionDays());
  }

  /** Returns the start of the first kept day, in the unit of the time column. */
  private static long findFirstKeptTime(TableSchema schema) {
    TypeKind kind = schema.getColumn(requireNonNull(schema.timeColumnId())).type().kind();
    return LongMath.saturatedMultiply(
        findFirstKeptDay(schema), kind == TypeKind.DATE ? 1 : Timestamps.MICROS_PER_DAY);
  }
}
