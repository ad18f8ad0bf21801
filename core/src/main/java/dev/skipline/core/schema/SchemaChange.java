package dev.skipline.core.schema;

import dev.skipline.core.type.DataType;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A bound DDL statement. The catalog validates it, and assigns all IDs of tables, projections and
 * added columns.
 */
public sealed interface SchemaChange {
  record CreateTable(TableSchema table) implements SchemaChange {}

  record DropTable(long tableId) implements SchemaChange {}

  record AddColumn(long tableId, String name, DataType type) implements SchemaChange {}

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
}
