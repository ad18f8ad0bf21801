package dev.skipline.broker.session;

import dev.skipline.core.access.AccessCatalog;
import dev.skipline.core.access.Grant;
import dev.skipline.core.access.Securable;
import dev.skipline.core.access.ViewDefinition;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.User;
import dev.skipline.planner.binder.NamedRelation;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.sql.RelationName;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks the relations that one statement reads, and remembers them, so that a result which the
 * client resumes can be checked again. Thread-safe.
 */
final class ReadAuthorizer {
  private static final Grant SELECT = Grant.of(Grant.Privilege.SELECT);

  /** The parameters of {@link #authorizeRead}, by name. */
  private record Read(RelationName relation, @Nullable RelationName viewName) {}

  /** {@code columnNames} is null if the reader may read every column. */
  private record Permit(NamedRelation relation, @Nullable Set<String> columnNames) {}

  private final Map<Read, Permit> permits = new ConcurrentHashMap<>(2);
  private final QueryStatistics statistics;

  ReadAuthorizer(QueryStatistics statistics) {
    this.statistics = statistics;
  }

  /**
   * Returns which columns may be read, or throws if none may.
   *
   * @param viewName the view with whose owner's rights it is read; null for those of the user
   * @param snapshotAccess older than that of {@code rights} in a REPEATABLE READ transaction. Both
   *     must allow the read, since the name may have passed to another relation.
   */
  Predicate<String> authorizeRead(
      NamedRelation relation,
      @Nullable RelationName viewName,
      Rights rights,
      AccessCatalog snapshotAccess) {
    if (relation instanceof NamedRelation.Computed) {
      return _ -> true;
    }
    User reader = selectReader(viewName, rights);
    Read read = new Read(relation.name(), viewName);
    checkViewIsCurrent(relation, rights);
    if (readsHiddenData(relation, viewName, rights)) {
      statistics.markRestricted();
    }
    if (mayReadAll(reader, relation, rights.access())
        && mayReadAll(reader, relation, snapshotAccess)) {
      permits.put(read, new Permit(relation, null));
      return _ -> true;
    }
    String name = relation.name().toStoredName();
    if (!rights.access().hasAnyColumnPrivilege(reader, name, SELECT.privilege())
        || !snapshotAccess.hasAnyColumnPrivilege(reader, name, SELECT.privilege())) {
      throw createDenial(read);
    }
    Set<String> columnNames = ConcurrentHashMap.newKeySet();
    permits.put(read, new Permit(relation, columnNames));
    return column -> {
      Grant grant = new Grant(SELECT.privilege(), column);
      boolean isReadable =
          rights.access().hasRelationPrivilege(reader, name, grant)
              && snapshotAccess.hasRelationPrivilege(reader, name, grant);
      if (isReadable) {
        columnNames.add(column);
      }
      return isReadable;
    };
  }

  /** Throws unless {@code rights} still allow all that the earlier checks allowed. */
  void checkAgain(Rights rights) {
    permits.forEach((read, permit) -> {
      User reader = selectReader(read.viewName, rights);
      String name = read.relation.toStoredName();
      if (permit.columnNames == null
          ? !mayReadAll(reader, permit.relation, rights.access())
          : !permit.columnNames.stream()
              .map(column -> new Grant(SELECT.privilege(), column))
              .allMatch(grant -> rights.access().hasRelationPrivilege(reader, name, grant))) {
        throw createDenial(read);
      }
      checkViewIsCurrent(permit.relation, rights);
    });
  }

  private static User selectReader(@Nullable RelationName viewName, Rights rights) {
    return viewName == null
        ? rights.user()
        : rights.getOwner(Securable.ofRelation(viewName.toStoredName()));
  }

  /** A materialized view belongs to the owner of its table. */
  private static boolean mayReadAll(User reader, NamedRelation relation, AccessCatalog access) {
    return access.hasRelationPrivilege(reader, relation.name().toStoredName(), SELECT)
        || (relation instanceof NamedRelation.MaterializedView view
            && access
                .getProperties(Securable.ofRelation(view.table().schema().name()))
                .isOwnedBy(reader));
  }

  /** Whether the plan and the figures of the scan could tell more than the user may select. */
  private static boolean readsHiddenData(
      NamedRelation relation, @Nullable RelationName viewName, Rights rights) {
    return relation instanceof NamedRelation.MaterializedView view
        ? !rights.access().hasRelationPrivilege(rights.user(), view.table().schema().name(), SELECT)
        : viewName != null && !mayReadAll(rights.user(), relation, rights.access());
  }

  /** A replaced view may show less, so its old text must not go on serving a restricted user. */
  private static void checkViewIsCurrent(NamedRelation relation, Rights rights) {
    if (relation instanceof NamedRelation.View(RelationName name, ViewDefinition definition)
        && !rights.user().hasPrivilege(User.Privilege.READ)) {
      ViewDefinition current = rights.access().views().get(name.toStoredName());
      if (current == null
          || !current.queryText().equals(definition.queryText())
          || current.usesInvokerRights() != definition.usesInvokerRights()) {
        throw SqlException.of(
            SqlState.SERIALIZATION_FAILURE,
            "view \"%s\" was replaced or dropped after this transaction or cursor began",
            name);
      }
    }
  }

  private static SqlException createDenial(Read read) {
    return Rights.createDenial(
        "for relation %s",
        read.viewName == null
            ? "\"%s\": it needs the SELECT or READ privilege".formatted(read.relation)
            : "\"%s\" to the owner of view \"%s\"".formatted(read.relation, read.viewName));
  }
}
