package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The running backups, and the parts that only they still need. A backup is an open write, so its
 * hold ends with its client's lease.
 *
 * @param endWriteIds by a backup's write ID: it needs no part of this write or a later one
 * @param parts by part ID, which is unique among all tables
 */
public record BackupHolds(PSortedMap<Long, Long> endWriteIds, PSortedMap<FileId, HeldPart> parts) {
  static final BackupHolds EMPTY =
      new BackupHolds(
          TreePMap.empty(),
          TreePMap.empty(
              Comparator.comparingLong(FileId::writeId).thenComparingInt(FileId::index)));

  /**
   * A part that has left its table or removal.
   *
   * @param endBackupId the backups with lower IDs began before it left
   */
  public record HeldPart(Part part, long endBackupId) {}

  /** The stored form. */
  public record Contents(Map<Long, Long> endWriteIds, List<HeldPart> parts) {
    BackupHolds toHolds() {
      BackupHolds holds = new BackupHolds(TreePMap.from(endWriteIds), EMPTY.parts);
      for (HeldPart held : parts) {
        holds = holds.putPart(held);
      }
      return holds;
    }
  }

  /** Returns null if there is nothing to store, so that earlier releases can read the snapshot. */
  @Nullable Contents toContents() {
    return endWriteIds.isEmpty() && parts.isEmpty()
        ? null
        : new Contents(new TreeMap<>(endWriteIds), List.copyOf(parts.values()));
  }

  public Stream<Part> streamParts() {
    return parts.values().stream().map(HeldPart::part);
  }

  @Nullable Part findPart(FileId partId) {
    HeldPart held = parts.get(partId);
    return held == null ? null : held.part;
  }

  boolean isNeeded(HeldPart held) {
    return endWriteIds.headMap(held.endBackupId).values().stream()
        .anyMatch(endWriteId -> held.part.getWriteId() < endWriteId);
  }

  BackupHolds putPart(HeldPart held) {
    return new BackupHolds(endWriteIds, parts.plus(held.part.getId(), held));
  }

  /** Replaces a held part with one that has other replicas. */
  BackupHolds updatePart(Part part) {
    return putPart(new HeldPart(part, requireNonNull(parts.get(part.getId())).endBackupId));
  }

  static void setHold(StateEditor editor, CatalogCommand.HoldParts command) {
    PendingWrite.getOpenWrite(editor, command.writeId());
    replaceBackups(
        editor, editor.retained.holds().endWriteIds.plus(command.writeId(), command.endWriteId()));
  }

  /** Ends the holds of closed writes. A recovery closes all writes without an entry. */
  static void endClosedHolds(StateEditor editor) {
    PSortedMap<Long, Long> endWriteIds = editor.retained.holds().endWriteIds;
    Set<Long> closedIds = Sets.difference(endWriteIds.keySet(), editor.openWrites.keySet());
    if (!closedIds.isEmpty()) {
      replaceBackups(editor, endWriteIds.minusAll(closedIds));
    }
  }

  /** Releases each held part again, which keeps it only if one of {@code endWriteIds} needs it. */
  private static void replaceBackups(StateEditor editor, PSortedMap<Long, Long> endWriteIds) {
    Collection<HeldPart> heldParts = editor.retained.holds().parts.values();
    editor.retained = editor.retained.withHolds(new BackupHolds(endWriteIds, EMPTY.parts));
    heldParts.forEach(editor::releaseUnlessHeld);
  }
}
