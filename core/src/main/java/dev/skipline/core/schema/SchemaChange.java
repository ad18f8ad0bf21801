package dev.skipline.core.schema;

import dev.skipline.core.codec.Tag;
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
  @Tag(1)
  record ChangeAll(List<SchemaChange> changes) implements SchemaChange {}

  @Tag(2)
  record CreateTable(TableSchema table) implements SchemaChange {}

  @Tag(3)
  record DropTable(long tableId) implements SchemaChange {}

  /** Undoes the DROP TABLE that made the removal. */
  @Tag(4)
  record RestoreTable(long removalId) implements SchemaChange {}

  /** Ends the grace period of a removal. */
  @Tag(5)
  record PurgeRemoval(long removalId) implements SchemaChange {}

  /** Sets the grace period of later removals. */
  @Tag(6)
  record SetGracePeriod(long gracePeriodMillis) implements SchemaChange {}

  @Tag(7)
  record AddColumn(long tableId, String name, DataType type, @Nullable Integer fractionDigits)
      implements SchemaChange {
    public AddColumn(long tableId, String name, DataType type) {
      this(tableId, name, type, null);
    }
  }

  @Tag(8)
  record SetRetention(long tableId, int retentionDays) implements SchemaChange {}

  @Tag(9)
  record CreateProjection(long tableId, Projection projection) implements SchemaChange {}

  @Tag(10)
  record DropProjection(long tableId, int projectionId) implements SchemaChange {}

  @Tag(11)
  record CreateUser(User user) implements SchemaChange {}

  /**
   * Changes the password unless {@code verifier} is null, and grants and revokes privileges.
   *
   * @param userId if not null, the change fails unless the user has this ID
   */
  @Tag(12)
  record AlterUser(
      String name,
      @Nullable Long userId,
      @Nullable String verifier,
      Set<User.Privilege> granted,
      Set<User.Privilege> revoked)
      implements SchemaChange {}

  @Tag(13)
  record DropUser(String name) implements SchemaChange {}

  @Tag(14)
  record CreateWorkloadGroup(String name) implements SchemaChange {}

  @Tag(15)
  record DropWorkloadGroup(String name) implements SchemaChange {}

  /** Moves a user to a workload group, or with a null {@code groupName} to a group of its own. */
  @Tag(16)
  record SetWorkloadGroup(String userName, @Nullable String groupName) implements SchemaChange {}

  /** Sets {@code limits}, removes the session defaults {@code resetNames}, and sets others. */
  @Tag(17)
  record AlterProfile(
      WorkloadSettings.Owner owner,
      String name,
      Map<WorkloadSettings.Limit, Integer> limits,
      Map<String, String> defaults,
      List<String> resetNames)
      implements SchemaChange {}

  /** Removes all loads. It fails if one was committed or restored after {@code loadVersion}. */
  @Tag(100)
  record TruncateTable(long tableId, long loadVersion) implements SchemaChange {}

  /** Ends an HTTP token of a user. Needs {@link RevokedTokens#FEATURE_LEVEL}. */
  @Tag(150)
  record RevokeToken(String userName, RevokedTokens.TokenId token) implements SchemaChange {}
}
