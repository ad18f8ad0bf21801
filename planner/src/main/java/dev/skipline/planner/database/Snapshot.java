package dev.skipline.planner.database;

import dev.skipline.core.join.LookupTable;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.Plan;
import dev.skipline.planner.fragment.FragmentedPlan;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One load version of all tables. Its files are not deleted while it is open. */
public interface Snapshot extends AutoCloseable {
  long getLoadVersion();

  /** Returns the tables by stored name. */
  Map<String, Table> getTables();

  default @Nullable TableSchema findTable(long tableId) {
    return getTables().values().stream()
        .map(Table::schema)
        .filter(table -> table.id() == tableId)
        .findFirst()
        .orElse(null);
  }

  default Namespace getNamespace() {
    return Namespace.INITIAL;
  }

  /** Returns the protocol version that every node speaks. */
  default int getFeatureLevel() {
    return 0;
  }

  /** Returns the users by name. */
  Map<String, User> getUsers();

  /** Chooses projections, prunes, scans and merges. Closing the cursor cancels remaining work. */
  BatchCursor executeQuery(TableQuery query, QueryContext context);

  /**
   * Returns all rows of {@code query} as {@code reader} does, or as an earlier statement read them.
   */
  default @Nullable Batch readJoinInput(
      TableQuery query, QueryContext context, Supplier<@Nullable Batch> reader) {
    return reader.get();
  }

  /** Like {@link #readJoinInput}, for a table whose key is output number {@code keyIndex}. */
  default @Nullable LookupTable readLookupTable(
      TableQuery query,
      int keyIndex,
      QueryContext context,
      Supplier<@Nullable LookupTable> builder) {
    return builder.get();
  }

  /**
   * Returns the rows of {@code plan} as {@code source} does, or as an earlier statement got them.
   */
  default BatchCursor readPlanResult(
      Plan plan,
      boolean usesExchange,
      Function<String, Table> tables,
      QueryContext context,
      Supplier<BatchCursor> source) {
    return source.get();
  }

  /** Describes for EXPLAIN how {@link #executeQuery} would read the table, a line per step. */
  List<String> explainQuery(TableQuery query, QueryContext context);

  /** Whether storage nodes can run fragments, so that {@link #executeGather} may be called. */
  default boolean runsFragments() {
    return false;
  }

  /** Runs the stages of {@code gather}. Closing the cursor frees their outputs. */
  default BatchCursor executeGather(
      FragmentedPlan.Gather gather, BrokerPlans plans, QueryContext context) {
    throw new IllegalStateException("the snapshot has no storage nodes");
  }

  default TableStatistics getStatistics(QueryContext context) {
    return TableStatistics.NONE;
  }

  @Override
  void close();
}
