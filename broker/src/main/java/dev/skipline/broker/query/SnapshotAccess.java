package dev.skipline.broker.query;

import com.google.common.collect.Lists;
import dev.skipline.core.access.Rights;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.storage.part.Table;
import java.util.Map;
import java.util.Set;

/**
 * Keeps the latest rights from opening the older definitions of a REPEATABLE READ snapshot. A grant
 * applies to the columns that a table has now, in the schema that has it now.
 */
record SnapshotAccess(Snapshot snapshot, Map<String, Table> latestTables) {
  /** {@code object} is {@code table} or a materialized view of it. */
  void checkDefinition(TableSchema table, Securable object, Rights reader) {
    if (reader.hasPrivilege(User.Privilege.READ) || isCurrent(table, object)) {
      return;
    }
    User former = snapshot.getUsers().get(reader.getUser().name());
    if (former == null
        || !former.hasSameIdentity(reader.getUser())
        || !new Rights(former, snapshot.getUsers(), snapshot.getNamespace()).canReadAll(object)) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE, "%s was changed after this transaction began", object);
    }
  }

  private boolean isCurrent(TableSchema table, Securable object) {
    Table latest = latestTables.get(table.name());
    if (latest == null || latest.schema().id() != table.id()) {
      return false;
    }
    TableSchema current = latest.schema();
    if (object.key() != table.id()) {
      return current.projections().stream()
          .anyMatch(projection -> Securable.ofProjection(current, projection).equals(object));
    }
    return current.epoch() == table.epoch()
        || Set.copyOf(Lists.transform(current.columns(), Column::id))
            .containsAll(Lists.transform(table.columns(), Column::id));
  }
}
