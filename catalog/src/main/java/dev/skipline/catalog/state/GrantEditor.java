package dev.skipline.catalog.state;

import com.google.common.collect.Iterables;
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
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies GRANT and REVOKE with PostgreSQL's rules for grantors and grant options. */
record GrantEditor(StateEditor editor, AccessChange.GrantClause clause) {
  void changeGrants(Securable object) {
    OwnerEditor owners = new OwnerEditor(editor);
    owners.checkExists(object);
    ObjectAccess access = owners.getAccess(object);
    // Each column has its own grantor, as the object has.
    Map<Integer, List<Permission>> byColumn =
        clause.permissions().stream()
            .collect(
                Collectors.groupingBy(Permission::columnId, TreeMap::new, Collectors.toList()));
    for (List<Permission> permissions : byColumn.values()) {
      String grantor = chooseGrantor(access, permissions);
      List<Permission> grantable = listGrantable(access, grantor, permissions);
      // PostgreSQL only warns, which lets a REVOKE appear to succeed.
      if (grantable.isEmpty() || (!clause.isAll() && grantable.size() < permissions.size())) {
        throw SqlException.of(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied for %s: role \"%s\" lacks a grant option",
            object,
            editor.getActor().getUser().name());
      }
      access = applyClause(access, grantor, grantable);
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
  private String chooseGrantor(ObjectAccess access, List<Permission> permissions) {
    Rights actor = editor.getActor();
    return actor.isAdministrator()
        ? access.owner()
        : Collections.max(
            actor.listInheritedRoles(),
            Comparator.comparingInt(role -> listGrantable(access, role, permissions).size()));
  }

  private List<Permission> listGrantable(
      ObjectAccess access, String grantor, List<Permission> permissions) {
    return grantor.equals(access.owner()) && editor.getActor().inheritsRole(grantor)
        ? permissions
        : permissions.stream()
            .filter(permission ->
                access.getGrants(grantor).stream()
                    .anyMatch(grant ->
                        grant.isGrantable() && grant.permission().includesPermission(permission)))
            .toList();
  }

  private ObjectAccess applyClause(
      ObjectAccess access, String grantor, List<Permission> permissions) {
    Set<String> grantees = Set.copyOf(clause.grantees());
    clause.grantees().stream()
        .filter(name -> !name.equals(Grant.PUBLIC))
        .forEach(editor.getActor()::resolveRole);
    if (clause.action().isRevocation()) {
      return revokeGrants(
          editor.getActor(),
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
      clause.grantees().forEach(grantee -> checkGrantOption(access, grantor, grantee, permissions));
    }
    return access.addGrants(
        grantees.stream()
            .flatMap(grantee ->
                permissions.stream()
                    .map(permission -> new Grant(grantee, grantor, permission, isGrantable))));
  }

  /** A cycle of grant options would outlast the revocation of its source. */
  private void checkGrantOption(
      ObjectAccess access, String grantor, String grantee, List<Permission> permissions) {
    if (grantee.equals(Grant.PUBLIC)) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION, "grant options can only be granted to roles");
    }
    if (grantor.equals(access.owner())) {
      return;
    }
    ObjectAccess remaining =
        revokeGrants(
            editor.getActor(), access, grant -> grant.grantee().equals(grantee), false, true);
    Rights rights = editor.getActor().resolveRole(grantor);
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
    ObjectAccess remaining =
        access
            .removeGrants(isRevoked)
            .addGrants(
                revoked.stream()
                    .filter(_ -> revokesOnlyOption)
                    .map(grant -> grant.withGrantOption(false)));
    Set<Grant> abandoned = new HashSet<>();
    for (Grant option : Iterables.filter(revoked, Grant::isGrantable)) {
      Rights holder = actor.resolveRole(option.grantee());
      remaining
          .streamGrants()
          .filter(grant ->
              grant.grantor().equals(option.grantee())
                  && option.permission().includesPermission(grant.permission())
                  && !holder.hasGrantOption(remaining, grant.permission()))
          .forEach(abandoned::add);
    }
    if (abandoned.isEmpty()) {
      return remaining;
    }
    if (!cascades) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "dependent privileges exist; use CASCADE to revoke them too");
    }
    return revokeGrants(actor, remaining, abandoned::contains, false, true);
  }
}
