package dev.skipline.planner.plan;

import com.google.common.base.Ascii;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.planner.database.TableQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Describes an optimized plan for EXPLAIN: a line per operator, with its inputs indented. */
public final class PlanFormatter {
  private static final int MAX_EXPRESSION_LENGTH = 300;

  private final Function<TableQuery, List<String>> scanDescriber;
  private final Map<Integer, String> columnNames = new HashMap<>();
  private final List<String> lines = new ArrayList<>();

  private PlanFormatter(Function<TableQuery, List<String>> scanDescriber) {
    this.scanDescriber = scanDescriber;
  }

  public static List<String> formatPlan(
      Plan plan, Function<TableQuery, List<String>> scanDescriber) {
    PlanFormatter formatter = new PlanFormatter(scanDescriber);
    formatter.addOperator(plan, "");
    return formatter.lines;
  }

  /** Inputs are visited first because they name the columns that their consumer reads. */
  private void addOperator(Plan plan, String indent) {
    int lineIndex = lines.size();
    lines.add("");
    String inputIndent = indent + "  ";
    plan.getInputs().forEach(input -> addOperator(input, inputIndent));
    if (plan instanceof Plan.HashJoin join) {
      addOperator(join.build().plan(), inputIndent);
    } else if (plan instanceof Plan.RemoteScan scan) {
      describeScan(scan).forEach(detail -> lines.add(inputIndent + detail));
    }
    lines.set(lineIndex, indent + describeOperator(plan));
  }

  private String describeOperator(Plan plan) {
    IntFunction<String> names = id -> columnNames.getOrDefault(id, "#" + id);
    return switch (plan) {
      case Plan.RemoteScan scan -> "Storage scan of " + scan.query().table().schema().name();
      case Plan.Source source -> "Broker scan of " + source.name();
      case Plan.Values values -> "Values: " + values.rows().size() + " rows";
      case Plan.Selection selection ->
          "Filter: " + String.join(" AND ", formatExpressions(selection.conjuncts(), names));
      case Plan.Project project ->
          "Project: "
              + nameColumns(project.outputs(), formatExpressions(project.expressions(), names));
      case Plan.Unnest unnest ->
          "Unnest: " + nameColumns(unnest.elements(), formatExpressions(unnest.arrays(), names));
      case Plan.Aggregate aggregate ->
          describeGroups(aggregate.groups(), aggregate.outputs(), names);
      case Plan.Sort sort -> describeOrder(sort.order(), sort.limit(), names);
      case Plan.Limit limit ->
          "Limit: "
              + (limit.count() == ScanOutput.NO_LIMIT ? "all" : limit.count())
              + (limit.offset() > 0 ? " offset " + limit.offset() : "");
      case Plan.DistinctOn distinct ->
          "Distinct on: " + String.join(", ", formatExpressions(distinct.keys(), names));
      case Plan.Window window -> {
        AggregateCall aggregate = window.call().aggregate();
        String function =
            aggregate == null
                ? Ascii.toLowerCase(window.call().kind().name())
                : formatAggregate(aggregate, names);
        yield "Window: " + nameColumns(List.of(window.result()), List.of(function + " OVER (...)"));
      }
      case Plan.HashJoin join ->
          "Hash join ("
              + join.kind()
              + "): "
              + String.join(
                  ", ",
                  formatExpressions(
                      PlanExpressions.concatenate(join.keys(), join.conditions()), names));
      case Plan.Union _ -> "Union all";
      case Plan.Scan _, Plan.Join _ -> throw new IllegalArgumentException("plan is not optimized");
    };
  }

  private List<String> describeScan(Plan.RemoteScan scan) {
    TableQuery query = scan.query();
    IntFunction<String> names = id -> query.table().schema().getColumn(id).name();
    List<String> details = new ArrayList<>();
    if (query.output() instanceof ScanOutput.Groups groups) {
      details.add(describeGroups(groups, scan.outputs(), names));
      GroupSelection selection = query.groupSelection();
      if (!selection.conjuncts().isEmpty()) {
        details.add(
            "Having: "
                + formatExpression(
                    Expressions.combineConjuncts(selection.conjuncts()),
                    index -> "$" + (index + 1)));
      }
      if (!selection.order().isEmpty()) {
        details.add(
            describeOrder(
                selection.order(), selection.limit(), index -> String.valueOf(index + 1)));
      }
    } else if (query.output() instanceof ScanOutput.Rows rows) {
      List<String> columns = formatExpressions(rows.columns(), names);
      details.add("Output: " + nameColumns(scan.outputs(), columns));
      if (rows.limit() != ScanOutput.NO_LIMIT) {
        details.add(
            rows.order().isEmpty()
                ? "Limit: " + rows.limit()
                : describeOrder(rows.order(), rows.limit(), columns::get));
      }
    }
    if (!query.predicate().equals(Expression.TRUE)) {
      details.add("Filter: " + formatExpression(query.predicate(), names));
    }
    details.addAll(scanDescriber.apply(query));
    return details;
  }

  private String describeGroups(
      ScanOutput.Groups groups, List<ColumnReference> outputs, IntFunction<String> names) {
    int keyCount = groups.keys().size();
    List<String> aggregates =
        groups.aggregates().stream().map(call -> formatAggregate(call, names)).toList();
    String keys =
        nameColumns(outputs.subList(0, keyCount), formatExpressions(groups.keys(), names));
    if (aggregates.isEmpty()) {
      return "Distinct: " + keys;
    }
    return "Aggregate: "
        + nameColumns(outputs.subList(keyCount, outputs.size()), aggregates)
        + (keyCount == 0 ? "" : " by " + keys);
  }

  private static String describeOrder(List<SortKey> order, long limit, IntFunction<String> names) {
    StringJoiner keys =
        new StringJoiner(", ", limit == ScanOutput.NO_LIMIT ? "Sort: " : "Top " + limit + ": ", "");
    for (SortKey key : order) {
      String nullOrder = key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST";
      keys.add(
          names.apply(key.column())
              + (key.descending() ? " DESC" : "")
              + (key.nullsFirst() == key.descending() ? "" : nullOrder));
    }
    return keys.toString();
  }

  private String nameColumns(List<ColumnReference> columns, List<String> names) {
    for (int index = 0; index < columns.size(); index++) {
      columnNames.put(columns.get(index).column(), names.get(index));
    }
    return String.join(", ", names);
  }

  private static String formatAggregate(AggregateCall call, IntFunction<String> names) {
    return Ascii.toLowerCase(call.function().name())
        + (call.distinct() ? "(DISTINCT " : "(")
        + (call.arguments().isEmpty()
            ? "*"
            : String.join(", ", formatExpressions(call.arguments(), names)))
        + (call.filter().equals(Expression.TRUE)
            ? ")"
            : ") FILTER (WHERE " + formatExpression(call.filter(), names) + ")");
  }

  private static List<String> formatExpressions(
      List<? extends Expression> expressions, IntFunction<String> names) {
    return expressions.stream().map(expression -> formatExpression(expression, names)).toList();
  }

  private static String formatExpression(Expression expression, IntFunction<String> names) {
    return Ascii.truncate(Expressions.toSql(expression, names), MAX_EXPRESSION_LENGTH, "...");
  }
}
