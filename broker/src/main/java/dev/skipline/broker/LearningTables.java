package dev.skipline.broker;

import com.google.common.base.Ascii;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.DataType;
import dev.skipline.ingest.learning.Learner;
import dev.skipline.ingest.learning.RollupText;
import dev.skipline.planner.access.LookupTemplate;
import dev.skipline.planner.access.QueryTemplate;
import dev.skipline.planner.access.WorkloadLog;
import dev.skipline.planner.database.VirtualTable;
import dev.skipline.rpc.Empty;
import dev.skipline.sql.Identifiers;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The tables of schema {@code system} that show what the cluster learns from its traffic. */
record LearningTables(CatalogClient catalog) {
  private record TemplateRow(TableSchema table, WorkloadLog.TemplateUsage usage) {}

  private record ProjectionRow(
      Table table, LearnedProjection learned, WorkloadLog.ProjectionUsage usage) {
    PartSet getParts() {
      return table.getParts(learned.projection().id());
    }
  }

  List<VirtualTable> listTables() {
    return List.of(
        defineSettings(),
        restrictToAdministrators(defineTemplates()),
        restrictToAdministrators(defineProjections("learned_rollups", Projection.Rollup.class)),
        restrictToAdministrators(defineProjections("learned_indexes", Projection.Index.class)));
  }

  /** The aggregates can hold literals of other users' queries. */
  private static VirtualTable restrictToAdministrators(VirtualTable table) {
    return new VirtualTable(
        table.schemaName(),
        table.name(),
        table.columns(),
        (snapshot, user) ->
            user.hasPrivilege(User.Privilege.ADMIN)
                ? table.source().listRows(snapshot, user)
                : List.of());
  }

  private static VirtualTable defineSettings() {
    return new SystemTables.TableBuilder<LearningSettings>()
        .addColumn("budget_percent", DataType.BIGINT, LearningSettings::budgetPercent)
        .addColumn("cpu_percent", DataType.BIGINT, LearningSettings::cpuPercent)
        .addColumn("threshold_rows", DataType.BIGINT, LearningSettings::thresholdRows)
        .addColumn(
            "half_life_seconds", DataType.DOUBLE, settings -> settings.halfLifeMillis() / 1e3)
        .buildTable("learning_settings", state -> Stream.of(state.learning()));
  }

  private VirtualTable defineTemplates() {
    return new SystemTables.TableBuilder<TemplateRow>()
        .addColumn("table_name", DataType.TEXT, row -> row.table.name())
        .addColumn(
            "template",
            DataType.TEXT,
            row ->
                switch (row.usage.template()) {
                  case LookupTemplate template ->
                      formatIndex(
                          row.table, List.of(template.keyColumnId()), template.fetchedColumnIds());
                  case QueryTemplate template ->
                      RollupText.formatQuery(row.table, template.keys(), template.aggregates());
                })
        .addColumn("query_count", DataType.DOUBLE, row -> row.usage.queryCount())
        .addColumn(
            "day_rows",
            DataType.BIGINT,
            row -> Math.round(Arrays.stream(row.usage.dayRows()).sum()))
        .addColumn(
            "hour_rows",
            DataType.BIGINT,
            row -> Math.round(Arrays.stream(row.usage.hourRows()).sum()))
        .buildTable("query_templates", this::streamTemplates);
  }

  private Stream<TemplateRow> streamTemplates(CatalogState state) {
    return fetchReport().templates().stream()
        .flatMap(usage ->
            Stream.ofNullable(state.findTable(usage.template().tableId()))
                .filter(table -> usage.template().fitsSchema(table.schema()))
                .map(table -> new TemplateRow(table.schema(), usage)));
  }

  private VirtualTable defineProjections(String name, Class<? extends Projection> kind) {
    return new SystemTables.TableBuilder<ProjectionRow>()
        .addColumn("table_name", DataType.TEXT, row -> row.table.schema().name())
        .addColumn("name", DataType.TEXT, row -> row.learned.projection().name())
        .addColumn("mode", DataType.TEXT, row -> Ascii.toLowerCase(row.learned.mode().name()))
        .addColumn(
            "definition",
            DataType.TEXT,
            row ->
                switch (row.learned.projection()) {
                  case Projection.Rollup rollup -> rollup.definition();
                  case Projection.Index index ->
                      formatIndex(
                          row.table.schema(), index.keyColumnIds(), index.includedColumnIds());
                })
        .addColumn(
            "day_count", DataType.INTEGER, row -> (long) row.getParts().getPartsByDay().size())
        .addColumn("row_count", DataType.BIGINT, row -> row.getParts().getRowCount())
        .addColumn(
            "byte_count",
            DataType.BIGINT,
            row -> CatalogState.countBytes(row.getParts().streamParts().toList()))
        .addColumn("query_count", DataType.DOUBLE, row -> row.usage.queryCount())
        .addColumn("saved_rows", DataType.BIGINT, row -> Math.round(row.usage.savedRows()))
        .addColumn("build_error", DataType.TEXT, row -> row.learned.buildError())
        .buildTable(
            name,
            state -> {
              WorkloadLog.Report report = fetchReport();
              return state.tables().values().stream()
                  .flatMap(table ->
                      table.learnedProjections().stream()
                          .filter(learned -> kind.isInstance(learned.projection()))
                          .map(learned ->
                              new ProjectionRow(table, learned, report.getUsage(learned))));
            });
  }

  /** Returns the columns as CREATE INDEX lists them. */
  private static String formatIndex(
      TableSchema table, List<Integer> keyIds, List<Integer> includedIds) {
    Function<List<Integer>, String> formatColumns =
        ids ->
            ids.stream()
                .map(id -> Identifiers.quoteIdentifier(table.getColumn(id).name()))
                .collect(Collectors.joining(", ", "(", ")"));
    return formatColumns.apply(keyIds)
        + (includedIds.isEmpty() ? "" : " INCLUDE " + formatColumns.apply(includedIds));
  }

  private WorkloadLog.Report fetchReport() {
    return catalog.callLeader(Learner.GET_REPORT, Empty.INSTANCE);
  }
}
