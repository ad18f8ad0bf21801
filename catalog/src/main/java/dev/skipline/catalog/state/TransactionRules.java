package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Table;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.pcollections.PSortedMap;

/**
 * Applies the steps of a transaction, at its commit and on its session's copy of the state. The
 * states between steps keep the position and load version that precede the transaction.
 */
public final class TransactionRules {
  private TransactionRules() {}

  /** The state after a step, and how many IDs of each kind its new objects have taken. */
  public record StepResult(CatalogState state, int idCount, int projectionIdCount) {}

  /** Applies an uncommitted step, or throws its rejection. */
  public static StepResult applyStep(CatalogState state, CatalogCommand step, long timeMillis) {
    StateEditor editor = new StateEditor(state, new CatalogEntry("", timeMillis, step), true);
    editor.applyCommand();
    return new StepResult(
        editor.buildIntermediate(), editor.allocatedIdCount, editor.allocatedProjectionIdCount);
  }

  /**
   * Like {@link #applyStep} within the {@link TrialLimits}, for the first application of a step.
   */
  public static StepResult tryStep(CatalogState state, CatalogCommand step, long timeMillis) {
    return TrialLimits.runTrial(TrialLimits.MAX_CPU_TIME, () -> applyStep(state, step, timeMillis));
  }

  /** Returns {@code state} with a session's temporary tables, and their loads by table ID. */
  public static CatalogState addTables(
      CatalogState state,
      Collection<Table> tables,
      Map<Long, PSortedMap<String, LoadRecord>> loads) {
    StateEditor editor =
        new StateEditor(
            state, new CatalogEntry("", 0, new CatalogCommand.CommitTransaction(List.of())));
    tables.forEach(editor::putTable);
    editor.loads = editor.loads.plusAll(loads);
    return editor.buildIntermediate();
  }

  static CatalogState commitSteps(
      CatalogState previous, CatalogEntry entry, List<CatalogCommand> steps) {
    CatalogState state = previous;
    long loadVersion = previous.loadVersion();
    for (CatalogCommand step : steps) {
      StateEditor editor =
          new StateEditor(
              state,
              new CatalogEntry(entry.requestId(), entry.timeMillis(), step, entry.rulesVersion()),
              true);
      try {
        editor.applyCommand();
      } catch (SqlException rejection) {
        throw convertRejection(rejection);
      }
      loadVersion = Math.max(loadVersion, editor.loadVersion);
      state = editor.buildIntermediate();
    }
    StateEditor editor = new StateEditor(state, entry);
    editor.loadVersion = loadVersion;
    return editor.buildAccepted(loadVersion);
  }

  /** Returns the error of a step that an earlier state accepted, so another commit conflicts. */
  public static SqlException convertRejection(SqlException rejection) {
    return switch (rejection.getState()) {
      case INSUFFICIENT_PRIVILEGE,
          INVALID_AUTHORIZATION_SPECIFICATION,
          CLUSTER_UNAVAILABLE,
          INTERNAL_ERROR ->
          rejection;
      default ->
          rejection instanceof TransactionConflictException
              ? rejection
              : new TransactionConflictException(rejection.getMessage());
    };
  }

  static void checkTable(CatalogState state, CatalogCommand.CheckTable check) {
    TableSchema schema = state.getTable(check.tableId()).schema();
    if (schema.epoch() != check.schemaEpoch()) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "the columns, indexes or materialized views of table \"%s\" have changed",
          schema.name());
    }
    if (check.loadVersion() != null) {
      RowConflicts.checkNoNewRows(state, schema.id(), check.loadVersion(), _ -> true);
    }
    if (check.rowCount() != null && check.rowCount() != countRows(state.getTable(schema.id()))) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "rows of table \"%s\" were removed after this transaction copied the table",
          schema.name());
    }
  }

  static long countRows(Table table) {
    return table.getParts(Projection.BASE_ID).getRowCount();
  }
}
