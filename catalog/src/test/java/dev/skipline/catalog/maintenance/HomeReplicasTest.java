package dev.skipline.catalog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.placement.HomeReplicas;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Simulates hourly loads of which every eight are merged into 16 large segments. */
class HomeReplicasTest {
  private static final int NODE_COUNT = 30;
  private static final int DAY_COUNT = 28;
  private static final int MERGED_LOAD_COUNT = 8;

  private long nextWriteId = 1;

  @Test
  void everyWeekIsSpreadEvenlyOverTheHomeReplicas() {
    assertThat(simulateBusiestShare(false)).isGreaterThan(1.5);
    assertThat(simulateBusiestShare(true)).isLessThan(1.25);
  }

  /** Returns the busiest node's home bytes over the mean, averaged over all weeks. */
  private double simulateBusiestShare(boolean balancesHomes) {
    SplittableRandom random = new SplittableRandom(1);
    PartSet parts = PartSet.EMPTY;
    List<Part> unmerged = new ArrayList<>();
    for (long hour = 0; hour < 24 * DAY_COUNT; hour++) {
      int day = (int) (hour / 24);
      unmerged.add(createPart(day, List.of(hour), 13, 16, parts, balancesHomes, random));
      parts = parts.replaceParts(List.of(), List.of(unmerged.getLast()));
      if (unmerged.size() == MERGED_LOAD_COUNT) {
        List<Long> loads = unmerged.stream().map(part -> part.loadNumbers().getFirst()).toList();
        Part merged = createPart(day, loads, 16, 104, parts, balancesHomes, random);
        parts = parts.replaceParts(unmerged, List.of(merged));
        unmerged.clear();
      }
    }
    double sum = 0;
    for (int firstDay = 0; firstDay + 7 <= DAY_COUNT; firstDay++) {
      long[] bytesByNode = new long[NODE_COUNT];
      parts.getPartsByDay().subMap(firstDay, firstDay + 7).values().stream()
          .flatMap(List::stream)
          .flatMap(part -> part.segments().stream())
          .forEach(
              file -> bytesByNode[file.replicas().get(file.getHomeIndex())] += file.byteCount());
      var statistics = Arrays.stream(bytesByNode).summaryStatistics();
      sum += statistics.getMax() / statistics.getAverage();
    }
    return sum / (DAY_COUNT - 6);
  }

  private Part createPart(
      int day,
      List<Long> loads,
      int segmentCount,
      long segmentBytes,
      PartSet parts,
      boolean balancesHomes,
      SplittableRandom random) {
    long writeId = nextWriteId++;
    List<StoredFile> segments =
        IntStream.range(0, segmentCount)
            .mapToObj(index ->
                new StoredFile(
                    new FileId(writeId, index),
                    segmentBytes,
                    0,
                    random.ints(0, NODE_COUNT).distinct().limit(3).boxed().toList()))
            .toList();
    List<StoredFile> assigned =
        balancesHomes ? HomeReplicas.assignHomes(segments, day, loads, parts) : segments;
    for (int index = 0; index < segmentCount; index++) {
      assertThat(assigned.get(index).replicas())
          .containsExactlyInAnyOrderElementsOf(segments.get(index).replicas());
    }
    StoredFile manifest = new StoredFile(new FileId(writeId, segmentCount), 1, 0, List.of(0));
    return new Part(Projection.BASE_ID, day, 0, 0, 1, 1, loads, manifest, assigned, null);
  }
}
