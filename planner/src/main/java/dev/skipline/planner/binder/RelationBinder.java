package dev.skipline.planner.binder;

import com.google.common.collect.Lists;
import dev.skipline.core.access.Rights;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.schema.Column;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlErrors;
import java.util.List;

/** Binds a table or view in a FROM clause. */
final class RelationBinder {
  private RelationBinder() {}

  static Relation bindName(RelationName name, BindContext context) {
    Rights rights = context.environment.getRights();
    rights.checkSchemaUsage(name.schema());
    NamedRelation relation = resolveName(name, context);
    context.syntax.addResolution(name, relation.name().toString());
    return new ReadAuthorizer(context, rights).bindReadable(relation);
  }

  static NamedRelation resolveName(RelationName name, BindContext context) {
    NamedRelation relation = context.environment.findRelation(name);
    if (relation == null) {
      throw SqlErrors.createUndefinedRelationError(name);
    }
    return relation;
  }

  /** Checks no privilege on {@code relation} itself. */
  static Relation bindRelation(NamedRelation relation, Rights reader, BindContext context) {
    RelationName qualifier = relation.name();
    return switch (relation) {
      case NamedRelation.Computed(RelationName name, var columns, var rows) -> {
        List<ColumnReference> outputs =
            context.plans.allocateColumns(Lists.transform(columns, Column::toReference));
        yield Relation.of(
            context.plans.createSource(name.toString(), () -> rows.apply(reader), outputs),
            qualifier,
            Lists.transform(columns, Column::name));
      }
      case NamedRelation.Stored stored ->
          Relation.of(
              context.createScan(stored.table()),
              qualifier,
              Lists.transform(stored.table().schema().columns(), Column::name));
      case NamedRelation.StoredView view -> ViewBinder.bindView(view, context);
      case NamedRelation.MaterializedView view -> {
        BoundQuery bound = RollupBinder.bindView(view.table(), view.rollup(), context);
        yield Relation.of(bound, qualifier);
      }
    };
  }
}
