package dev.skipline.planner.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.View;
import dev.skipline.core.type.TimeZones;
import dev.skipline.sql.Identifiers;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlParser;
import dev.skipline.sql.SqlStatement;
import dev.skipline.sql.ViewText;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Binds the text of a new view, and records the relations and columns that it reads. */
public final class ViewDefinitionBinder implements ViewScope {
  /** One name in the text. A subquery or lateral item may bind it several times. */
  private static final class SourceBuilder {
    final RelationName name;
    final List<Column> columns;
    final BitSet readIndexes = new BitSet();
    boolean isReadByPosition;

    SourceBuilder(RelationName name, List<Column> columns) {
      this.name = name;
      this.columns = columns;
    }

    View.Source buildSource(int offset) {
      String schemaName = requireNonNull(name.schema());
      return new View.Source(
          offset,
          schemaName,
          Namespace.SYSTEM_SCHEMAS.contains(schemaName) ? name.name() : name.getStoredName(),
          readIndexes.stream().mapToObj(columns::get).toList(),
          isReadByPosition,
          View.hashColumnNames(columns));
    }
  }

  private record SourceColumn(SourceBuilder source, int index) {}

  private final ViewText text;
  private final ExpressionFactory factory;
  private final Map<Integer, SourceBuilder> sourcesByOffset = new TreeMap<>();

  /** By identity, because each checking pass numbers its columns anew. */
  private final IdentityHashMap<Expression, SourceColumn> columnsByValue = new IdentityHashMap<>();

  private ViewDefinitionBinder(ViewText text, ExpressionFactory factory) {
    this.text = text;
    this.factory = factory;
  }

  /** Returns a view without an ID. */
  public static View bindDefinition(
      SqlStatement.CreateView statement, BindingEnvironment environment) {
    String timeZone =
        (statement.timeZone() == null
                ? environment.getFactory().getZone()
                : TimeZones.parseName(statement.timeZone()))
            .getId();
    ViewText text = SqlParser.parseViewText(statement.queryText());
    var scope = new ViewDefinitionBinder(text, ViewBinder.createFactory(environment, timeZone));
    // With an empty list of values, a parameter is an error.
    BindContext context =
        new BindContext(environment, Parameters.ofValues(List.of()))
            .startCheckingPass()
            .enterView(scope);
    context.markDefinition();
    List<Column> columns =
        new QueryBinder(context).bindQuery(text.query(), EnclosingScope.NONE).listColumns();
    List<String> names = statement.columnNames();
    if (names.size() > columns.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
    }
    for (int index = 0; index < names.size(); index++) {
      columns.set(index, columns.get(index).withName(names.get(index)));
    }
    if (columns.isEmpty()) {
      throw SqlErrors.createUnsupportedError("a view without columns");
    }
    Identifiers.checkDistinctColumns(Lists.transform(columns, Column::name));
    return new View(
        0,
        statement.queryText(),
        context.syntax.hasZonedLiteral() ? timeZone : null,
        List.copyOf(columns),
        !names.isEmpty(),
        scope.sourcesByOffset.entrySet().stream()
            .map(entry -> entry.getValue().buildSource(entry.getKey()))
            .toList());
  }

  @Override
  public ExpressionFactory getFactory() {
    return factory;
  }

  @Override
  public Relation bindSource(RelationName name, BindContext context) {
    context.environment.getRights().checkSchemaUsage(name.schema());
    NamedRelation relation = RelationBinder.resolveName(name, context);
    context.syntax.addResolution(name, relation.name().toString());
    Relation bound =
        RelationBinder.bindRelation(relation, context.environment.getRights(), context);
    SourceBuilder source =
        sourcesByOffset.computeIfAbsent(
            ViewBinder.findOffset(text, name),
            _ -> new SourceBuilder(relation.name(), ViewBinder.listColumns(relation, bound)));
    if (relation instanceof NamedRelation.MaterializedView) {
      Identifiers.checkDistinctColumns(Lists.transform(source.columns, Column::name));
    }
    for (int index = 0; index < bound.columns().size(); index++) {
      columnsByValue.put(bound.columns().get(index).value(), new SourceColumn(source, index));
    }
    return bound;
  }

  @Override
  public void recordCopy(Relation.NamedColumn column, Relation.NamedColumn copy) {
    columnsByValue.computeIfAbsent(copy.value(), _ -> columnsByValue.get(column.value()));
  }

  @Override
  public void recordRead(Relation.NamedColumn column, boolean isByPosition) {
    if (columnsByValue.get(column.value())
        instanceof SourceColumn(SourceBuilder source, int index)) {
      source.readIndexes.set(index);
      source.isReadByPosition |= isByPosition;
    }
  }
}
