package dev.skipline.planner.binder;

import com.google.common.collect.Lists;
import dev.skipline.core.access.ViewDefinition;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.schema.Column;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlErrors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Binds a table or view in a FROM clause, and applies the reader's privileges to its columns. */
final class RelationBinder {
  private RelationBinder() {}

  static Relation bindName(RelationName name, BindContext context) {
    ViewScope view = context.view;
    if (view == null) {
      NamedRelation relation = checkFound(context.environment.findRelation(name), name);
      return bindReadable(relation, relation.name(), null, context);
    }
    ViewDefinition.Reference reference = view.references().apply(name, context);
    NamedRelation relation =
        checkFound(context.environment.findStoredRelation(reference.storedName()), name);
    // The text qualifies columns by the name that the relation had.
    Relation bound =
        bindReadable(
            relation,
            new RelationName(
                Objects.requireNonNullElse(name.schema(), relation.name().schema()), name.name()),
            view.viewName(),
            context);
    Set<String> visibleNames = new HashSet<>(Lists.transform(reference.columns(), Column::name));
    return new Relation(
        bound.plan(),
        bound.columns().stream().filter(column -> visibleNames.contains(column.name())).toList());
  }

  static NamedRelation checkFound(@Nullable NamedRelation relation, RelationName name) {
    if (relation == null) {
      throw SqlErrors.createUndefinedRelationError(name);
    }
    return relation;
  }

  private static Relation bindReadable(
      NamedRelation relation,
      RelationName qualifier,
      @Nullable RelationName viewName,
      BindContext context) {
    if (!context.checksPrivileges()) {
      return bindRelation(relation, qualifier, context);
    }
    Predicate<String> isReadable = context.environment.authorizeRead(relation, viewName);
    Relation bound = bindRelation(relation, qualifier, context);
    List<Relation.NamedColumn> columns = new ArrayList<>(bound.columns());
    columns.replaceAll(
        column -> isReadable.test(column.name()) ? column : column.denyAccess(relation.name()));
    return new Relation(bound.plan(), columns);
  }

  /** Checks no privilege on {@code relation} itself. */
  static Relation bindRelation(
      NamedRelation relation, RelationName qualifier, BindContext context) {
    return switch (relation) {
      case NamedRelation.Computed(RelationName name, var columns, var rows) -> {
        List<ColumnReference> outputs =
            context.plans.allocateColumns(Lists.transform(columns, Column::toReference));
        yield Relation.of(
            context.plans.createSource(name.toString(), rows, outputs),
            qualifier,
            Lists.transform(columns, Column::name));
      }
      case NamedRelation.Stored stored ->
          Relation.of(
              context.plans.createScan(stored.table()),
              qualifier,
              Lists.transform(stored.table().schema().columns(), Column::name));
      case NamedRelation.MaterializedView view -> {
        BoundQuery bound = RollupBinder.bindView(view.table(), view.rollup(), context);
        yield Relation.of(bound.plan(), qualifier, bound.names());
      }
      case NamedRelation.View view ->
          Relation.of(
              ViewBinder.bindView(view, context),
              qualifier,
              Lists.transform(view.definition().columns(), Column::name));
    };
  }
}
