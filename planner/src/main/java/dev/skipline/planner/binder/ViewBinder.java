package dev.skipline.planner.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.MapMaker;
import dev.skipline.core.access.ViewDefinition;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.TimeZones;
import dev.skipline.engine.plan.Plan;
import dev.skipline.planner.optimizer.SecurityBarriers;
import dev.skipline.sql.ColumnNames;
import dev.skipline.sql.Identifiers;
import dev.skipline.sql.Query;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlParser;
import dev.skipline.sql.ViewText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Converts between the text of a view, its definition and its plan. */
public final class ViewBinder {
  /** By identity. The passes of a statement must see one tree, which keys subquery results. */
  private static final Map<ViewDefinition, Query> PARSED_QUERIES =
      new MapMaker().weakKeys().makeMap();

  private ViewBinder() {}

  /**
   * Resolves the names in {@code queryText} for the session's user, who must be able to run it.
   *
   * @param columnNames replace the names of the leading outputs
   */
  public static ViewDefinition bindDefinition(
      String queryText,
      List<String> columnNames,
      boolean usesInvokerRights,
      BindingEnvironment environment) {
    ViewText text = ViewText.parse(queryText);
    Set<String> usedNames = ColumnNames.collectReadNames(text.query());
    Map<String, ViewDefinition.Reference> references = new HashMap<>();
    var scope =
        new ViewScope(
            environment.getFactory(),
            null,
            (name, pass) ->
                references.compute(
                    name.toSql(),
                    (_, known) ->
                        addOffset(
                            known != null ? known : resolveReference(name, usedNames, pass),
                            text.offsets().getOrDefault(name, -1))));
    // Without values, a parameter is an error and privileges are checked.
    BindContext context =
        new BindContext(environment, Parameters.ofValues(List.of()))
            .startCheckingPass()
            .enterView(scope);
    List<Column> columns =
        new ArrayList<>(
            new QueryBinder(context).bindQuery(text.query(), EnclosingScope.NONE).listColumns());
    if (columnNames.size() > columns.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
    }
    for (int index = 0; index < columnNames.size(); index++) {
      columns.set(index, new Column(index + 1, columnNames.get(index), columns.get(index).type()));
    }
    Identifiers.checkDistinctColumns(Lists.transform(columns, Column::name));
    return new ViewDefinition(
        queryText,
        List.copyOf(columns),
        !columnNames.isEmpty(),
        environment.getFactory().getZone().getId(),
        usesInvokerRights,
        Map.copyOf(references));
  }

  private static ViewDefinition.Reference resolveReference(
      RelationName name, Set<String> usedNames, BindContext context) {
    NamedRelation relation =
        RelationBinder.checkFound(context.environment.findRelation(name), name);
    if (relation.name().isTemporary()) {
      throw SqlErrors.createUnsupportedError("a view of a temporary table");
    }
    List<Column> columns =
        switch (relation) {
          case NamedRelation.Computed computed -> computed.columns();
          case NamedRelation.Stored stored -> stored.table().schema().columns();
          case NamedRelation.View view -> view.definition().columns();
          case NamedRelation.MaterializedView view ->
              RollupBinder.bindView(view.table(), view.rollup(), context).listColumns();
        };
    return new ViewDefinition.Reference(
        relation.name().toStoredName(),
        columns.stream()
            .filter(
                column -> usedNames.contains(ColumnNames.ALL) || usedNames.contains(column.name()))
            .toList(),
        List.of());
  }

  private static ViewDefinition.Reference addOffset(
      ViewDefinition.Reference reference, int offset) {
    return new ViewDefinition.Reference(
        reference.storedName(),
        reference.columns(),
        Stream.concat(reference.offsets().stream(), Stream.of(offset))
            .filter(each -> each >= 0)
            .distinct()
            .toList());
  }

  /** Returns the rows of {@code view}, behind a barrier if it runs with its owner's rights. */
  static Plan bindView(NamedRelation.View view, BindContext context) {
    ViewDefinition definition = view.definition();
    var scope =
        new ViewScope(
            context
                .environment
                .getFactory()
                .withLiteralZone(TimeZones.parseName(definition.timeZone())),
            definition.usesInvokerRights() ? null : view.name(),
            (name, _) -> requireNonNull(definition.references().get(name.toSql())));
    QueryBinder binder = new QueryBinder(context.enterView(scope));
    Query query =
        PARSED_QUERIES.computeIfAbsent(
            definition, _ -> SqlParser.parseQuery(definition.queryText()));
    // A pass that knows the values of subqueries and functions may infer narrower types.
    Plan plan =
        binder.castOutputs(
            binder.bindQuery(query, EnclosingScope.NONE),
            Lists.transform(definition.columns(), Column::type));
    return definition.usesInvokerRights() ? plan : SecurityBarriers.addBarrier(plan, context.plans);
  }
}
