package dev.skipline.storage.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.storage.segment.SegmentSummary;
import dev.skipline.storage.synopsis.Pruner;
import dev.skipline.storage.synopsis.Synopses;
import dev.skipline.storage.synopsis.Synopsis;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SortedSynopsesTest {
  private static final Column KEY = new Column(1, "key", DataType.BIGINT);

  @Test
  void binarySearchKeepsExactlyTheOverlappingChunks() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 300; round++) {
      int chunkCount = random.nextInt(60, 200);
      int keyCount = random.nextInt(2, 2000);
      long[] keys = random.longs(2L * chunkCount, -keyCount, keyCount).sorted().toArray();
      if (round % 3 == 0) {
        keys[2 * random.nextInt(chunkCount)] = -keyCount; // No longer ascending.
      }
      List<Synopsis> synopses =
          IntStream.range(0, chunkCount)
              .mapToObj(
                  chunk -> Synopsis.ofKeyRange(keys[2 * chunk], keys[2 * chunk + 1], chunk % 2))
              .toList();
      int[] rowCounts = IntStream.generate(() -> 100).limit(chunkCount).toArray();
      byte[] file =
          Manifest.build(List.of(SegmentSummary.create(1, 0, List.of(KEY), rowCounts, synopses)));
      Manifest manifest = Manifest.readHeader(file);
      Synopses chunks =
          manifest.readColumn(KEY.id(), file, manifest.findBlock(KEY.id()).offset()).chunks();

      for (int query = 0; query < 30; query++) {
        long[] bounds =
            random.longs(-keyCount - 2, keyCount + 2).distinct().limit(4).sorted().toArray();
        LongDomain domain = new LongDomain(bounds, query % 5 == 0);
        int from = random.nextInt(chunkCount);
        List<Pruner.Group> groups =
            Pruner.pruneUnits(
                new Filter.InDomain(KEY.toReference(), domain), _ -> chunks, from, chunkCount);

        assertThat(
                groups.stream()
                    .flatMapToInt(group -> IntStream.of(group.units()))
                    .map(unit -> from + unit)
                    .sorted()
                    .toArray())
            .isEqualTo(
                IntStream.range(from, chunkCount)
                    .filter(chunk ->
                        domain.overlapsRange(keys[2 * chunk], keys[2 * chunk + 1])
                            || (domain.includesNull() && chunk % 2 == 1))
                    .toArray());
      }
    }
  }
}
