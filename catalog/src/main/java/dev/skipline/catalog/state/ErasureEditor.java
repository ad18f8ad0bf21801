package dev.skipline.catalog.state;

import dev.skipline.catalog.state.Erasure.Phase;
import dev.skipline.catalog.state.ErasureLog.BrokerRecord;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Changes the {@link ErasureLog}. It ends a phase only if the state shows that nothing is left. */
final class ErasureEditor {
  /** The number of erasures beyond which the oldest complete one is forgotten. */
  private static final int MAX_ERASURE_COUNT = 1000;

  /** From this level, only the leader drops learned rollups: those with identifying constants. */
  private static final int LEADER_DROPS_ROLLUPS_LEVEL = 6;

  private final StateEditor editor;

  ErasureEditor(StateEditor editor) {
    this.editor = editor;
  }

  /** Purges the table's removals, whose rows no predicate has seen, and records the erasure. */
  void beginErasure(SchemaChange.BeginErasure change) {
    long tableId = change.tableId();
    long restoreVersion = editor.erasures.restoreVersion();
    // This covers restores below RowConflicts.FEATURE_LEVEL, and CheckRows the later ones. That of
    // an earlier step of this transaction has the version after that of the state.
    if (restoreVersion > change.loadVersion() && restoreVersion <= editor.previous.loadVersion()) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "a removal was restored during the erasure of table \"%s\"",
          editor.getTable(tableId).schema().name());
    }
    for (Removal removal : editor.retained.removals().values()) {
      if (removal.schema().id() == tableId && removal.kind() != Removal.Kind.DROP_COLUMN) {
        new RemovalEditor(editor).purgeRemoval(removal.id());
      }
    }
    boolean isInLoadRecords = editor.previous.featureLevel() >= LoadRecord.FEATURE_LEVEL;
    Table table = editor.getTable(tableId);
    LoadEditor.updateLoads(
        editor,
        tableId,
        editor.previous.getLoads(tableId).values().stream()
            .filter(load -> isInLoadRecords || load.incomplete())
            .map(LoadRecord::loadNumber)
            .collect(Collectors.toSet()),
        load ->
            isInLoadRecords
                ? load.recordErasure(table)
                : load.withOverwrites(
                    load.getOverwrites()
                        .recordDeletion(0, 0, List.of(), editor.retained.removals().keySet())));
    addErasure(tableId, isInLoadRecords);
  }

  void addErasure(long tableId) {
    addErasure(tableId, false);
  }

  private void addErasure(long tableId, boolean isInLoadRecords) {
    List<Erasure> erasures = new ArrayList<>(editor.erasures.erasures());
    // UnrecordedErasures needs those that are not in the load records.
    List<Erasure> evictable =
        erasures.stream()
            .filter(erasure ->
                erasure.isInLoadRecords() != null
                    || editor.previous.featureLevel() < LoadRecord.FEATURE_LEVEL)
            .toList();
    if (evictable.size() >= MAX_ERASURE_COUNT && evictable.getFirst().phase() == Phase.COMPLETE) {
      erasures.remove(evictable.getFirst());
    }
    String tableName = editor.getTable(tableId).schema().name();
    erasures.add(
        Erasure.create(
            editor.nextId++, tableId, tableName, editor.entry.timeMillis(), isInLoadRecords));
    editor.erasures = editor.erasures.withErasures(erasures);
  }

  void advanceErasure(CatalogCommand.AdvanceErasure command) {
    editor.erasures =
        editor.erasures.withErasures(
            editor.erasures.erasures().stream()
                .map(erasure ->
                    erasure.id() == command.erasureId() && erasure.phase() == command.phase()
                        ? confirmNodes(erasure, command.confirmedNodeIds())
                        : erasure)
                .toList());
  }

  private Erasure confirmNodes(Erasure erasure, List<Integer> confirmedNodeIds) {
    CatalogState state = editor.previous;
    List<Integer> nodeIds = new ArrayList<>(erasure.listPendingNodes(state));
    nodeIds.removeAll(confirmedNodeIds);
    // The tracker's last command confirms no node, and follows the clearing of every other process.
    boolean isCleared =
        confirmedNodeIds.isEmpty()
            && nodeIds.isEmpty()
            && erasure.listPendingBrokers(state).isEmpty();
    Phase phase =
        switch (erasure.phase()) {
          case PURGING -> erasure.isPurged(state) ? Phase.CLEARING : Phase.PURGING;
          case CLEARING -> isCleared ? Phase.VERIFYING : Phase.CLEARING;
          case VERIFYING, COMPLETE -> isCleared ? Phase.COMPLETE : erasure.phase();
        };
    long endWriteId = erasure.endWriteId();
    if (phase != erasure.phase()) {
      if (state.featureLevel() < LEADER_DROPS_ROLLUPS_LEVEL) {
        new LearningEditor(editor).dropRollupsWithLiterals();
      }
      endWriteId = phase == Phase.COMPLETE ? 0 : editor.nextId;
      nodeIds = phase == Phase.COMPLETE ? List.of() : List.copyOf(state.nodes().keySet());
    }
    boolean endsPurge = erasure.phase() == Phase.PURGING && phase == Phase.CLEARING;
    return new Erasure(
        erasure.id(),
        erasure.tableId(),
        erasure.tableName(),
        erasure.timeMillis(),
        phase,
        endsPurge ? editor.position : erasure.purgePosition(),
        // A version of its own separates the backups with the rows from those without.
        endsPurge ? ++editor.loadVersion : erasure.cleanLoadVersion(),
        endWriteId,
        List.copyOf(nodeIds),
        phase == erasure.phase() || phase != Phase.COMPLETE
            ? erasure.completionMillis()
            : Long.valueOf(editor.entry.timeMillis()),
        erasure.isInLoadRecords());
  }

  void recordBroker(BrokerRecord broker) {
    List<BrokerRecord> brokers = new ArrayList<>(editor.erasures.brokers());
    brokers.removeIf(known -> known.directoryId().equals(broker.directoryId()));
    brokers.add(broker);
    editor.erasures = editor.erasures.withBrokers(brokers);
  }

  void removeBroker(String address) {
    List<BrokerRecord> brokers = new ArrayList<>(editor.erasures.brokers());
    if (!brokers.removeIf(known -> known.address().equals(address))) {
      throw SqlException.of(
          SqlState.UNDEFINED_OBJECT, "no broker is recorded with address \"%s\"", address);
    }
    editor.erasures = editor.erasures.withBrokers(brokers);
  }
}
