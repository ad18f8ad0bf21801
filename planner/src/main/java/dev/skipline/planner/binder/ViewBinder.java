package dev.skipline.planner.binder;

import com.google.common.collect.Lists;
import dev.skipline.core.access.Rights;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.View;
import dev.skipline.core.type.TimeZones;
import dev.skipline.planner.optimizer.SecurityBarriers;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.ViewText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Binds a stored view. Its names mean what they did when it was created, and are read with the
 * rights of its {@code owner}.
 */
record ViewBinder(NamedRelation.StoredView stored, ExpressionFactory factory, Rights owner)
    implements ViewScope {
  static Relation bindView(NamedRelation.StoredView stored, BindContext context) {
    Rights owner =
        context
            .environment
            .getRights()
            .resolveOwner(Securable.ofView(stored.name().getStoredName(), stored.view()));
    var scope =
        new ViewBinder(stored, createFactory(context.environment, stored.view().timeZone()), owner);
    int hiddenReadCount = context.getHiddenReadCount();
    BindContext inner = context.enterView(scope);
    BoundQuery bound = new QueryBinder(inner).bindQuery(stored.text().query(), EnclosingScope.NONE);
    inner.strings.resolveUntypedOutputs(bound);
    return Relation.of(
        context.getHiddenReadCount() > hiddenReadCount
            ? SecurityBarriers.addBarrier(bound.plan(), context.plans)
            : bound.plan(),
        stored.name(),
        Lists.transform(stored.view().columns(), Column::name),
        bound.stringTypes());
  }

  /** Functions use the session's time zone, as in PostgreSQL, and literals {@code timeZone}. */
  static ExpressionFactory createFactory(
      BindingEnvironment environment, @Nullable String timeZone) {
    return timeZone == null
        ? environment.getFactory()
        : environment.getFactory().withLiteralZone(TimeZones.parseName(timeZone));
  }

  /** Returns the position of {@code name}, which must be an object of the syntax tree. */
  @SuppressWarnings("ReferenceEquality") // Equal names may denote a CTE and a relation.
  static int findOffset(ViewText text, RelationName name) {
    return text.references().stream()
        .filter(each -> each.name() == name)
        .findFirst()
        .orElseThrow()
        .start();
  }

  @Override
  public ExpressionFactory getFactory() {
    return factory;
  }

  @Override
  public Relation bindSource(RelationName name, BindContext context) {
    int offset = findOffset(stored.text(), name);
    View.Source source =
        stored.view().sources().stream()
            .filter(each -> each.offset() == offset)
            .findFirst()
            .orElseThrow();
    NamedRelation relation =
        RelationBinder.resolveName(RelationName.ofSource(source, stored.namespace()), context);
    context.syntax.addResolution(name, relation.name().toString());
    Relation bound = new ReadAuthorizer(context, owner).bindReadable(relation);
    List<Column> columns = listColumns(relation, bound);
    // Only the columns of tables and views can be renamed, and only theirs have lasting IDs.
    boolean hasIds =
        relation instanceof NamedRelation.Stored || relation instanceof NamedRelation.StoredView;
    Function<Column, Object> getKey = hasIds ? Column::id : Column::name;
    Map<Object, Relation.NamedColumn> columnsByKey = new HashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      columnsByKey.putIfAbsent(getKey.apply(columns.get(index)), bound.columns().get(index));
    }
    RelationName qualifier = new RelationName(source.schemaName(), name.name());
    List<Relation.NamedColumn> visible = new ArrayList<>();
    for (Column column : source.columns()) {
      Relation.NamedColumn current = columnsByKey.get(getKey.apply(column));
      if (current == null) {
        throw SqlException.of(
            SqlState.UNDEFINED_COLUMN,
            "column \"%s\" of \"%s\", which view \"%s\" reads, no longer exists",
            column.name(),
            relation.name(),
            stored.name());
      }
      visible.add(current.withName(qualifier, column.name()));
    }
    return new Relation(bound.plan(), visible);
  }

  /** Returns the definition of each column of {@code bound}. */
  static List<Column> listColumns(NamedRelation relation, Relation bound) {
    return switch (relation) {
      case NamedRelation.Stored table -> table.table().schema().columns();
      case NamedRelation.StoredView view -> view.view().columns();
      case NamedRelation.Computed computed -> computed.columns();
      case NamedRelation.MaterializedView _ -> {
        List<Column> columns = new ArrayList<>();
        bound
            .columns()
            .forEach(column ->
                columns.add(new Column(columns.size() + 1, column.name(), column.value().type())));
        yield columns;
      }
    };
  }
}
