package dev.skipline.catalog.state;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What an open write has announced before its commit. It is dropped when the write closes.
 *
 * @param reservedLoadNumbers the loads that it will remove, whose days compaction leaves alone
 * @param turnPosition when it became ready to remove them, or 0. Writes whose loads share a day
 *     commit in this order. One with a turn and without loads makes new DELETEs wait.
 * @param pieces the parts of a commit that is too large for one entry
 * @param outcome the result of the load to which it passed its rows. It is set at most once.
 * @param restore null unless it restores a backup
 */
public record PendingWrite(
    List<Long> reservedLoadNumbers,
    long turnPosition,
    List<CatalogCommand.StageParts> pieces,
    @Nullable CommandResult outcome,
    @Nullable PendingRestore restore) {

  private static final PendingWrite EMPTY = new PendingWrite(List.of(), 0, List.of(), null, null);

  static void reserveLoads(StateEditor editor, CatalogCommand.ReserveLoads command) {
    PendingWrite write = getOpenWrite(editor, command.writeId());
    editor.pendingWrites =
        editor.pendingWrites.plus(
            command.writeId(),
            new PendingWrite(
                command.loadNumbers(),
                command.isReady() ? editor.position : 0,
                write.pieces,
                write.outcome,
                write.restore));
  }

  /** Returns the IDs of the table's pending writes that satisfy {@code filter}. */
  public static Set<Long> collectWriteIds(
      CatalogState state, long tableId, Predicate<PendingWrite> filter) {
    return state.pendingWrites().entrySet().stream()
        .filter(write ->
            Objects.equals(state.openWrites().get(write.getKey()), tableId)
                && filter.test(write.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Returns the IDs of the writes that have reserved a load of {@code days}. */
  public static Set<Long> collectReservingWrites(
      CatalogState state, long tableId, Collection<Integer> days) {
    Supplier<Set<Long>> dayLoads =
        Suppliers.memoize(() -> {
          PartSet parts = state.getTable(tableId).getParts(Projection.BASE_ID);
          return Part.collectLoadNumbers(
              days.stream().flatMap(day -> parts.getDayParts(day).stream()).toList());
        });
    return collectWriteIds(
        state,
        tableId,
        write ->
            write.reservedLoadNumbers.stream().anyMatch(load -> dayLoads.get().contains(load)));
  }

  static void stageParts(StateEditor editor, CatalogCommand.StageParts piece) {
    PendingWrite write = getOpenWrite(editor, piece.writeId());
    List<CatalogCommand.StageParts> earlier = piece.index() == 0 ? List.of() : write.pieces;
    checkPieceCount(piece.writeId(), earlier.size(), piece.index());
    editor.pendingWrites =
        editor.pendingWrites.plus(
            piece.writeId(),
            new PendingWrite(
                write.reservedLoadNumbers,
                write.turnPosition,
                ImmutableList.<CatalogCommand.StageParts>builder()
                    .addAll(earlier)
                    .add(piece)
                    .build(),
                write.outcome,
                write.restore));
  }

  static void setOutcomes(StateEditor editor, CatalogCommand.SetOutcomes command) {
    CommandResult outcome =
        editor.createResult(command.loadVersion(), command.errorState(), command.errorMessage());
    for (long writeId : command.writeIds()) {
      PendingWrite write = editor.pendingWrites.getOrDefault(writeId, EMPTY);
      if (write.outcome == null) {
        editor.pendingWrites =
            editor.pendingWrites.plus(
                writeId,
                new PendingWrite(
                    write.reservedLoadNumbers,
                    write.turnPosition,
                    write.pieces,
                    outcome,
                    write.restore));
      }
    }
  }

  /** Returns the commit with its staged parts. That of a closed write fails or is a repetition. */
  static Commit assembleCommit(StateEditor editor, CatalogCommand.PublishCommit command) {
    long writeId = command.commit().writeId();
    if (!editor.openWrites.containsKey(writeId)) {
      return command.commit();
    }
    List<CatalogCommand.StageParts> pieces = getOpenWrite(editor, writeId).pieces;
    checkPieceCount(writeId, pieces.size(), command.pieceCount());
    return command
        .commit()
        .withParts(
            pieces.stream().flatMap(piece -> piece.removedParts().stream()).toList(),
            pieces.stream().flatMap(piece -> piece.addedParts().stream()).toList(),
            pieces.stream().flatMap(piece -> piece.retainedParts().stream()).toList());
  }

  static void setRestore(StateEditor editor, long writeId, PendingRestore restore) {
    editor.pendingWrites =
        editor.pendingWrites.plus(
            writeId, new PendingWrite(List.of(), 0, List.of(), null, restore));
  }

  static PendingWrite getOpenWrite(StateEditor editor, long writeId) {
    if (!editor.openWrites.containsKey(writeId)) {
      throw createClosedError(writeId);
    }
    return editor.pendingWrites.getOrDefault(writeId, EMPTY);
  }

  /** A write expires if its writer cannot reach the catalog, which is no conflict. */
  static SqlException createClosedError(long writeId) {
    return SqlException.of(
        SqlState.CLUSTER_UNAVAILABLE,
        "write %d has expired, aborted or already committed",
        writeId);
  }

  static void checkPieceCount(long writeId, int actualCount, int expectedCount) {
    if (actualCount != expectedCount) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "write %d has staged %d pieces of its commit instead of %d",
          writeId,
          actualCount,
          expectedCount);
    }
  }
}
