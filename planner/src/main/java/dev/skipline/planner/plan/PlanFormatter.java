package dev.skipline.planner.plan;

import com.google.common.base.Ascii;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.TextTruncation;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.exchange.RowFilter;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.planner.fragment.FragmentedPlan;
import dev.skipline.planner.fragment.StagePlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Describes an optimized plan for EXPLAIN: a line per operator, with its inputs indented. */
public final class PlanFormatter {
  private static final int MAX_EXPRESSION_LENGTH = 300;

  private final PlanContext context;
  private final Function<Plan, FragmentedPlan> fragmenter;
  private final Function<TableQuery, List<String>> scanDescriber;
  private final Map<Integer, String> columnNames = new HashMap<>();
  private final List<String> lines = new ArrayList<>();

  /** Adds the lines of input number {@code index} of a fragment or broker plan. */
  private interface InputFormatter {
    void addInput(int index, String indent);
  }

  private PlanFormatter(
      PlanContext context,
      Function<Plan, FragmentedPlan> fragmenter,
      Function<TableQuery, List<String>> scanDescriber) {
    this.context = context;
    this.fragmenter = fragmenter;
    this.scanDescriber = scanDescriber;
  }

  /** {@code fragmenter} cuts {@code plan} and the plans of its stages as their execution does. */
  public static List<String> formatPlan(
      Plan plan,
      PlanContext context,
      Function<Plan, FragmentedPlan> fragmenter,
      Function<TableQuery, List<String>> scanDescriber) {
    PlanFormatter formatter = new PlanFormatter(context, fragmenter, scanDescriber);
    formatter.addPlan(plan, "");
    return formatter.lines;
  }

  private void addPlan(Plan plan, String indent) {
    FragmentedPlan fragmented = fragmenter.apply(plan);
    addBrokerPlan(fragmented.plan(), fragmented, indent);
  }

  private void addBrokerPlan(Plan plan, FragmentedPlan whole, String indent) {
    addOperator(
        plan,
        indent,
        (index, inputIndent) -> addStage(whole.gathers().get(index).stage(), whole, inputIndent));
  }

  /** Inputs are visited first because they name the columns that their consumer reads. */
  private void addLine(
      String indent, Consumer<String> inputFormatter, Supplier<String> description) {
    int lineIndex = lines.size();
    lines.add("");
    inputFormatter.accept(indent + "  ");
    lines.set(lineIndex, indent + description.get());
  }

  private void addOperator(Plan plan, String indent, InputFormatter inputs) {
    if (Fragment.findInputIndex(plan) >= 0) {
      inputs.addInput(Fragment.findInputIndex(plan), indent);
      return;
    }
    addLine(
        indent,
        inputIndent -> {
          (plan instanceof Plan.Speculation speculation
                  ? List.of(speculation.input())
                  : plan.getInputs())
              .forEach(input -> addOperator(input, inputIndent, inputs));
          if (plan instanceof Plan.Rows rows) {
            addPlan(context.getStage(rows.stageId()), inputIndent);
          } else if (plan instanceof Plan.RemoteScan scan) {
            describeScan(scan).forEach(detail -> lines.add(inputIndent + detail));
          }
        },
        () -> describeOperator(plan));
  }

  private void addStage(StagePlan stage, FragmentedPlan whole, String indent) {
    Consumer<String> inputFormatter =
        inputIndent -> stage.getInputs().forEach(input -> addStage(input, whole, inputIndent));
    switch (stage) {
      case StagePlan.Scan(var scan, Fragment fragment, _) ->
          addFragment(
              fragment, indent, (_, inputIndent) -> addBrokerPlan(scan, whole, inputIndent));
      case StagePlan.Compute compute ->
          addFragment(
              compute.fragment(),
              indent,
              (index, inputIndent) -> addStage(compute.inputs().get(index), whole, inputIndent));
      case StagePlan.Groups(var scan) ->
          addLine(
              indent,
              inputIndent -> addBrokerPlan(scan, whole, inputIndent),
              () -> "Exchange: hash of the group keys, unless the groups fit the broker");
      case StagePlan.Broker(Plan plan, Partitioning partitioning) ->
          addLine(
              indent,
              inputIndent -> addBrokerPlan(plan, whole, inputIndent),
              () -> describeExchange(partitioning) + ", from the broker");
      case StagePlan.Range range ->
          addLine(
              indent,
              inputFormatter,
              () ->
                  "Exchange: ranges of "
                      + String.join(
                          ", ",
                          range.order().stream().map(key -> getColumnName(key.column())).toList()));
      case StagePlan.Union _ -> addLine(indent, inputFormatter, () -> "Union all");
    }
  }

  private void addFragment(Fragment fragment, String indent, InputFormatter inputs) {
    addLine(
        indent,
        taskIndent ->
            addOperator(
                fragment.taskPlan(),
                taskIndent,
                (_, bucketIndent) -> addOperator(fragment.bucketPlan(), bucketIndent, inputs)),
        () -> describeExchange(fragment.partitioning()));
  }

  private String describeExchange(Partitioning partitioning) {
    return "Exchange: "
        + switch (partitioning) {
          case Partitioning.Single _ -> "gather";
          case Partitioning.RoundRobin _ -> "round robin";
          case Partitioning.Range _ -> "ranges";
          case Partitioning.SubBuckets _ -> "sub-buckets";
          case Partitioning.Hash hash ->
              (hash.followsIndex() ? "index buckets of " : "hash of ")
                  + String.join(", ", formatExpressions(hash.keys(), this::getColumnName))
                  + (hash.filter() instanceof RowFilter.FirstRows first
                      ? ", for the first " + first.limit() + " rows of each"
                      : "");
        };
  }

  private String getColumnName(int id) {
    return columnNames.getOrDefault(id, "#" + id);
  }

  private String describeOperator(Plan plan) {
    IntFunction<String> names = this::getColumnName;
    return switch (plan) {
      case Plan.RemoteScan scan -> "Storage scan of " + scan.table();
      case Plan.Source source -> "Broker scan of " + source.name();
      case Plan.Rows rows -> "Stage result: " + rows.rows().rowCount() + " rows";
      case Plan.PartialAggregate aggregate -> {
        List<String> keys = formatExpressions(aggregate.groups().keys(), names);
        yield "Partial aggregate"
            + (keys.isEmpty()
                ? ""
                : " by " + nameColumns(aggregate.outputs().subList(0, keys.size()), keys));
      }
      case Plan.FinalAggregate aggregate ->
          describeGroups(aggregate.groups(), aggregate.outputs(), names);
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
                      PlanExpressions.concatenate(join.leftKeys(), join.conditions()), names));
      case Plan.Speculation _ -> "Speculation: repeated without the split if a value fails";
      case Plan.Union _ -> "Union all";
      case Plan.Scan _, Plan.Join _ -> throw new IllegalArgumentException("plan is not optimized");
    };
  }

  private List<String> describeScan(Plan.RemoteScan scan) {
    TableQuery query = TableQuery.of(context.getTable(scan.table()), scan);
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

  public static String formatAggregate(AggregateCall call, IntFunction<String> names) {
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

  public static String formatExpression(Expression expression, IntFunction<String> names) {
    return TextTruncation.truncateText(
        Expressions.toSql(expression, names), MAX_EXPRESSION_LENGTH, "...");
  }
}
