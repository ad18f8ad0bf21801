package dev.skipline.planner.plan;

import static dev.skipline.engine.plan.PlanExpressions.collectColumnIds;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.engine.plan.Plan;
import dev.skipline.planner.database.ColumnStatistics;
import dev.skipline.planner.database.TableStatistics;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The column IDs of one plan, and the tables, sources and broker functions that it names. */
public final class PlanContext {
  private final ExpressionFactory factory;
  private final Map<String, BrokerFunction> functions = new HashMap<>();
  private final Map<BrokerFunction, String> functionNames = new HashMap<>();
  private final Map<String, Table> tables = new HashMap<>();
  private final List<Supplier<Batch>> sources = new ArrayList<>();
  private final List<Plan> stages = new ArrayList<>();
  private final TableStatistics statistics;
  private final Map<List<Long>, ColumnStatistics> describedColumns = new HashMap<>();
  private final Set<BitSet> oversizedOutputs = new HashSet<>();
  private final Set<BitSet> failedLookupOutputs = new HashSet<>();
  private final Map<Integer, Long> foreignKeyLimits = new HashMap<>();
  private final Set<Long> hiddenTableIds = new HashSet<>();
  private int nextColumnId;
  private boolean hasSecurityBarrier;

  public PlanContext(ExpressionFactory factory) {
    this(factory, TableStatistics.NONE);
  }

  public PlanContext(ExpressionFactory factory, TableStatistics statistics) {
    this.statistics = statistics;
    this.factory = factory;
  }

  public ExpressionFactory getFactory() {
    return factory;
  }

  /** Records a table that a view reads, and that the session may not read in full. */
  public void markHiddenTable(long tableId) {
    hiddenTableIds.add(tableId);
  }

  public boolean isHiddenTable(long tableId) {
    return hiddenTableIds.contains(tableId);
  }

  public void markSecurityBarrier() {
    hasSecurityBarrier = true;
  }

  public boolean hasSecurityBarrier() {
    return hasSecurityBarrier;
  }

  /** Reserves {@code count} consecutive column IDs and returns the first. */
  public int allocateColumnIds(int count) {
    nextColumnId += count;
    return nextColumnId - count;
  }

  public ColumnReference allocateColumn(DataType type) {
    return new ColumnReference(allocateColumnIds(1), type);
  }

  /** Returns a new column for the value of each expression. */
  public List<ColumnReference> allocateColumns(List<? extends Expression> expressions) {
    List<ColumnReference> columns = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      columns.add(allocateColumn(expression.type()));
    }
    return columns;
  }

  /** Returns a scan of all columns. */
  public Plan.Scan createScan(Table table) {
    tables.put(table.schema().name(), table);
    List<Column> columns = table.schema().columns();
    int idOffset = allocateColumnIds(table.schema().lastColumnId() + 1);
    List<ColumnReference> outputs = new ArrayList<>(columns.size());
    for (Column column : columns) {
      outputs.add(new ColumnReference(idOffset + column.id(), column.type()));
    }
    return new Plan.Scan(table.schema().name(), idOffset, outputs);
  }

  public Table getTable(String name) {
    return requireNonNull(tables.get(name), name);
  }

  /** Returns a leaf whose {@code rows} are computed when an operator reads it. */
  public Plan.Source createSource(
      String name, Supplier<Batch> rows, List<ColumnReference> outputs) {
    sources.add(rows);
    return new Plan.Source(sources.size() - 1, name, outputs);
  }

  public Supplier<Batch> getSourceRows(Plan.Source source) {
    return sources.get(source.id());
  }

  /**
   * Records a plan that ran ahead of the rest, and returns the stage ID for its {@link Plan.Rows}.
   */
  public int addStage(Plan plan) {
    stages.add(plan);
    return stages.size() - 1;
  }

  /** Notes that the operator with the outputs of {@code plan} has too many rows for a stage. */
  public void markOversized(Plan plan) {
    oversizedOutputs.add(collectColumnIds(plan.outputs()));
  }

  public boolean isOversized(Plan plan) {
    return !oversizedOutputs.isEmpty()
        && oversizedOutputs.contains(collectColumnIds(plan.outputs()));
  }

  /** Notes that the operator with the outputs of {@code plan} does not suit a lookup table. */
  public void markFailedLookupTable(Plan plan) {
    failedLookupOutputs.add(collectColumnIds(plan.outputs()));
  }

  public boolean hasFailedLookupTable(Plan plan) {
    return !failedLookupOutputs.isEmpty()
        && failedLookupOutputs.contains(collectColumnIds(plan.outputs()));
  }

  public ColumnStatistics describeColumn(Table table, int columnId) {
    return describedColumns.computeIfAbsent(
        List.of(table.schema().id(), (long) columnId),
        _ -> statistics.describeColumn(table, columnId));
  }

  /** See {@link TableStatistics#getMaxCachedInputBytes}. */
  public long getMaxCachedInputBytes(String table) {
    return statistics.getMaxCachedInputBytes(getTable(table));
  }

  /** Notes that the column {@code columnId} is joined to a table of {@code rowCount} rows. */
  public void limitForeignKey(int columnId, long rowCount) {
    foreignKeyLimits.merge(columnId, rowCount, Math::max);
  }

  /** Returns the row count of the largest table that the column {@code columnId} is joined to. */
  public long getForeignKeyLimit(int columnId) {
    return foreignKeyLimits.getOrDefault(columnId, Long.MAX_VALUE);
  }

  public Plan getStage(int stageId) {
    return stages.get(stageId);
  }

  public Map<String, BrokerFunction> getBrokerFunctions() {
    return functions;
  }

  public Plan createProject(Plan input, List<Expression> expressions) {
    return new Plan.Project(input, expressions, allocateColumns(expressions));
  }

  public Call createBrokerCall(String name, BrokerFunction function, List<Expression> arguments) {
    // Calls of one function are equal, so that GROUP BY can match them, unless it is volatile.
    String uniqueName =
        function.isVolatile()
            ? BrokerExpressions.createName(functions.size(), name, true)
            : functionNames.computeIfAbsent(
                function, _ -> BrokerExpressions.createName(functions.size(), name, false));
    functions.put(uniqueName, function);
    return new Call(uniqueName, arguments, function.resultType());
  }

  public @Nullable BrokerFunction findBrokerFunction(Call call) {
    return functions.get(call.function());
  }

  /** Whether the expressions are equal but for being separate calls of volatile functions. */
  public boolean areEquivalent(Expression left, Expression right) {
    if (!(left instanceof Call first && right instanceof Call second)) {
      return left.equals(right);
    }
    BrokerFunction function = findBrokerFunction(first);
    return (first.function().equals(second.function())
            || (function != null && function.equals(findBrokerFunction(second))))
        && first.type().equals(second.type())
        && first.arguments().size() == second.arguments().size()
        && Streams.zip(first.arguments().stream(), second.arguments().stream(), this::areEquivalent)
            .allMatch(Boolean::booleanValue);
  }

  /**
   * Returns the first of {@code candidates} that is equivalent to {@code expression}, or else it.
   */
  public Expression findEquivalent(Expression expression, Collection<Expression> candidates) {
    return BrokerExpressions.isVolatile(expression)
        ? candidates.stream()
            .filter(candidate -> areEquivalent(candidate, expression))
            .findFirst()
            .orElse(expression)
        : expression;
  }
}
