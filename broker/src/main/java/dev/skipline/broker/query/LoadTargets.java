package dev.skipline.broker.query;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.sql.RelationName;
import dev.skipline.storage.part.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tables to which a transaction has added rows, by the names that it used. If another session
 * renames one, a later COPY or INSERT of such a name continues with that table, and any other
 * statement that uses the name fails with SERIALIZATION_FAILURE.
 */
public final class LoadTargets {
  /**
   * A name with all that its resolution depends on in the session.
   *
   * @param searchPath with absent schemas; empty for a qualified name
   */
  public record Key(RelationName name, List<String> searchPath) {}

  /** The names at a savepoint. Equal marks let equal savepoints share one entry of the stack. */
  public record Mark(Map<Key, TableSchema> tables) {
    public static final Mark START = new Mark(Map.of());
  }

  private final Map<Key, TableSchema> tables = new HashMap<>();
  private final Predicate<Long> hasPendingLoad;

  /** {@code hasPendingLoad} tests whether the load of a table ID takes further inputs. */
  public LoadTargets(Predicate<Long> hasPendingLoad) {
    this.hasPendingLoad = hasPendingLoad;
  }

  public boolean isEmpty() {
    return tables.isEmpty();
  }

  /** Keeps the table that {@code key} already has. */
  void addTable(Key key, TableSchema table) {
    tables.putIfAbsent(key, table);
  }

  /**
   * Returns the current definition of the table of {@code key}, or null if it has none. Renamed
   * columns have their former names, unless {@code columnNames} has a new one.
   */
  @Nullable TableSchema findTable(Key key, List<String> columnNames, Snapshot snapshot) {
    TableSchema original = tables.get(key);
    if (original == null) {
      return null;
    }
    TableSchema unmoved = findUnderSameName(original, snapshot);
    TableSchema current = unmoved != null ? unmoved : snapshot.findTable(original.id());
    if (current == null) {
      throw createConflictError(key);
    }
    if (current.epoch() == original.epoch()) {
      return current;
    }
    TableSchema renamed =
        current.copyWith(copy ->
            copy.columns.replaceAll(column ->
                column.withName(
                    requireNonNullElse(Column.findById(original.columns(), column.id()), column)
                        .name())));
    if (!renamed.columns().equals(current.columns()) && !hasPendingLoad.test(current.id())) {
      // A new load would match the header of its input with the new names.
      throw createConflictError(key);
    }
    return columnNames.stream().allMatch(name -> Column.findByName(renamed.columns(), name) != null)
        ? renamed
        : current;
  }

  /** Throws if {@code key} has another table than {@code resolved}, which is null for no table. */
  void checkTable(Key key, @Nullable TableSchema resolved) {
    TableSchema original = tables.get(key);
    if (original != null && (resolved == null || resolved.id() != original.id())) {
      throw createConflictError(key);
    }
  }

  private static SqlException createConflictError(Key key) {
    return SqlException.of(
        SqlState.SERIALIZATION_FAILURE,
        "table \"%s\" or a column of it was renamed or dropped after this transaction began to add rows to it; repeat the transaction",
        key.name);
  }

  /**
   * Lets the transaction's own DDL change the names of the tables that are not renamed in {@code
   * snapshot}. Their loads must be staged, and thus conflict with any later rename.
   */
  public void releaseUnchangedNames(Snapshot snapshot) {
    tables.values().removeIf(original -> findUnderSameName(original, snapshot) != null);
  }

  private static @Nullable TableSchema findUnderSameName(TableSchema original, Snapshot snapshot) {
    Table table = snapshot.getTables().get(original.name());
    return table != null && table.schema().id() == original.id() ? table.schema() : null;
  }

  public void releaseTables(List<Long> tableIds) {
    tables.values().removeIf(table -> tableIds.contains(table.id()));
  }

  public Mark createMark() {
    return new Mark(Map.copyOf(tables));
  }

  /** A rollback keeps the loads before its savepoint, and undoes the later DDL. */
  public void restoreMark(Mark mark) {
    tables.clear();
    tables.putAll(mark.tables);
  }
}
