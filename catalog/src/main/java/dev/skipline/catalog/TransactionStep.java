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

/**
 * An uncommitted change of a session.
 *
 * @param rowChecks the preconditions on the committed state, before the transaction's first step
 * @param checks the other preconditions that {@code command} does not have itself
 * @param isTemporary whether it changes a temporary table, so that it is never submitted
 */
record TransactionStep(
    List<CatalogCommand.CheckRows> rowChecks,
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

  /** Returns the preconditions on the definitions of {@code changedTables}, for later steps. */
  static List<CatalogCommand> createChecks(List<TableSchema> changedTables) {
    return changedTables.stream()
        .<CatalogCommand>map(
            table -> new CatalogCommand.CheckTable(table.id(), table.epoch(), null, null))
        .toList();
  }

  /** Whether {@code change} discards all rows or a column of {@code table}, which it changes. */
  static boolean discardsData(SchemaChange change, TableSchema table, CatalogState after) {
    Table changed = after.findTable(table.id());
    return changed == null
        || isTruncation(change)
        || !Lists.transform(changed.schema().columns(), Column::id)
            .containsAll(Lists.transform(table.columns(), Column::id));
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
