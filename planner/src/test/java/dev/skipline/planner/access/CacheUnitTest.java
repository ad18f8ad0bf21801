package dev.skipline.planner.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.filter.Filter;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

class CacheUnitTest {
  private final ResultCache cache = new ResultCache(1 << 24);

  @Test
  void slidingWindowNeedsOnlyItsNewDay() {
    List<ResultCache.Key> cachedKeys = listKeys("2026-10-02", "2026-12-25");

    assertThat(listKeys("2026-10-03", "2026-12-26"))
        .filteredOn(key -> !cachedKeys.contains(key))
        .flatExtracting(ResultCache.Key::partIds)
        .containsExactly(createRead(LocalDate.parse("2026-12-25")).part().getId());
  }

  @Test
  void calendarQuarterHasOneUnitPerMonthAndUnsettledDay() {
    assertThat(listKeys("2026-10-01", "2027-01-01"))
        .extracting(key -> key.partIds().size())
        .containsExactlyInAnyOrder(31, 30, 28, 1, 1, 1);
  }

  private List<ResultCache.Key> listKeys(String firstDate, String endDate) {
    List<PartRead> reads =
        LocalDate.parse(firstDate)
            .datesUntil(LocalDate.parse(endDate))
            .map(CacheUnitTest::createRead)
            .toList();
    return CacheUnit.divideReads(cache, reads, new ScanOutput.Groups(List.of(), List.of())).stream()
        .map(CacheUnit::key)
        .toList();
  }

  private static PartRead createRead(LocalDate date) {
    int day = (int) date.toEpochDay();
    StoredFile file = new StoredFile(new FileId(day, 0), 1, 0, List.of(1));
    return new PartRead(new Part(0, day, 0, 0, 1, 1, List.of(1L), file, List.of(file)), Filter.ALL);
  }
}
