package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNull;

import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The parts whose files have tombstones that may not be due yet, because a statement can still read
 * them. Repair keeps their replica count. Each replica has a tombstone, and counts toward no node's
 * stored bytes.
 *
 * @param parts by part ID, which is unique among all tables
 */
public record ReleasedParts(PSortedMap<FileId, ReleasedPart> parts) {
  /** Below this level, no part is recorded. */
  static final int FEATURE_LEVEL = 6;

  static final ReleasedParts EMPTY =
      new ReleasedParts(
          TreePMap.empty(
              Comparator.comparingLong(FileId::writeId).thenComparingInt(FileId::index)));

  /** A part that no state from {@code position} on has. */
  public record ReleasedPart(Part part, long position) {}

  static ReleasedParts fromList(@Nullable List<ReleasedPart> stored) {
    ReleasedParts released = EMPTY;
    for (ReleasedPart part : stored == null ? List.<ReleasedPart>of() : stored) {
      released = released.putPart(part.part, part.position);
    }
    return released;
  }

  /** Returns null if there is no part, so that earlier releases can read the snapshot. */
  @Nullable List<ReleasedPart> toList() {
    return parts.isEmpty() ? null : List.copyOf(parts.values());
  }

  /** Returns the parts that were released after {@code position}. */
  public Stream<Part> streamPartsAfter(long position) {
    return parts.values().stream()
        .filter(released -> released.position > position)
        .map(ReleasedPart::part);
  }

  @Nullable Part findPart(FileId partId) {
    ReleasedPart released = parts.get(partId);
    return released == null ? null : released.part;
  }

  ReleasedParts putPart(Part part, long position) {
    return new ReleasedParts(parts.plus(part.getId(), new ReleasedPart(part, position)));
  }

  /** Replaces a part with one that has other replicas. */
  ReleasedParts updatePart(Part part) {
    return putPart(part, requireNonNull(parts.get(part.getId())).position);
  }

  /** Returns the parts without those that were released up to {@code position}. */
  ReleasedParts removePartsThrough(long position) {
    return new ReleasedParts(
        parts.minusAll(
            parts.values().stream()
                .filter(released -> released.position <= position)
                .map(released -> released.part.getId())
                .toList()));
  }

  /** Returns the parts without their replicas on a node that leaves the cluster. */
  ReleasedParts removeNode(int nodeId) {
    ReleasedParts remaining = this;
    for (ReleasedPart released : parts.values()) {
      if (CatalogState.listFiles(released.part).stream()
          .anyMatch(file -> file.replicas().contains(nodeId))) {
        remaining =
            remaining.updatePart(
                released.part.mapFiles(file ->
                    file.withReplicas(
                        file.replicas().stream().filter(id -> id != nodeId).toList())));
      }
    }
    return remaining;
  }
}
