package dev.skipline.catalog.state;

import dev.skipline.catalog.state.ResolvedNames.Binding;
import dev.skipline.catalog.state.ResolvedNames.Kind;
import dev.skipline.core.access.AccessChange;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.WorkloadSettings;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the {@link ResolvedNames} of a schema change. Objects that it gives by ID need none. */
public final class NameCollector {
  private final CatalogState snapshot;
  private final Set<Binding> bindings = new LinkedHashSet<>();
  private boolean dropsImplicitly;

  private NameCollector(CatalogState snapshot) {
    this.snapshot = snapshot;
  }

  /** Returns null if {@code change} affects the same objects in every state. */
  public static @Nullable ResolvedNames collectNames(SchemaChange change, CatalogState snapshot) {
    NameCollector collector = new NameCollector(snapshot);
    collector.addChange(change);
    Set<Long> droppedIds =
        collector.dropsImplicitly
            ? TrialLimits.runTrial(
                TrialLimits.MAX_CPU_TIME, () -> collector.collectDroppedIds(change))
            : null;
    return collector.bindings.isEmpty() && droppedIds == null
        ? null
        : new ResolvedNames(List.copyOf(collector.bindings), droppedIds);
  }

  private Set<Long> collectDroppedIds(SchemaChange change) {
    StateEditor editor =
        new StateEditor(
            snapshot, new CatalogEntry("", 0, new CatalogCommand.ChangeSchema(change)), true);
    try {
      editor.applyCommand();
    } catch (SqlException _) {
      // The commit reports the rejection, after it has checked the role's privileges.
      return Set.of();
    }
    return Set.copyOf(ResolvedNames.collectDroppedRelations(editor).keySet());
  }

  /** The switch has no default, so that each new kind of change must list its names. */
  private void addChange(SchemaChange change) {
    switch (change) {
      case SchemaChange.ChangeAll all -> all.changes().forEach(this::addChange);
      case SchemaChange.ChangeAccess access -> addAccessChange(access.change());
      case SchemaChange.CreateTable create -> addNewRelation(create.table().name());
      case SchemaChange.CreateProjection create -> addNewRelation(create.projection().name());
      case SchemaChange.DefineView define -> {
        addNewRelation(define.name());
        if (define.replaces()) {
          addRelation(define.name());
        }
        define.view().sources().stream()
            .filter(source -> !source.isSystemRelation())
            .forEach(source -> addRelation(source.name()));
      }
      case SchemaChange.RenameRelation rename -> {
        addRelation(rename.name());
        addNewRelation(rename.newName());
      }
      case SchemaChange.RenameColumn rename -> {
        addRelation(rename.relationName());
        bindings.add(
            Binding.resolveName(snapshot, Kind.RELATION, rename.relationName(), rename.name()));
      }
      case SchemaChange.CommentOnRelation comment -> addRelation(comment.name());
      case SchemaChange.CommentOnSchema comment -> addSchema(comment.name());
      case SchemaChange.DropViews drop -> {
        drop.names().forEach(this::addRelation);
        dropsImplicitly |= drop.cascades();
      }
      case SchemaChange.DropSchemas drop -> {
        drop.names().forEach(this::addSchema);
        dropsImplicitly |= drop.cascades();
      }
      case SchemaChange.DropDependentViews _ -> dropsImplicitly = true;
      case SchemaChange.DropColumn drop -> dropsImplicitly |= drop.cascades();
      case SchemaChange.DropUser drop -> addRole(drop.name());
      case SchemaChange.SetWorkloadGroup set -> addRole(set.userName());
      case SchemaChange.AlterProfile alter -> {
        if (alter.owner() == WorkloadSettings.Owner.USER) {
          addRole(alter.name());
        }
      }
      case SchemaChange.AddColumn _,
          SchemaChange.AlterLearnedProjection _,
          SchemaChange.AlterUser _,
          SchemaChange.BeginErasure _,
          SchemaChange.CreateLearnedProjection _,
          SchemaChange.CreateSchema _,
          SchemaChange.CreateUser _,
          SchemaChange.CreateWorkloadGroup _,
          SchemaChange.DropLearnedProjection _,
          SchemaChange.DropProjection _,
          SchemaChange.DropTable _,
          SchemaChange.DropWorkloadGroup _,
          SchemaChange.ExtendLearnedProjection _,
          SchemaChange.PurgeRemoval _,
          SchemaChange.ExpireLoadRecords _,
          SchemaChange.RestoreColumn _,
          SchemaChange.RestoreTable _,
          SchemaChange.RevokeToken _,
          SchemaChange.SetClusterColumns _,
          SchemaChange.SetGracePeriod _,
          SchemaChange.SetLearning _,
          SchemaChange.SetRetention _,
          SchemaChange.TruncateTable _,
          SchemaChange.WidenColumn _ -> {}
    }
  }

  private void addAccessChange(AccessChange change) {
    switch (change) {
      case AccessChange.ChangeGrants grants -> {
        addObject(grants.object());
        grants.clause().grantees().forEach(this::addRole);
      }
      case AccessChange.ChangeDefaultGrants defaults -> {
        addRole(defaults.roleName());
        defaults.clause().grantees().forEach(this::addRole);
        if (defaults.schemaName() != null) {
          addSchema(defaults.schemaName());
        }
      }
      case AccessChange.ChangeMembership membership -> {
        addRole(membership.roleName());
        addRole(membership.memberName());
      }
      case AccessChange.AlterRole alter -> addRole(alter.name());
      case AccessChange.SetOwner set -> {
        addObject(set.object());
        addRole(set.owner());
      }
      case AccessChange.ReassignOwned reassign -> {
        addRole(reassign.roleName());
        addRole(reassign.newOwner());
      }
      case AccessChange.DropOwned drop -> {
        addRole(drop.roleName());
        dropsImplicitly = true;
      }
      case AccessChange.CopySchemaAccess copy -> addSchema(copy.name());
      case AccessChange.InitializeSchema initialize -> addRole(initialize.owner());
    }
  }

  private void addObject(Securable object) {
    if (object.kind() == Securable.Kind.SCHEMA) {
      addSchema(object.name());
    }
  }

  private void addRelation(String storedName) {
    bindings.add(Binding.resolveName(snapshot, Kind.RELATION, storedName, null));
  }

  /** The relation is in the schema that precedes its first dot if that exists, else in public. */
  private void addNewRelation(String storedName) {
    int dotIndex = storedName.indexOf('.');
    if (dotIndex >= 0) {
      addSchema(storedName.substring(0, dotIndex));
    }
  }

  private void addSchema(String name) {
    bindings.add(Binding.resolveName(snapshot, Kind.SCHEMA, name, null));
  }

  /** Skips PUBLIC, the predefined roles and a role that the change creates. */
  private void addRole(String name) {
    if (snapshot.users().containsKey(name)) {
      bindings.add(Binding.resolveName(snapshot, Kind.ROLE, name, null));
    }
  }
}
