package dev.skipline.broker;

import com.google.common.base.Ascii;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.DataType;
import dev.skipline.ingest.learning.Learner;
import dev.skipline.planner.access.workload.LookupTemplate;
import dev.skipline.planner.access.workload.Template;
import dev.skipline.planner.access.workload.WorkloadLog;
import dev.skipline.planner.database.VirtualTable;
import dev.skipline.rpc.Empty;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.stream.Stream;

/** The tables of schema {@code system} that show what the cluster learns from its traffic. */
record LearningTables(CatalogClient catalog) {
  private record TemplateRow(TableSchema table, WorkloadLog.TemplateUsage usage) {}

  private record ProjectionRow(
      Table table, LearnedProjection learned, WorkloadLog.ProjectionUsage usage) {
    PartSet getParts() {
      return table.getParts(learned.id());
    }

    Template getTemplate() {
      return Template.of(table.schema(), learned.projection());
    }
  }

  List<VirtualTable> listTables() {
    return List.of(
        defineSettings(),
        restrictToAdministrators(defineTemplates()),
        restrictToAdministrators(defineProjections()));
  }

  /** Keys and aggregates can have literals of any user's queries, which only ADMIN may see. */
  private static VirtualTable restrictToAdministrators(VirtualTable table) {
    return new VirtualTable(
        table.schemaName(),
        table.name(),
        table.columns(),
        (snapshot, rights) -> {
          rights.checkPrivilege(User.Privilege.ADMIN);
          return table.source().streamRows(snapshot, rights);
        });
  }

  private static VirtualTable defineSettings() {
    return new SystemTables.TableBuilder<CatalogState>()
        .addColumn("is_learning", DataType.BOOLEAN, state -> state.isLearning() ? 1L : 0L)
        .addColumn("budget_percent", DataType.BIGINT, state -> state.learning().budgetPercent())
        .addColumn(
            "threshold_seconds", DataType.DOUBLE, state -> state.learning().thresholdMillis() / 1e3)
        .addColumn(
            "half_life_seconds", DataType.DOUBLE, state -> state.learning().halfLifeMillis() / 1e3)
        .buildPublicTable("learning_settings", Stream::of);
  }

  private VirtualTable defineTemplates() {
    return new SystemTables.TableBuilder<TemplateRow>()
        .addColumn("table_name", DataType.TEXT, row -> row.table.name())
        .addColumn("kind", DataType.TEXT, row -> formatKind(row.usage.template()))
        .addColumn("definition", DataType.TEXT, row -> row.usage.template().formatText(row.table))
        .addColumn("query_count", DataType.DOUBLE, row -> row.usage.queryCount())
        .addColumn("cpu_seconds", DataType.DOUBLE, row -> row.usage.sumNanos() / 1e9)
        .buildPublicTable(
            "query_templates",
            state -> {
              WorkloadLog.Report report = fetchReport(state);
              return state.tables().values().stream()
                  .map(Table::schema)
                  .flatMap(schema ->
                      report.listUsages(schema).stream()
                          .map(usage -> new TemplateRow(schema, usage)));
            });
  }

  private VirtualTable defineProjections() {
    return new SystemTables.TableBuilder<ProjectionRow>()
        .addColumn("table_name", DataType.TEXT, row -> row.table.schema().name())
        .addColumn("name", DataType.TEXT, row -> row.learned.projection().name())
        .addColumn("kind", DataType.TEXT, row -> formatKind(row.getTemplate()))
        .addColumn("mode", DataType.TEXT, row -> Ascii.toLowerCase(row.learned.mode().name()))
        .addColumn(
            "definition", DataType.TEXT, row -> row.getTemplate().formatText(row.table.schema()))
        .addColumn(
            "max_day_count",
            DataType.INTEGER,
            row ->
                row.learned.dayCount() == LearnedProjection.ALL_DAYS
                    ? null
                    : (long) row.learned.dayCount())
        .addColumn(
            "day_count", DataType.INTEGER, row -> (long) row.getParts().getCalendarDays().size())
        .addColumn("row_count", DataType.BIGINT, row -> row.getParts().getRowCount())
        .addColumn(
            "byte_count",
            DataType.BIGINT,
            row -> CatalogState.countBytes(row.getParts().streamParts().toList()))
        .addColumn("query_count", DataType.DOUBLE, row -> row.usage.queryCount())
        .addColumn("saved_cpu_seconds", DataType.DOUBLE, row -> row.usage.savedNanos() / 1e9)
        .addColumn("build_error", DataType.TEXT, row -> row.learned.buildError())
        .buildPublicTable(
            "learned_projections",
            state -> {
              WorkloadLog.Report report = fetchReport(state);
              return state.tables().values().stream()
                  .flatMap(table ->
                      table.learnedProjections().stream()
                          .map(learned ->
                              new ProjectionRow(table, learned, report.getUsage(learned.id()))));
            });
  }

  private static String formatKind(Template template) {
    return template instanceof LookupTemplate ? "index" : "rollup";
  }

  private WorkloadLog.Report fetchReport(CatalogState state) {
    return state.isLearning()
        ? catalog.callLeader(Learner.GET_REPORT, Empty.INSTANCE)
        : WorkloadLog.Report.EMPTY;
  }
}
