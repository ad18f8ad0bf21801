package dev.skipline.core.schema;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A bound DDL statement. The catalog validates it, and assigns all IDs of tables, projections and
 * added columns.
 */
public sealed interface SchemaChange {
  /** A change that concerns one existing table. */
  interface OfTable {
    long tableId();
  }

  /** Applies all of {@code changes} in order, or none. No two may change the same table. */
  record ChangeAll(List<SchemaChange> changes) implements SchemaChange {}

  record CreateTable(TableSchema table) implements SchemaChange {}

  record DropTable(long tableId) implements SchemaChange, OfTable {}

  /** Undoes the DROP TABLE that made the removal. */
  record RestoreTable(long removalId) implements SchemaChange {}

  /** Ends the grace period of a removal. */
  record PurgeRemoval(long removalId) implements SchemaChange {}

  /** Sets the grace period of later removals. */
  record SetGracePeriod(long gracePeriodMillis) implements SchemaChange {}

  record AddColumn(
      long tableId, String name, DataType type, boolean isNotNull, @Nullable Integer fractionDigits)
      implements SchemaChange, OfTable {
    public AddColumn(long tableId, String name, DataType type) {
      this(tableId, name, type, false, null);
    }
  }

  record SetRetention(long tableId, int retentionDays) implements SchemaChange, OfTable {}

  record CreateProjection(long tableId, Projection projection) implements SchemaChange, OfTable {}

  record DropProjection(long tableId, int projectionId) implements SchemaChange, OfTable {}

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

  /**
   * A {@link CreateTable} or {@link CreateProjection} under an ID that was reserved for it, or an
   * {@link AddColumn} or {@link ReplaceColumn} that fails unless its column gets this ID.
   */
  record CreateWithId(SchemaChange creation, long id) implements SchemaChange {}

  /** Removes all loads of a table, as one removal. */
  record TruncateTable(long tableId) implements SchemaChange, OfTable {}

  record RenameTable(long tableId, String name) implements SchemaChange, OfTable {}

  record RenameColumn(long tableId, int columnId, String name) implements SchemaChange, OfTable {}

  /** Also drops the indexes that store the column. */
  record DropColumn(long tableId, int columnId) implements SchemaChange, OfTable {}

  /** Changes a column's type to one under which every stored value keeps its bits and meaning. */
  record WidenColumn(long tableId, int columnId, DataType type, @Nullable Integer fractionDigits)
      implements SchemaChange, OfTable {
    public static boolean isWidening(DataType from, DataType to) {
      if (from.kind().isInteger() && to.kind().isInteger()) {
        return to.getIntegerDigits() >= from.getIntegerDigits();
      }
      return (from.equals(DataType.REAL) && to.equals(DataType.DOUBLE))
          || (from.kind() == to.kind()
              && (from.scale() == to.scale() || from.kind() == TypeKind.TEXT)
              // CHAR(n) is stored without trailing spaces.
              && (from.hasBlankPadding() || !to.hasBlankPadding())
              && (to.precision() == 0
                  || (from.precision() > 0 && to.precision() >= from.precision())));
    }
  }

  record DropNotNull(long tableId, int columnId) implements SchemaChange, OfTable {}

  /**
   * Sets the sort order of later writes. Indexes store these columns, so the table must have none.
   */
  record SetClusterColumns(long tableId, List<Integer> columnIds)
      implements SchemaChange, OfTable {}

  /** Sets or removes an entry of {@link TableSchema#comments}. */
  record SetComment(long tableId, int key, @Nullable String comment)
      implements SchemaChange, OfTable {}

  /** Purges the table's removals, and has the cluster remove every trace of its deleted rows. */
  record BeginErasure(long tableId) implements SchemaChange, OfTable {}

  /**
   * Puts a column with a new ID and another type in the position of a column that no index stores.
   * The same transaction must rewrite every base part.
   *
   * @param rowCount the rows that the transaction converts; the change fails if a load has added
   *     any
   */
  record ReplaceColumn(long tableId, int columnId, DataType type, long rowCount)
      implements SchemaChange, OfTable {}
}
