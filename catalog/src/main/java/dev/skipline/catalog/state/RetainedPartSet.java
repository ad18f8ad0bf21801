package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The parts that no query reads but whose files are kept. Each belongs to one removal or to the
 * running backups, and none is live. Repair, draining and orphan collection treat their files like
 * live ones.
 *
 * @param gracePeriodMillis how long a new removal stays restorable; 0 retains nothing
 * @param removals by ID
 * @param partsByTable those of the removals, by table ID, then projection ID
 */
public record RetainedPartSet(
    long gracePeriodMillis,
    PSortedMap<Long, Removal> removals,
    PSortedMap<Long, Map<Integer, PartSet>> partsByTable,
    BackupHolds holds) {
  static final RetainedPartSet EMPTY =
      new RetainedPartSet(
          Duration.ofHours(24).toMillis(), TreePMap.empty(), TreePMap.empty(), BackupHolds.EMPTY);

  /** Returns the removal, or throws UNDEFINED_OBJECT. */
  public Removal getRemoval(long removalId) {
    Removal removal = removals.get(removalId);
    if (removal == null) {
      throw SqlException.of(
          SqlState.UNDEFINED_OBJECT,
          "removal %d does not exist: it was never made, or was restored, purged or expired",
          removalId);
    }
    return removal;
  }

  public Stream<TableSchema> streamDroppedTables() {
    return removals.values().stream()
        .filter(removal -> removal.kind() == Removal.Kind.DROP_TABLE)
        .map(Removal::schema);
  }

  public @Nullable Part findPart(long tableId, PartReference reference) {
    Part part = reference.findPart(getPartSets(tableId));
    return part != null ? part : holds.findPart(reference.partId());
  }

  /** Returns the parts of {@code removal} with their current replicas. */
  public List<Part> listParts(Removal removal) {
    return removal.parts().stream()
        .map(reference -> requireNonNull(findPart(removal.schema().id(), reference)))
        .toList();
  }

  public List<Part> listParts(long tableId) {
    return PartSets.listParts(getPartSets(tableId));
  }

  /** Returns the parts of all removals and backups. */
  public Stream<Part> streamParts() {
    return Stream.concat(
        partsByTable.keySet().stream().flatMap(tableId -> listParts(tableId).stream()),
        holds.streamParts());
  }

  RetainedPartSet replaceParts(long tableId, List<Part> removed, List<Part> added) {
    Map<Integer, PartSet> parts = PartSets.replaceParts(getPartSets(tableId), removed, added);
    boolean isEmpty = parts.values().stream().allMatch(set -> set.getPartsByDay().isEmpty());
    return new RetainedPartSet(
        gracePeriodMillis,
        removals,
        isEmpty ? partsByTable.minus(tableId) : partsByTable.minus(tableId).plus(tableId, parts),
        holds);
  }

  RetainedPartSet putRemoval(Removal removal) {
    return new RetainedPartSet(
        gracePeriodMillis,
        removals.minus(removal.id()).plus(removal.id(), removal),
        partsByTable,
        holds);
  }

  /** Returns this set without {@code removal} and its parts. */
  RetainedPartSet deleteRemoval(Removal removal) {
    return new RetainedPartSet(gracePeriodMillis, removals.minus(removal.id()), partsByTable, holds)
        .replaceParts(removal.schema().id(), listParts(removal), List.of());
  }

  RetainedPartSet withGracePeriod(long millis) {
    return new RetainedPartSet(millis, removals, partsByTable, holds);
  }

  RetainedPartSet withHolds(BackupHolds changed) {
    return new RetainedPartSet(gracePeriodMillis, removals, partsByTable, changed);
  }

  /** Replaces a retained part with one that has other replicas. */
  RetainedPartSet updatePart(long tableId, Part part) {
    return holds.findPart(part.getId()) != null
        ? withHolds(holds.updatePart(part))
        : replaceParts(tableId, List.of(part), List.of(part));
  }

  private Map<Integer, PartSet> getPartSets(long tableId) {
    return partsByTable.getOrDefault(tableId, Map.of());
  }
}
