package dev.skipline.catalog.maintenance;

import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.schema.SchemaChange;
import java.util.ArrayList;
import java.util.List;

/** Decides which requests may use the last disk space that is left for commit markers. */
final class FullDiskRules {
  private FullDiskRules() {}

  /** Admits what frees space, ends access, completes an open write or maintains the cluster. */
  static boolean isAdmitted(CatalogCommand command) {
    List<SchemaChange> changes = new ArrayList<>();
    CommandAdmission.collectSteps(command, changes, new ArrayList<>());
    return switch (command) {
      case CatalogCommand.BeginWrite _,
          CatalogCommand.BeginRestore _,
          CatalogCommand.ReserveIds _ ->
          false;
      // A backup writes to no table.
      case CatalogCommand.BeginStagedWrite write -> write.tableId() == CatalogState.NO_TABLE_ID;
      default -> changes.stream().allMatch(FullDiskRules::isAdmittedChange);
    };
  }

  private static boolean isAdmittedChange(SchemaChange change) {
    return switch (change) {
      case SchemaChange.ChangeAll all ->
          all.changes().stream().allMatch(FullDiskRules::isAdmittedChange);
      case SchemaChange.DropTable _,
          SchemaChange.TruncateTable _,
          SchemaChange.DropColumn _,
          SchemaChange.DropProjection _,
          SchemaChange.DropLearnedProjection _,
          SchemaChange.DropSchemas _,
          SchemaChange.DropViews _,
          SchemaChange.DropDependentViews _,
          SchemaChange.PurgeRemoval _,
          SchemaChange.BeginErasure _,
          SchemaChange.SetGracePeriod _,
          SchemaChange.SetLearning _,
          SchemaChange.AlterUser _,
          SchemaChange.DropUser _,
          SchemaChange.RevokeToken _,
          SchemaChange.ChangeAccess _ ->
          true;
      default -> false;
    };
  }
}
