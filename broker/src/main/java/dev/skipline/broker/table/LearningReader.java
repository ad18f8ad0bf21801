package dev.skipline.broker.table;

import dev.skipline.broker.cache.SynopsisAggregates;
import dev.skipline.broker.read.KeyedGrouper;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.ChargedCursor;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.ReadObserver;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.access.WindowedPredicate;
import dev.skipline.planner.access.workload.ReadRecorder;
import dev.skipline.planner.access.workload.WorkloadLog;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link TableReader} and records what its scans cost. If it fails with a learned
 * projection, another one answers without any, so the query raises only its own errors.
 */
public final class LearningReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(LearningReader.class);

  /**
   * The rows of a learned index are held back up to this size, so that its failure can be hidden.
   */
  private static final long MAX_BUFFERED_BYTES = 4 << 20;

  private final TableQuery query;
  private final QueryContext context;
  private final BiFunction<TableQuery, ReadObserver, TableReader> readerFactory;
  private final SuspendedProjections suspensions;
  private List<LearnedProjection> projections;
  private ReadRecorder recorder;
  private TableReader reader;
  private @Nullable WorkloadLog log;
  private LearningSettings settings = LearningSettings.DEFAULT;

  public LearningReader(
      TableQuery query,
      BiFunction<TableQuery, ReadObserver, TableReader> readerFactory,
      SuspendedProjections suspensions,
      QueryContext context) {
    this.query = query;
    this.context = context;
    this.readerFactory = readerFactory;
    this.suspensions = suspensions;
    selectProjections(
        query.table().learnedProjections().isEmpty() || isAnsweredBySynopses()
            ? List.of()
            : suspensions.selectUsable(query.table().learnedProjections()));
  }

  private void selectProjections(List<LearnedProjection> selected) {
    projections = selected;
    recorder = new ReadRecorder(query, context.getStatistics());
    reader = createReader(selected, recorder);
  }

  private TableReader createReader(List<LearnedProjection> selected, ReadObserver observer) {
    Table table = query.table();
    return readerFactory.apply(
        selected.equals(table.learnedProjections())
            ? query
            : new TableQuery(
                table.withLearnedProjections(selected),
                query.predicate(),
                query.output(),
                query.groupSelection()),
        observer);
  }

  private boolean isAnsweredBySynopses() {
    return query.output() instanceof ScanOutput.Groups groups
        && SynopsisAggregates.canAnswer(groups)
        && WindowedPredicate.of(query.table(), query.predicate())
            .remainder()
            .equals(Expression.TRUE);
  }

  /**
   * Makes the execution add the cost of its scans to {@code newLog}, if learning could lower it.
   */
  public void setLog(WorkloadLog newLog, LearningSettings newSettings) {
    // A warm-up repeats queries from which the cluster has already learned.
    if (context.isPruningEnabled()
        && !query.table().schema().isTemporary()
        && !context.getAccount().getGroup().equals(WorkloadGroup.BACKGROUND)
        && query.table().getParts(Projection.BASE_ID).getRowCount() >= newSettings.getMinTableRows()
        && !isAnsweredBySynopses()) {
      log = newLog;
      settings = newSettings;
    }
  }

  /** See {@link TableReader#explainQuery}. */
  public List<String> explainQuery() {
    return callWithFallback(TableReader::explainQuery, Optional::of);
  }

  /** See {@link TableReader#planRowScan}. Nothing could replace these tasks if they failed. */
  public List<ScanTask> planRowScan(List<Expression> groupingKeys) {
    return callWithFallback(
        selected -> selected.planRowScan(groupingKeys),
        tasks -> recorder.isCoveredByLearnedIndex() ? Optional.empty() : Optional.of(tasks));
  }

  /** See {@link TableReader#executeKeepingPartials}. */
  public BatchCursor executeKeepingPartials(KeyedGrouper grouper) {
    return callWithFallback(
        selected -> selected.executeKeepingPartials(grouper), this::finishScans);
  }

  public BatchCursor executeQuery() {
    return callWithFallback(TableReader::executeQuery, this::finishScans);
  }

  /** {@code finisher} takes the result with learned projections, and is empty to reject it. */
  private <T> T callWithFallback(
      Function<TableReader, T> action, Function<T, Optional<T>> finisher) {
    Optional<T> result;
    try {
      result = finisher.apply(action.apply(reader));
    } catch (SqlException failure) {
      if (failure.getState() == SqlState.INSUFFICIENT_RESOURCES
          || failure.getState() == SqlState.QUERY_CANCELED) {
        logScans(true);
        throw failure;
      }
      if (recorder.getLearnedIds().isEmpty()) {
        throw failure;
      }
      context.checkCancellation();
      context.getStatistics().addCount(QueryStatistics.Counter.RETRIES, 1);
      T answer = action.apply(createReader(List.of(), ReadObserver.NONE));
      if (!failure.getState().isValueError() && failure.getState() != SqlState.OUT_OF_MEMORY) {
        suspensions.suspendProjections(recorder.getLearnedIds());
      }
      return answer;
    }
    return result.orElseGet(() -> callWithLocators(action, finisher));
  }

  /** Runs {@code action} again, with learned indexes that only locate rows, or else with none. */
  private <T> T callWithLocators(
      Function<TableReader, T> action, Function<T, Optional<T>> finisher) {
    List<LearnedProjection> locators =
        projections.stream()
            .map(learned ->
                learned.projection() instanceof Projection.Index index
                    ? learned.withProjection(index.withoutIncludedColumns())
                    : learned)
            .toList();
    if (locators.equals(projections)) {
      return action.apply(createReader(List.of(), ReadObserver.NONE));
    }
    selectProjections(locators);
    return callWithFallback(action, finisher);
  }

  /** Only unordered rows are still being scanned when their cursor is returned. */
  private Optional<BatchCursor> finishScans(BatchCursor cursor) {
    if (!(query.output() instanceof ScanOutput.Rows rows && rows.order().isEmpty())) {
      logScans(false);
      return Optional.of(cursor);
    }
    if (recorder.isCoveredByLearnedIndex()) {
      return bufferRows(cursor);
    }
    return Optional.of(log == null ? cursor : new LoggingCursor(cursor));
  }

  private Optional<BatchCursor> bufferRows(BatchCursor cursor) {
    List<Batch> batches = new ArrayList<>();
    try (cursor) {
      for (long byteCount = 0;
          byteCount <= MAX_BUFFERED_BYTES;
          byteCount += batches.getLast().estimateBytes()) {
        Batch batch = cursor.readBatch();
        if (batch == null) {
          logScans(false);
          return Optional.of(new ChargedCursor(batches, context.getMemory()));
        }
        batches.add(batch);
      }
      return Optional.empty();
    }
  }

  private void logScans(boolean isAborted) {
    if (log != null && context.getValidation().awaitOutcome()) {
      WorkloadLog target = log;
      log = null;
      try {
        // A cancelled statement is recorded too, so its own cancellation must not apply.
        new Cancellation()
            .callBound(() -> {
              recorder.logScans(target, settings, isAborted);
              return null;
            });
      } catch (RuntimeException failure) {
        LOGGER.warn(
            "The cost of a query of table {} cannot be recorded",
            query.table().schema().name(),
            failure);
      }
    }
  }

  private final class LoggingCursor implements BatchCursor {
    private final BatchCursor source;

    LoggingCursor(BatchCursor source) {
      this.source = source;
    }

    @Override
    public @Nullable Batch readBatch() {
      return source.readBatch();
    }

    @Override
    public void close() {
      source.close();
      logScans(false);
    }
  }
}
