package dev.skipline.planner.binder;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.sql.Query;
import dev.skipline.sql.QueryBody;
import dev.skipline.sql.QueryBody.SetOperator;
import dev.skipline.sql.SqlErrors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds a recursive CTE. The broker plans and runs the recursive term once per iteration, with the
 * previous iteration's rows as a small join input, until it returns no new row.
 */
final class RecursiveQuery {
  private final BindContext context;
  private final Query.CommonTable definition;
  private final EnclosingScope enclosing;
  private final boolean removesDuplicates;
  private final Query firstTerm;
  private final Query recursiveTerm;
  private final List<String> names;
  private final List<DataType> types;
  private final List<StringType> stringTypes;
  private boolean readsWorkingTable;

  RecursiveQuery(BindContext context, Query.CommonTable definition, EnclosingScope enclosing) {
    this.context = context;
    this.definition = definition;
    this.enclosing = enclosing;
    Query query = definition.query();
    if (!(query.body() instanceof QueryBody.SetOperation(var operator, var operands))
        || !(operator == SetOperator.UNION || operator == SetOperator.UNION_ALL)) {
      throw createFormError();
    }
    if (!query.order().isEmpty() || query.limit() != null || query.offset() != null) {
      throw SqlErrors.createUnsupportedError("ORDER BY, LIMIT or OFFSET in a recursive query");
    }
    removesDuplicates = operator == SetOperator.UNION;
    firstTerm = combineOperands(query, operator, operands.subList(0, operands.size() - 1));
    recursiveTerm = combineOperands(query, SetOperator.UNION_ALL, List.of(operands.getLast()));
    BoundQuery first = bindFirstTerm(context.startCheckingPass());
    names = first.names();
    stringTypes = first.stringTypes();
    types = first.plan().outputs().stream().map(column -> removeModifiers(column.type())).toList();
    checkRecursiveTerm();
  }

  private static DataType removeModifiers(DataType type) {
    return ObjectIdentifiers.findCommonType(List.of(type), Parameters.removeModifiers(type));
  }

  private static Query combineOperands(Query query, SetOperator operator, List<Query> operands) {
    return operands.size() == 1 && query.commonTables().isEmpty()
        ? operands.getFirst()
        : new Query(
            query.commonTables(),
            new QueryBody.SetOperation(operator, operands),
            List.of(),
            null,
            null);
  }

  BoundQuery bindQuery() {
    context.markUnrepeatable();
    return new BoundQuery(createSource(context, this::computeRows), names, Map.of(), stringTypes);
  }

  private void checkRecursiveTerm() {
    BoundQuery term = bindRecursiveTerm(context.startCheckingPass(), new Batch(0, List.of()));
    if (!readsWorkingTable) {
      throw createFormError();
    }
    List<Expression> values = QueryBinder.listOutputValues(term);
    if (values.size() != types.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "each UNION query must have the same number of columns");
    }
    for (int index = 0; index < types.size(); index++) {
      DataType type = types.get(index);
      DataType commonType = context.factory.findCommonType(List.of(type, values.get(index).type()));
      if (!removeModifiers(commonType).equals(type)) {
        throw SqlException.of(
            SqlState.DATATYPE_MISMATCH,
            "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall",
            definition.name(),
            index + 1,
            type,
            commonType);
      }
    }
  }

  private Batch computeRows() {
    Correlation runner = new Correlation(context, _ -> null);
    Set<List<@Nullable Object>> seenRows = new HashSet<>();
    List<Batch> iterations = new ArrayList<>();
    do {
      Batch rows =
          runner.runQuery(
              List.of(),
              (pass, _) -> {
                BoundQuery term =
                    iterations.isEmpty()
                        ? bindFirstTerm(pass)
                        : bindRecursiveTerm(pass, iterations.getLast());
                Plan plan = new QueryBinder(pass).castOutputs(term, types);
                return removesDuplicates ? Plan.Aggregate.removeDuplicates(plan) : plan;
              });
      iterations.add(removesDuplicates ? selectNewRows(rows, seenRows) : rows);
    } while (iterations.getLast().rowCount() > 0);
    context.environment.getMemory().reserveBytes(Batch.sumBytes(iterations));
    return Vectors.concatenateBatches(types, iterations);
  }

  private Batch selectNewRows(Batch rows, Set<List<@Nullable Object>> seenRows) {
    context.environment.getMemory().reserveBytes(RowSet.estimateBytes(rows));
    int[] newRows =
        IntStream.range(0, rows.rowCount())
            .filter(row -> seenRows.add(RowSet.normalizeRow(rows, row)))
            .toArray();
    return rows.selectRows(newRows, newRows.length);
  }

  private BoundQuery bindFirstTerm(BindContext pass) {
    return bindTerm(
        pass,
        firstTerm,
        _ -> {
          throw createFormError();
        });
  }

  private BoundQuery bindRecursiveTerm(BindContext pass, Batch workingTable) {
    return bindTerm(
        pass,
        recursiveTerm,
        referencePass -> {
          readsWorkingTable = true;
          return Relation.of(
                  createSource(referencePass, () -> workingTable), null, names, stringTypes)
              .withAlias(definition.name(), definition.columnNames());
        });
  }

  private BoundQuery bindTerm(
      BindContext pass, Query term, Function<BindContext, Relation> selfReference) {
    return new QueryBinder(pass)
        .bindQuery(term, enclosing.addCommonTable(definition.name(), selfReference));
  }

  private Plan createSource(BindContext pass, Supplier<Batch> rows) {
    return pass.plans.createSource(
        definition.name(), rows, types.stream().map(pass.plans::allocateColumn).toList());
  }

  private SqlException createFormError() {
    return SqlException.of(
        SqlState.INVALID_RECURSION,
        "recursive query \"%s\" does not have the form non-recursive-term UNION [ALL] recursive-term",
        definition.name());
  }
}
