package dev.skipline.catalog.state;

import dev.skipline.storage.part.FileId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.pcollections.PSequence;
import org.pcollections.TreePVector;

/**
 * The catalog's accounting of one storage node's files.
 *
 * <p>The two positions order copies against deletions: a command planned from an older state than
 * the last conflicting change is ignored.
 *
 * @param storedBytes the bytes of the live files that list the node as a replica
 * @param tombstones deletions that the node has not confirmed, by ascending position
 * @param lastCopyPosition when a copied replica was last assigned to the node
 * @param lastLossPosition when the node last registered or had unassigned files tombstoned
 * @param registrationPosition when the node last registered, possibly with another disk
 */
public record NodeFiles(
    long storedBytes,
    List<Tombstone> tombstones,
    long lastCopyPosition,
    long lastLossPosition,
    long registrationPosition) {
  static final NodeFiles EMPTY = new NodeFiles(0, TreePVector.empty(), 0, 0, 0);

  NodeFiles addBytes(long byteCount) {
    return new NodeFiles(
        storedBytes + byteCount,
        tombstones,
        lastCopyPosition,
        lastLossPosition,
        registrationPosition);
  }

  NodeFiles addTombstone(Tombstone tombstone) {
    return new NodeFiles(
        storedBytes,
        TreePVector.from(tombstones).plus(tombstone),
        lastCopyPosition,
        lastLossPosition,
        registrationPosition);
  }

  NodeFiles clearTombstones(long throughPosition) {
    PSequence<Tombstone> remaining = TreePVector.from(tombstones);
    while (!remaining.isEmpty() && remaining.getFirst().position() <= throughPosition) {
      remaining = remaining.minus(0);
    }
    return new NodeFiles(
        storedBytes, remaining, lastCopyPosition, lastLossPosition, registrationPosition);
  }

  NodeFiles recordCopy(long position) {
    return new NodeFiles(storedBytes, tombstones, position, lastLossPosition, registrationPosition);
  }

  NodeFiles recordLoss(long position) {
    return new NodeFiles(storedBytes, tombstones, lastCopyPosition, position, registrationPosition);
  }

  NodeFiles recordRegistration(long position) {
    return new NodeFiles(storedBytes, tombstones, lastCopyPosition, position, position);
  }

  public Set<FileId> collectTombstonedFiles() {
    Set<FileId> files = new HashSet<>();
    tombstones.forEach(tombstone -> files.addAll(tombstone.files()));
    return files;
  }
}
