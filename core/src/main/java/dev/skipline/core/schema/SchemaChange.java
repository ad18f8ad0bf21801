package dev.skipline.core.schema;

import dev.skipline.core.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A bound DDL statement. The catalog validates it, and assigns all IDs of tables, projections and
 * added columns.
 */
public sealed interface SchemaChange {

  /** Applies all of {@code changes} in order, or none. No two may change the same table. */
  record ChangeAll(List<SchemaChange> changes) implements SchemaChange {}

  record CreateTable(TableSchema table) implements SchemaChange {}

  record DropTable(long tableId) implements SchemaChange {}

  /** Undoes the DROP TABLE that made the removal. */
  record RestoreTable(long removalId) implements SchemaChange {}

  /** Ends the grace period of a removal. */
  record PurgeRemoval(long removalId) implements SchemaChange {}

  /** Sets the grace period of later removals. */
  record SetGracePeriod(long gracePeriodMillis) implements SchemaChange {}

  record AddColumn(long tableId, String name, DataType type, @Nullable Integer fractionDigits)
      implements SchemaChange {
    public AddColumn(long tableId, String name, DataType type) {
      this(tableId, name, type, null);
    }
  }

  record SetRetention(long tableId, int retentionDays) implements SchemaChange {}

  record CreateProjection(long tableId, Projection projection) implements SchemaChange {}

  record DropProjection(long tableId, int projectionId) implements SchemaChange {}

  record CreateUser(User user) implements SchemaChange {}

  /**
   * Changes the password unless {@code verifier} is null, and grants and revokes privileges.
   *
   * @param userId if not null, the change fails unless the user has this ID
   */
  record AlterUser(
      String name,
      @Nullable Long userId,
      @Nullable String verifier,
      Set<User.Privilege> granted,
      Set<User.Privilege> revoked)
      implements SchemaChange {}

  record DropUser(String name) implements SchemaChange {}

  record CreateWorkloadGroup(String name) implements SchemaChange {}

  record DropWorkloadGroup(String name) implements SchemaChange {}

  /** Moves a user to a workload group, or with a null {@code groupName} to a group of its own. */
  record SetWorkloadGroup(String userName, @Nullable String groupName) implements SchemaChange {}

  /** Sets {@code limits}, removes the session defaults {@code resetNames}, and sets others. */
  record AlterProfile(
      WorkloadSettings.Owner owner,
      String name,
      Map<WorkloadSettings.Limit, Integer> limits,
      Map<String, String> defaults,
      List<String> resetNames)
      implements SchemaChange {}
}
