package dev.skipline.catalog.placement;

import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses the {@linkplain StoredFile#getHomeIndex home replicas} of new segments, so that every
 * node caches and reads an equal share of any few consecutive days. With random homes and ten
 * segments per node and week, the busiest of 30 nodes has 1.6 times the mean.
 */
public final class HomeReplicas {
  /** The segments of this many days before and after a new part's day count. */
  private static final int NEARBY_DAY_COUNT = 6;

  private HomeReplicas() {}

  /**
   * Returns {@code segments} with their replicas reordered.
   *
   * @param parts the projection's parts; those of {@code day} and {@code loadNumbers} are about to
   *     be replaced
   */
  public static List<StoredFile> assignHomes(
      List<StoredFile> segments, int day, List<Long> loadNumbers, PartSet parts) {
    Int2LongOpenHashMap bytesByNode = new Int2LongOpenHashMap();
    Set<Long> replacedLoads = new HashSet<>(loadNumbers);
    for (long offset = -NEARBY_DAY_COUNT; offset <= NEARBY_DAY_COUNT; offset++) {
      for (Part part : parts.getDayParts((int) (day + offset))) {
        if (offset != 0 || !replacedLoads.containsAll(part.loadNumbers())) {
          part.segments().stream()
              .filter(segment -> !segment.replicas().isEmpty())
              .forEach(segment -> addHomeBytes(segment, bytesByNode));
        }
      }
    }
    List<StoredFile> assigned = new ArrayList<>();
    for (StoredFile segment : segments) {
      List<Integer> replicas = new ArrayList<>(segment.replicas());
      // A tie goes to the current home, which is random.
      Collections.rotate(replicas, -segment.getHomeIndex());
      Integer home =
          Collections.min(replicas, Comparator.comparingLong(id -> bytesByNode.get((int) id)));
      assigned.add(segment.withHomeReplica(home));
      addHomeBytes(assigned.getLast(), bytesByNode);
    }
    return assigned;
  }

  private static void addHomeBytes(StoredFile segment, Int2LongOpenHashMap bytesByNode) {
    bytesByNode.addTo(segment.replicas().get(segment.getHomeIndex()), segment.byteCount());
  }
}
