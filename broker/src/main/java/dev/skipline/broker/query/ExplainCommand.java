package dev.skipline.broker.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import dev.skipline.broker.settings.SettingValues;
import dev.skipline.broker.statement.RunningStatement;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.plan.PlanFormatter;
import dev.skipline.sql.SqlErrors;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import tools.jackson.databind.json.JsonMapper;

/** EXPLAIN with its options. */
public record ExplainCommand(boolean analyze, boolean json) {
  public static final List<Column> COLUMNS = List.of(new Column(1, "QUERY PLAN", DataType.TEXT));

  public static ExplainCommand ofOptions(Map<String, String> options) {
    for (String name : options.keySet()) {
      if (!name.equals("analyze") && !name.equals("format")) {
        throw SqlErrors.createUnsupportedError("EXPLAIN option \"" + name + "\"");
      }
    }
    String format = Ascii.toLowerCase(options.getOrDefault("format", "text"));
    if (!format.equals("text") && !format.equals("json")) {
      throw SqlErrors.createUnsupportedError("EXPLAIN format \"" + format + "\"");
    }
    return new ExplainCommand(
        SettingValues.parseBooleanOption("analyze", options.getOrDefault("analyze", "off")),
        format.equals("json"));
  }

  /** Returns a row per line, or one row that holds a JSON object. */
  public Batch explainQuery(
      Supplier<QueryProcessor.PlannedQuery> planner, RunningStatement statement) {
    QueryStatistics statistics = statement.getContext().getStatistics();
    QueryProcessor.PlannedQuery query = planner.get();
    if (statistics.isRestricted()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: EXPLAIN of a view needs the SELECT privilege on everything that it reads");
    }
    Map<String, Object> figures = new LinkedHashMap<>();
    if (analyze) {
      figures.put("load_version", statement.getLoadVersion());
      figures.put("rows_returned", countRows(query));
      CpuScheduler.chargeCurrentSlice();
      figures.putAll(statistics.listFigures());
      figures.put("total_ms", QueryStatistics.toMillis(statement.getElapsedNanos()));
    }
    List<String> lines = formatPlan(query.plan(), query.scheduler(), statement);
    for (StageScheduler.ExecutablePlan subquery : query.scheduler().listSubqueries()) {
      lines.add("Subquery");
      lines.addAll(
          formatPlan(subquery, query.scheduler(), statement).stream()
              .map(line -> "  " + line)
              .toList());
    }
    if (json) {
      figures.put("plan", lines);
      lines =
          List.of(JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsString(figures));
    } else {
      for (Map.Entry<String, Object> figure : figures.entrySet()) {
        if (figure.getKey().equals("stages")) {
          for (Map<String, Object> stage : statistics.listStageFigures()) {
            lines.addAll(formatStage(stage));
          }
        } else {
          lines.add(figure.getKey() + ": " + figure.getValue());
        }
      }
    }
    return new Batch(lines.size(), List.of(VectorBuilder.buildVector(DataType.TEXT, lines)));
  }

  /** Returns a line for the stage, and one for each of its slowest nodes. */
  private static List<String> formatStage(Map<String, Object> stage) {
    List<?> nodes = (List<?>) requireNonNull(stage.remove("slowest_nodes"));
    Joiner.MapJoiner joiner = Joiner.on(", ").withKeyValueSeparator(": ");
    List<String> lines = new ArrayList<>(List.of(joiner.join(stage)));
    for (Object node : nodes) {
      lines.add("  " + joiner.join((Map<?, ?>) node));
    }
    return lines;
  }

  public StageScheduler.Mode getMode() {
    return analyze ? StageScheduler.Mode.EXPLAIN_ANALYZE : StageScheduler.Mode.EXPLAIN;
  }

  private static List<String> formatPlan(
      StageScheduler.ExecutablePlan plan, StageScheduler scheduler, RunningStatement statement) {
    return PlanFormatter.formatPlan(
        plan.plan(),
        plan.context(),
        stage -> scheduler.fragmentPlan(stage, false, plan.context()),
        scan -> statement.getSnapshot().explainQuery(scan, statement.getContext()));
  }

  private static long countRows(QueryProcessor.PlannedQuery query) {
    long rowCount = 0;
    try (BatchCursor cursor = query.openCursor()) {
      for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
        rowCount += batch.rowCount();
      }
    }
    return rowCount;
  }
}
