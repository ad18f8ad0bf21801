package dev.skipline.catalog.state;

import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A DELETE ... WITH PURGE, whose rows are gone from its table and are being removed from every disk
 * and cache. It holds no value and no predicate.
 *
 * @param id greater than that of every write that began before it
 * @param position where it was committed
 * @param clearingPosition where the last file with its rows was known to be deleted; 0 until then
 * @param clearedBrokers the addresses of the brokers that have since cleared their caches and logs
 * @param completionMillis null until it is complete
 */
public record Erasure(
    long id,
    long tableId,
    String tableName,
    long timeMillis,
    long position,
    long clearingPosition,
    List<String> clearedBrokers,
    @Nullable Long completionMillis) {
  /** The complete erasures that the catalog remembers. */
  private static final int MAX_COMPLETE_COUNT = 1000;

  /** What a {@link CatalogCommand.AdvanceErasure} reports. */
  public enum Progress {
    FILES_DELETED,
    BROKER_CLEARED,
    COMPLETE
  }

  /** Whether brokers are to clear their caches and logs now. */
  public boolean isClearing() {
    return clearingPosition > 0 && completionMillis == null;
  }

  /** Returns the live and retained parts that still store rows which were deleted before it. */
  public List<Part> listPendingParts(CatalogState state) {
    if (clearingPosition > 0) {
      return List.of();
    }
    Table table = state.findTable(tableId);
    return Stream.concat(
            table == null
                ? Stream.empty()
                : table.streamDeclaredParts().flatMap(PartSet::streamParts),
            state.retained().listParts(tableId).stream())
        .filter(this::coversPart)
        .toList();
  }

  /** Whether {@code part}, of this erasure's table, must be rewritten for it. */
  public boolean coversPart(Part part) {
    return part.deletions() != null && part.deletions().precedesId(id);
  }

  /** Returns the storage nodes that have not confirmed the deletions up to this erasure. */
  public List<Integer> listPendingNodes(CatalogState state) {
    return state.nodes().keySet().stream()
        .filter(nodeId -> {
          List<Tombstone> tombstones = state.getNodeFiles(nodeId).tombstones();
          return clearingPosition == 0
              && (!state.getNode(nodeId).isLive()
                  || (!tombstones.isEmpty() && tombstones.getFirst().position() <= position));
        })
        .toList();
  }

  /** Purges the table's removals, whose rows no predicate has seen, and records the erasure. */
  static void beginErasure(StateEditor editor, long tableId) {
    String tableName = editor.getTable(tableId).schema().name();
    new RemovalEditor(editor).purgeRemovals(tableId);
    // Nor has a predicate seen the rows of lost files.
    LoadEditor.markChanged(editor, tableId, LoadRecord::incomplete);
    List<Erasure> erasures = new ArrayList<>(editor.retained.erasures());
    if (erasures.size() >= MAX_COMPLETE_COUNT && erasures.getFirst().completionMillis != null) {
      erasures.removeFirst();
    }
    erasures.add(
        new Erasure(
            editor.nextId++,
            tableId,
            tableName,
            editor.entry.timeMillis(),
            editor.position,
            0,
            List.of(),
            null));
    editor.retained = editor.retained.withErasures(erasures);
  }

  static void advanceErasure(StateEditor editor, CatalogCommand.AdvanceErasure command) {
    editor.retained =
        editor.retained.withErasures(
            editor.retained.erasures().stream()
                .map(erasure ->
                    erasure.id == command.erasureId() && erasure.completionMillis == null
                        ? erasure.applyProgress(editor, command)
                        : erasure)
                .toList());
  }

  private Erasure applyProgress(StateEditor editor, CatalogCommand.AdvanceErasure command) {
    return switch (command.progress()) {
      case FILES_DELETED -> copyWith(editor.position, List.of(), null);
      case BROKER_CLEARED ->
          copyWith(
              clearingPosition,
              Stream.concat(clearedBrokers.stream(), Stream.of(command.broker()))
                  .distinct()
                  .toList(),
              null);
      case COMPLETE -> copyWith(clearingPosition, List.of(), editor.entry.timeMillis());
    };
  }

  private Erasure copyWith(
      long newClearingPosition, List<String> brokers, @Nullable Long newCompletionMillis) {
    return new Erasure(
        id,
        tableId,
        tableName,
        timeMillis,
        position,
        newClearingPosition,
        brokers,
        newCompletionMillis);
  }
}
