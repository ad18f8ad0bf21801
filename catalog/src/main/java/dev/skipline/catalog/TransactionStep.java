package dev.skipline.catalog;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.TransactionRules;
import dev.skipline.core.schema.Authorization;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * An uncommitted change of a session.
 *
 * @param checks the preconditions that {@code command} does not have itself
 * @param isTemporary whether it changes a temporary table, so that it is never submitted
 */
record TransactionStep(
    List<CatalogCommand> checks,
    CatalogCommand command,
    List<Authorization> authorizations,
    boolean isTemporary,
    long timeMillis) {

  /** Returns the tables of {@code before} that {@code after} lacks or has in another form. */
  static List<TableSchema> listChangedTables(CatalogState before, CatalogState after) {
    Set<Table> unchanged = Sets.newIdentityHashSet();
    unchanged.addAll(after.tables().values());
    return before.tables().values().stream()
        .filter(table -> !unchanged.contains(table))
        .map(Table::schema)
        .toList();
  }

  /**
   * Returns the preconditions of {@code change}, which leads from {@code before} to {@code after}.
   * Later steps rely on its column IDs.
   *
   * @param createDiscardCheck returns the precondition for a table that loses data
   */
  static List<CatalogCommand> createChecks(
      SchemaChange change,
      CatalogState before,
      CatalogState after,
      Function<TableSchema, CatalogCommand.CheckTable> createDiscardCheck) {
    List<CatalogCommand> checks = new ArrayList<>();
    for (TableSchema table : listChangedTables(before, after)) {
      Table changed = after.findTable(table.id());
      boolean discardsData =
          changed == null
              || isTruncation(change)
              || !Lists.transform(changed.schema().columns(), Column::id)
                  .containsAll(Lists.transform(table.columns(), Column::id));
      checks.add(
          discardsData
              ? createDiscardCheck.apply(table)
              : new CatalogCommand.CheckTable(table.id(), table.epoch(), null, null));
    }
    return checks;
  }

  private static boolean isTruncation(SchemaChange change) {
    return change instanceof SchemaChange.ChangeAll(var changes)
        ? changes.stream().anyMatch(TransactionStep::isTruncation)
        : change instanceof SchemaChange.TruncateTable;
  }

  /** Returns the commands of this step, with {@code finalCommand} in place of its own. */
  List<CatalogCommand> listCommands(CatalogCommand finalCommand) {
    List<CatalogCommand> commands = new ArrayList<>(checks);
    commands.add(CatalogClient.authorizeCommand(finalCommand, authorizations));
    return commands;
  }

  /** Replicas are confirmed again at COMMIT, so a node's restart does not end the transaction. */
  CatalogState applyToState(CatalogState state) {
    CatalogState result = state;
    for (CatalogCommand each :
        listCommands(command instanceof Commit commit ? commit.withoutConfirmation() : command)) {
      result = TransactionRules.applyStep(result, each, timeMillis).state();
    }
    return result;
  }
}
