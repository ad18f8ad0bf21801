package dev.skipline.planner.binder;

import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Permission;
import dev.skipline.core.access.Rights;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.User;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds a relation with the rights of its reader: the session's role, or the owner of a view. */
record ReadAuthorizer(BindContext context, Rights reader) {
  /** Returns the relation with its unreadable columns denied, or throws if it has no other. */
  Relation bindReadable(NamedRelation relation) {
    Securable object = findObject(relation);
    if (object == null && context.checksPrivileges() && hasHiddenRows(relation)) {
      context.markHiddenRead();
    }
    if (object == null || !context.checksPrivileges()) {
      return RelationBinder.bindRelation(relation, reader, context);
    }
    if (relation instanceof NamedRelation.StoredView view) {
      checkViewIsCurrent(view);
    }
    if (exposesHiddenData(relation, object)) {
      context.markHiddenRead();
      markHiddenTable(relation);
    }
    Relation bound = RelationBinder.bindRelation(relation, reader, context);
    if (reader.hasPrivilege(object, ObjectPrivilege.SELECT)) {
      checkTableIsCurrent(relation, object);
      return bound;
    }
    List<Column> definitions = ViewBinder.listColumns(relation, bound);
    if (!reader.hasAnyColumnPrivilege(object, ObjectPrivilege.SELECT, definitions)) {
      throw reader.createDenial(object, ObjectPrivilege.SELECT);
    }
    checkTableIsCurrent(relation, object);
    List<Relation.NamedColumn> columns = new ArrayList<>();
    for (Relation.NamedColumn column : bound.columns()) {
      Permission permission =
          new Permission(ObjectPrivilege.SELECT, definitions.get(columns.size()).id());
      columns.add(reader.hasPermission(object, permission) ? column : column.denyAccess(object));
    }
    return new Relation(bound.plan(), columns);
  }

  /** A view that has only the session's own rights can hide no stored row from it. */
  private void markHiddenTable(NamedRelation relation) {
    if (relation instanceof NamedRelation.MaterializedView view) {
      context.plans.markHiddenTable(view.table().schema().id());
    } else if (relation instanceof NamedRelation.Stored stored && exceedsSessionRights()) {
      context.plans.markHiddenTable(stored.table().schema().id());
    }
  }

  private boolean exceedsSessionRights() {
    Rights session = context.environment.getRights();
    return reader.isAdministrator()
        ? !session.isAdministrator()
        : !session.inheritsRole(reader.getUser().name());
  }

  private static @Nullable Securable findObject(NamedRelation relation) {
    return switch (relation) {
      case NamedRelation.Computed _ -> null;
      case NamedRelation.Stored stored -> Securable.ofTable(stored.table().schema());
      case NamedRelation.StoredView view ->
          Securable.ofView(view.name().getStoredName(), view.view());
      case NamedRelation.MaterializedView view ->
          Securable.ofProjection(view.table().schema(), view.rollup());
    };
  }

  /** Whether a computed table may have rows for the owner of a view, but not for the session. */
  private boolean hasHiddenRows(NamedRelation computed) {
    return "system".equals(computed.name().schema())
        && context.view != null
        && exceedsSessionRights();
  }

  /** Whether the plan or its figures could show more than the session's role may select. */
  private boolean exposesHiddenData(NamedRelation relation, Securable object) {
    Rights session = context.environment.getRights();
    if (relation instanceof NamedRelation.MaterializedView view
        && !session.canReadAll(Securable.ofTable(view.table().schema()))) {
      return true;
    }
    return (context.view != null || !(relation instanceof NamedRelation.Stored))
        && !session.canReadAll(object);
  }

  private void checkTableIsCurrent(NamedRelation relation, Securable object) {
    if (relation instanceof NamedRelation.Stored stored) {
      context.environment.checkDefinitionIsCurrent(stored.table().schema(), object, reader);
    } else if (relation instanceof NamedRelation.MaterializedView view) {
      context.environment.checkDefinitionIsCurrent(view.table().schema(), object, reader);
    }
  }

  /** A grant applies to the current text of a view, which may show less than that of a snapshot. */
  private void checkViewIsCurrent(NamedRelation.StoredView stored) {
    Rights session = context.environment.getRights();
    if (!session.hasPrivilege(User.Privilege.READ)
        && !stored
            .view()
            .equals(session.getNamespace().views().get(stored.name().getStoredName()))) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "view \"%s\" was changed after this transaction began",
          stored.name());
    }
  }
}
