package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.StoredStates;
import dev.skipline.engine.scan.GroupScanner;
import dev.skipline.ingest.worker.WriteProtocol.AggregatedRows;
import dev.skipline.ingest.worker.WriteProtocol.Derivation;
import dev.skipline.ingest.worker.WriteProtocol.RollupError;
import dev.skipline.ingest.worker.WriteProtocol.SegmentRows;
import dev.skipline.storage.segment.Segment;
import dev.skipline.worker.store.FileStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes the groups of several rollups over the same segments, with the kernels of queries. One
 * rollup after another reads the segments, so the disk is read once and one hash table is live.
 */
final class RollupScan {
  /** The size at which groups become a run. The table, its batches and their sort each take it. */
  static final long MAX_GROUP_BYTES = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16);

  static final long MEMORY_BYTES = 3 * MAX_GROUP_BYTES;

  /** Receives the runs. */
  interface RunWriter {
    void writeRun(int projectionId, List<Batch> groups);
  }

  private final AggregatedRows rows;
  private final WorkerSession session;
  private final FileStore store;
  private final RunWriter writer;
  private final Map<Integer, RollupError> errors = new HashMap<>();

  RollupScan(AggregatedRows rows, WorkerSession session, FileStore store, RunWriter writer) {
    this.rows = rows;
    this.session = session;
    this.store = store;
    this.writer = writer;
  }

  /** Writes the runs, and returns by projection ID why some rollups lack rows. */
  Map<Integer, RollupError> writeRuns() throws IOException {
    for (Derivation derivation : rows.derivations()) {
      try (MemoryBudget memory = createBudget();
          GroupScanner scanner =
              new GroupScanner(
                  derivation.output(),
                  MAX_GROUP_BYTES,
                  memory,
                  groups ->
                      writer.writeRun(
                          derivation.projectionId(),
                          groups.stream().map(StoredStates::encodeBatch).toList()))) {
        session.getCancellation().addListener(scanner.getCancellation()::cancel);
        for (SegmentRows source : rows.segments()) {
          try (Segment segment = store.openSegment(source.file().id())) {
            scanner.addSegment(
                segment,
                createFilter(source.loadNumbers()),
                source.deletedRows(),
                session::checkOpen);
          }
        }
        scanner.flushGroups();
      } catch (SqlException failure) {
        recordError(derivation, failure);
      }
    }
    return errors;
  }

  private static MemoryBudget createBudget() {
    return new MemoryBudget("rollup", MEMORY_BYTES + MAX_GROUP_BYTES, null);
  }

  private static Filter createFilter(@Nullable List<Long> loadNumbers) {
    return loadNumbers == null
        ? Filter.ALL
        : new Filter.InDomain(
            Column.LOAD_NUMBER.toReference(), LongDomain.ofKeys(Longs.toArray(loadNumbers)));
  }

  /**
   * Throws {@code failure} unless the rollup itself caused it. The budget is this task's own, so
   * exceeding it does not depend on other work.
   */
  private void recordError(Derivation derivation, SqlException failure) {
    if (!failure.getState().isValueError() && failure.getState() != SqlState.OUT_OF_MEMORY) {
      throw failure;
    }
    errors.putIfAbsent(
        derivation.projectionId(),
        new RollupError(failure.getState(), requireNonNull(failure.getMessage())));
  }
}
