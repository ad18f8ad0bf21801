package dev.skipline.core.schema;

import dev.skipline.core.access.AccessChange;
import dev.skipline.core.codec.Tag;
import dev.skipline.core.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A bound DDL statement. The catalog validates it, and assigns all IDs of tables, projections and
 * added columns.
 */
public sealed interface SchemaChange {

  /** Applies all of {@code changes} in order, or none. */
  @Tag(1)
  record ChangeAll(List<SchemaChange> changes) implements SchemaChange {
    /**
     * Returns the change that has {@code replacement} built, with the comments of {@code replaced}.
     */
    public static ChangeAll replaceProjection(
        long tableId, Projection replaced, Projection replacement, Namespace namespace) {
      List<SchemaChange> changes = new ArrayList<>();
      changes.add(new DropProjection(tableId, replaced.id()));
      changes.add(new CreateProjection(tableId, replacement));
      namespace
          .getComments(Namespace.getCommentKey(replaced))
          .forEach((columnId, comment) ->
              changes.add(new CommentOnRelation(replacement.name(), columnId, comment)));
      return new ChangeAll(changes);
    }
  }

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

  /** Discards the records of the loads that expire by {@code lastDay}. It needs feature level 6. */
  @Tag(101)
  record ExpireLoadRecords(long tableId, int lastDay) implements SchemaChange {}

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

  /** Needs {@link LearningSettings#FEATURE_LEVEL}, as do the changes of learned projections. */
  @Tag(200)
  record SetLearning(LearningSettings.Field field, long value) implements SchemaChange {}

  /** Adds a learned projection with no parts. The catalog also names it. */
  @Tag(201)
  record CreateLearnedProjection(long tableId, LearnedProjection learned) implements SchemaChange {}

  @Tag(202)
  record AlterLearnedProjection(
      long tableId, int projectionId, LearnedProjection.Mode mode, @Nullable String buildError)
      implements SchemaChange {}

  @Tag(203)
  record ExtendLearnedProjection(long tableId, int projectionId, int dayCount)
      implements SchemaChange {}

  /**
   * Drops a learned projection, unless it is gone or its mode is no longer {@code expectedMode}.
   */
  @Tag(204)
  record DropLearnedProjection(long tableId, int projectionId, LearnedProjection.Mode expectedMode)
      implements SchemaChange {}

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
      Map<WorkloadSettings.Limit, Long> limits,
      Map<String, String> defaults,
      List<String> resetNames)
      implements SchemaChange {}

  /** Removes all loads. It fails if one was committed or restored after {@code loadVersion}. */
  @Tag(100)
  record TruncateTable(long tableId, long loadVersion) implements SchemaChange {}

  /**
   * Begins to erase every row that was removed from the table, and purges its removals.
   *
   * @param loadVersion it fails if rows were restored after this, since its predicate missed them
   */
  @Tag(135)
  record BeginErasure(long tableId, long loadVersion) implements SchemaChange {}

  /** Ends an HTTP token of a user. Needs {@link RevokedTokens#FEATURE_LEVEL}. */
  @Tag(150)
  record RevokeToken(String userName, RevokedTokens.TokenId token) implements SchemaChange {}

  /** Needs {@link Namespace#FEATURE_LEVEL}, as do the later changes. They use stored names. */
  @Tag(151)
  record CreateSchema(String name, boolean ifNotExists) implements SchemaChange {}

  @Tag(152)
  record DropSchemas(List<String> names, boolean cascades) implements SchemaChange {}

  /** CREATE VIEW, or CREATE OR REPLACE VIEW. */
  @Tag(153)
  record DefineView(String name, View view, boolean replaces) implements SchemaChange {}

  @Tag(154)
  record DropViews(List<String> names, boolean cascades) implements SchemaChange {}

  /** Drops the views that read a projection or, if that is null, the table or any projection. */
  @Tag(155)
  record DropDependentViews(long tableId, @Nullable Integer projectionId) implements SchemaChange {}

  /** A null {@code comment} removes it. */
  @Tag(156)
  record CommentOnSchema(String name, @Nullable String comment) implements SchemaChange {}

  /**
   * {@code columnId} may be {@link Namespace#WHOLE_RELATION}. A null {@code comment} removes it.
   */
  @Tag(157)
  record CommentOnRelation(String name, int columnId, @Nullable String comment)
      implements SchemaChange {}

  @Tag(158)
  record ChangeAccess(AccessChange change) implements SchemaChange {}

  /** Renames a relation of any kind, or moves it to another schema. Indexes follow their table. */
  @Tag(120)
  record RenameRelation(String name, String newName) implements SchemaChange {}

  /** Renames a column of a table or view. */
  @Tag(121)
  record RenameColumn(String relationName, String name, String newName) implements SchemaChange {}

  @Tag(122)
  record DropColumn(long tableId, int columnId, boolean cascades) implements SchemaChange {}

  /** Undoes the DROP COLUMN that made the removal. */
  @Tag(123)
  record RestoreColumn(long removalId) implements SchemaChange {}

  /** Gives a column a type under which every stored value reads as its cast to that type. */
  @Tag(124)
  record WidenColumn(long tableId, int columnId, DataType type, @Nullable Integer fractionDigits)
      implements SchemaChange {}

  @Tag(125)
  record SetClusterColumns(long tableId, List<Integer> columnIds) implements SchemaChange {}
}
