package dev.skipline.broker.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.filter.Filter;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CacheUnitTest {
  private static final List<Part> PARTS =
      LocalDate.parse("2026-10-01")
          .datesUntil(LocalDate.parse("2027-01-01"))
          .flatMap(date -> Stream.of(createPart(date, 0, 1000), createPart(date, 1, 1000)))
          .toList();

  private final ResultCache cache = new ResultCache(1 << 24);
  private final QueryContext context =
      new QueryContext(true, true, new MemoryBudget("query", 1 << 20, null));
  private final Table table =
      new Table(
          new TableSchema(1, "events", 1, List.of(), null, List.of(), List.of(), 0),
          Map.of(
              Projection.BASE_ID,
              PartSet.EMPTY
                  .replaceParts(List.of(), PARTS)
                  .replaceParts(
                      List.of(), List.of(createPart(LocalDate.parse("2099-01-01"), 0, 1)))));

  @Test
  void smallPartialsHaveOneUnitPerPart() {
    assertThat(listKeys(PARTS, ResultCache.PartialSize.SMALL)).hasSize(PARTS.size());
  }

  @Test
  void largePartialsHaveOneUnitPerMonthAndUnsettledPart() {
    assertThat(listKeys(PARTS, ResultCache.PartialSize.LARGE))
        .extracting(key -> key.partIds().size())
        .containsExactlyInAnyOrder(62, 60, 56, 1, 1, 1, 1, 1, 1);
  }

  @Test
  void windowSlidingWithinOneDayKeepsItsBlocks() {
    assertThat(listKeys(PARTS.subList(3, PARTS.size()), ResultCache.PartialSize.LARGE))
        .containsAll(listKeys(PARTS.subList(4, PARTS.size()), ResultCache.PartialSize.LARGE));
  }

  @Test
  void monthSharesItsBlockWithQuarter() {
    assertThat(listKeys(PARTS.subList(62, 122), ResultCache.PartialSize.LARGE))
        .singleElement()
        .isIn(listKeys(PARTS, ResultCache.PartialSize.LARGE));
  }

  @Test
  void keepsUsingCachedBlocksOncePartialsProveSmall() {
    List<ResultCache.Key> keys = listKeys(PARTS, ResultCache.PartialSize.UNKNOWN);
    keys.forEach(key -> cache.acquireEntry(key).publishResult(List.of(), context));
    assertThat(listKeys(PARTS, ResultCache.PartialSize.SMALL))
        .hasSize(9)
        .containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void keepsUsingCachedPartsWhateverTheirSize() {
    List<ResultCache.Key> keys = listKeys(PARTS, ResultCache.PartialSize.SMALL);
    keys.subList(2, keys.size())
        .forEach(key -> cache.acquireEntry(key).publishResult(List.of(), context));
    assertThat(listKeys(PARTS, ResultCache.PartialSize.UNKNOWN)).isEqualTo(keys);
  }

  @Test
  void partialsOfManySegmentsCountAsLarge() {
    var grouping = new ResultCache.Grouping(1, 1, 0, false);
    assertThat(cache.getPartialSize(grouping, 9000)).isEqualTo(ResultCache.PartialSize.UNKNOWN);
    cache.recordPartialBytes(grouping, 20_000);
    cache.recordPartialBytes(grouping, 100);
    assertThat(cache.getPartialSize(grouping, 90)).isEqualTo(ResultCache.PartialSize.SMALL);
    assertThat(cache.getPartialSize(grouping, 9000)).isEqualTo(ResultCache.PartialSize.LARGE);
  }

  private List<ResultCache.Key> listKeys(List<Part> parts, ResultCache.PartialSize size) {
    List<PartRead> reads = parts.stream().map(part -> new PartRead(part, Filter.ALL)).toList();
    return CacheUnit.divideReads(
            cache, table, reads, new ScanOutput.Groups(List.of(), List.of()), size, cache::hasEntry)
        .stream()
        .map(CacheUnit::key)
        .toList();
  }

  private static Part createPart(LocalDate date, int index, long rowCount) {
    int day = (int) date.toEpochDay();
    StoredFile file = new StoredFile(new FileId(day, index), 1, 0, List.of(1));
    return new Part(Projection.BASE_ID, day, 0, 0, rowCount, 1, List.of(1L), file, List.of(file));
  }
}
