package dev.skipline.planner.session;

import com.google.common.base.Ascii;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.plan.PlanFormatter;
import dev.skipline.planner.sql.SqlErrors;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import tools.jackson.databind.json.JsonMapper;

/** EXPLAIN with its options. */
record ExplainCommand(boolean analyze, boolean json) {
  static final List<Column> COLUMNS = List.of(new Column(1, "QUERY PLAN", DataType.TEXT));

  static ExplainCommand ofOptions(Map<String, String> options) {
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
  Batch explainQuery(Supplier<QueryProcessor.PlannedQuery> planner, RunningStatement statement) {
    QueryStatistics statistics = statement.context.getStatistics();
    long planningStart = System.nanoTime();
    QueryProcessor.PlannedQuery query = planner.get();
    // The elapsed time already includes the pruning for subqueries and small join inputs.
    statistics.addCount(
        QueryStatistics.Counter.PLANNING_NANOS,
        System.nanoTime()
            - planningStart
            - statistics.getCount(QueryStatistics.Counter.PLANNING_NANOS));
    Map<String, Object> figures = new LinkedHashMap<>();
    if (analyze) {
      figures.put("load_version", statement.getLoadVersion());
      figures.put("rows_returned", countRows(query));
      figures.putAll(statistics.listFigures());
      figures.put("total_ms", QueryStatistics.toMillis(statement.getElapsedNanos()));
    }
    List<String> lines =
        PlanFormatter.formatPlan(
            query.plan(), scan -> statement.getSnapshot().explainQuery(scan, statement.context));
    if (json) {
      figures.put("plan", lines);
      lines =
          List.of(JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsString(figures));
    } else {
      lines.addAll(
          figures.entrySet().stream()
              .map(figure -> figure.getKey() + ": " + figure.getValue())
              .toList());
    }
    return new Batch(lines.size(), List.of(VectorBuilder.buildVector(DataType.TEXT, lines)));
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
