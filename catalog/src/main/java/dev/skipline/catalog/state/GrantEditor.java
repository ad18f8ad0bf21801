package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import dev.skipline.core.access.AccessChange;
import dev.skipline.core.access.AccessControl;
import dev.skipline.core.access.DefaultAccess;
import dev.skipline.core.access.Grant;
import dev.skipline.core.access.ObjectAccess;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Permission;
import dev.skipline.core.access.Rights;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies GRANT and REVOKE with PostgreSQL's rules for grantors and grant options. */
final class GrantEditor {
  private final StateEditor editor;
  private final AccessChange.GrantClause clause;
  private final Set<String> grantees;
  private boolean hasCheckedGrantees;

  GrantEditor(StateEditor editor, AccessChange.GrantClause clause) {
    this.editor = editor;
    this.clause = clause;
    grantees = new LinkedHashSet<>(clause.grantees());
  }

  void changeGrants(Securable object) {
    OwnerEditor owners = new OwnerEditor(editor);
    owners.checkExists(object);
    ObjectAccess access = owners.getAccess(object);
    // Each column has its own grantor, as the object has.
    Map<Integer, List<Permission>> byColumn =
        clause.permissions().stream()
            .collect(
                Collectors.groupingBy(Permission::columnId, TreeMap::new, Collectors.toList()));
    Rights actor = editor.getActor();
    List<Permission> objectPermissions = byColumn.remove(Permission.WHOLE_OBJECT);
    if (objectPermissions != null) {
      access = changePermissions(actor, object, access, objectPermissions);
    }
    if (!byColumn.isEmpty()) {
      access = changeColumns(actor, object, access, byColumn);
    }
    if (object.kind() == Securable.Kind.DATABASE
        && access.getGrants(Grant.PUBLIC).stream()
            .noneMatch(grant -> grant.permission().privilege() == ObjectPrivilege.CONNECT)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "revoking CONNECT from PUBLIC is not supported; use ALTER ROLE ... NOLOGIN");
    }
    owners.putAccess(object, access);
  }

  /** A column's grants depend only on each other and on those of the whole object. */
  private ObjectAccess changeColumns(
      Rights actor,
      Securable object,
      ObjectAccess access,
      Map<Integer, List<Permission>> byColumn) {
    Map<Integer, List<Grant>> grantsByColumn =
        access.streamGrants().collect(Collectors.groupingBy(GrantEditor::getColumnId));
    ObjectAccess objectAccess =
        access.removeGrants(grant -> getColumnId(grant) != Permission.WHOLE_OBJECT);
    List<Grant> columnGrants = new ArrayList<>();
    byColumn.forEach((columnId, permissions) -> {
      ObjectAccess columnAccess =
          objectAccess.addGrants(grantsByColumn.getOrDefault(columnId, List.of()).stream());
      changePermissions(actor, object, columnAccess, permissions)
          .streamGrants()
          .filter(grant -> getColumnId(grant) == columnId)
          .forEach(columnGrants::add);
    });
    return access
        .removeGrants(grant -> byColumn.containsKey(getColumnId(grant)))
        .addGrants(columnGrants.stream());
  }

  private static int getColumnId(Grant grant) {
    return grant.permission().columnId();
  }

  /** All {@code permissions} have the same column. */
  private ObjectAccess changePermissions(
      Rights actor, Securable object, ObjectAccess access, List<Permission> permissions) {
    String grantor = chooseGrantor(actor, access, permissions);
    List<Permission> grantable = listGrantable(actor, access, grantor, permissions);
    // PostgreSQL only warns, which lets a REVOKE appear to succeed.
    if (grantable.isEmpty() || (!clause.isAll() && grantable.size() < permissions.size())) {
      throw SqlException.of(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for %s: role \"%s\" lacks a grant option",
          object,
          actor.getUser().name());
    }
    return applyClause(actor, access, grantor, grantable);
  }

  void changeDefaults(AccessChange.ChangeDefaultGrants change) {
    String owner = editor.getActor().resolveRole(change.roleName()).getCreatorName();
    editor.getActor().checkMembership(owner);
    if (change.schemaName() != null) {
      editor.namespace.checkSchema(change.schemaName());
    }
    AccessControl control = editor.namespace.access();
    DefaultAccess changed =
        new DefaultAccess(
            change.kind(),
            change.schemaName(),
            applyClause(
                editor.getActor(),
                control.getDefaultAccess(change.kind(), change.schemaName(), owner),
                owner,
                clause.permissions()));
    new OwnerEditor(editor)
        .putDefaults(
            Stream.concat(
                control.defaults().stream().filter(entry -> !entry.hasSameScope(changed)),
                Stream.of(changed)));
  }

  /**
   * Returns the nearest inherited role with the most grant options. An administrator acts as the
   * owner.
   */
  private static String chooseGrantor(
      Rights actor, ObjectAccess access, List<Permission> permissions) {
    return actor.isAdministrator()
        ? access.owner()
        : Collections.max(
            actor.listInheritedRoles(),
            Comparator.comparingInt(
                role -> listGrantable(actor, access, role, permissions).size()));
  }

  private static List<Permission> listGrantable(
      Rights actor, ObjectAccess access, String grantor, List<Permission> permissions) {
    return grantor.equals(access.owner()) && actor.inheritsRole(grantor)
        ? permissions
        : permissions.stream()
            .filter(permission ->
                access.getGrants(grantor).stream()
                    .anyMatch(grant ->
                        grant.isGrantable() && grant.permission().includesPermission(permission)))
            .toList();
  }

  private ObjectAccess applyClause(
      Rights actor, ObjectAccess access, String grantor, List<Permission> permissions) {
    if (!hasCheckedGrantees) {
      grantees.stream().filter(name -> !name.equals(Grant.PUBLIC)).forEach(actor::resolveRole);
      hasCheckedGrantees = true;
    }
    if (clause.action().isRevocation()) {
      return revokeGrants(
          actor,
          access,
          grant ->
              grant.grantor().equals(grantor)
                  && grantees.contains(grant.grantee())
                  && permissions.stream()
                      .anyMatch(permission -> permission.includesPermission(grant.permission())),
          clause.action() == AccessChange.Action.REVOKE_OPTION,
          clause.cascades());
    }
    boolean isGrantable = clause.action() == AccessChange.Action.GRANT_WITH_OPTION;
    if (isGrantable) {
      Set<String> grantors = access.streamGrants().map(Grant::grantor).collect(Collectors.toSet());
      for (String grantee : grantees) {
        if (grantee.equals(Grant.PUBLIC)) {
          throw new SqlException(
              SqlState.INVALID_GRANT_OPERATION, "grant options can only be granted to roles");
        }
        // The grantor's option can depend only on itself and on other grantors.
        if (!grantor.equals(access.owner())
            && (grantee.equals(grantor) || grantors.contains(grantee))) {
          checkNoCycle(actor, access, grantor, grantee, permissions);
        }
      }
    }
    TrialLimits.chargeGrants((long) grantees.size() * permissions.size());
    return access.addGrants(
        grantees.stream()
            .flatMap(grantee ->
                permissions.stream()
                    .map(permission -> new Grant(grantee, grantor, permission, isGrantable))));
  }

  /** A cycle of grant options would outlast the revocation of its source. */
  private static void checkNoCycle(
      Rights actor,
      ObjectAccess access,
      String grantor,
      String grantee,
      List<Permission> permissions) {
    ObjectAccess remaining =
        revokeGrants(actor, access, grant -> grant.grantee().equals(grantee), false, true);
    Rights rights = actor.resolveRole(grantor);
    if (!permissions.stream()
        .allMatch(permission -> rights.hasGrantOption(remaining, permission))) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION,
          "grant options cannot be granted back to your own grantor");
    }
  }

  /**
   * Also revokes the grants that depended on a revoked grant option, or throws without {@code
   * cascades}.
   */
  static ObjectAccess revokeGrants(
      Rights actor,
      ObjectAccess access,
      Predicate<Grant> isRevoked,
      boolean revokesOnlyOption,
      boolean cascades) {
    List<Grant> revoked = access.streamGrants().filter(isRevoked).toList();
    ObjectAccess remaining = access.removeGrants(isRevoked);
    if (revokesOnlyOption) {
      remaining = remaining.addGrants(revoked.stream().map(grant -> grant.withGrantOption(false)));
    }
    for (Set<Grant> abandoned = findAbandoned(actor, remaining, revoked);
        !abandoned.isEmpty();
        abandoned = findAbandoned(actor, remaining, abandoned)) {
      if (!cascades) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "dependent privileges exist; use CASCADE to revoke them too");
      }
      remaining = remaining.removeGrants(abandoned::contains);
    }
    return remaining;
  }

  /** Returns the grants of {@code remaining} whose last grant option is among {@code revoked}. */
  private static Set<Grant> findAbandoned(
      Rights actor, ObjectAccess remaining, Collection<Grant> revoked) {
    TrialLimits.checkTime();
    SetMultimap<String, Permission> options = LinkedHashMultimap.create();
    for (Grant option : Iterables.filter(revoked, Grant::isGrantable)) {
      options.put(option.grantee(), option.permission());
    }
    Map<String, Rights> holders = Maps.toMap(options.keySet(), actor::resolveRole);
    Set<Grant> abandoned = new HashSet<>();
    remaining
        .streamGrants()
        .filter(grant ->
            options.containsEntry(grant.grantor(), grant.permission())
                || options.containsEntry(
                    grant.grantor(), Permission.of(grant.permission().privilege())))
        .forEach(grant -> {
          TrialLimits.checkTime();
          if (!requireNonNull(holders.get(grant.grantor()))
              .hasGrantOption(remaining, grant.permission())) {
            abandoned.add(grant);
          }
        });
    return abandoned;
  }
}
