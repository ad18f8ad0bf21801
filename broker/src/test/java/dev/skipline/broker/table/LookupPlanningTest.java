package dev.skipline.broker.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.broker.cache.ResultCache;
import dev.skipline.broker.read.PartStorage;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.broker.topgroups.TopGroupsHistory;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.PartPruner;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.access.PartSynopses;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.part.BucketLayout;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import dev.skipline.storage.segment.SegmentSummary;
import dev.skipline.storage.synopsis.Synopsis;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans lookups over 90 days of 80 million rows an hour, with real manifests and no segments. */
class LookupPlanningTest {
  private static final int DAY_COUNT = 90;
  private static final int BASE_SEGMENTS_PER_HOUR = 150;
  private static final int BUCKET_COUNT = 300;
  private static final int SEGMENTS_PER_BUCKET = 4;
  private static final int CHUNKS_PER_SEGMENT = 200;
  private static final int CHUNK_ROWS = 8000;
  private static final long KEY_LIMIT = 1L << 40;
  private static final Column TIME = new Column(1, "start_time", DataType.TIMESTAMP);
  private static final Column KEY = new Column(2, "subscriber_id", DataType.BIGINT);
  private static final Projection.Index INDEX =
      new Projection.Index(1, "by_subscriber", true, List.of(KEY.id()), List.of());

  /** Only the key has synopses here, and a learned index needs no others for a time range. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void watchListPlansOneChunkPerKeyAndDay(boolean isLearned) {
    int segmentCount = BUCKET_COUNT * SEGMENTS_PER_BUCKET;
    BucketLayout layout =
        new BucketLayout(
            BUCKET_COUNT,
            IntStream.range(0, segmentCount)
                .mapToObj(segment ->
                    BucketLayout.packRange(
                        BucketLayout.computeStartHash(segment, segmentCount),
                        BucketLayout.computeStartHash(segment + 1, segmentCount)))
                .toList());
    byte[] manifestBytes = Manifest.build(Collections.nCopies(segmentCount, createSummary(true)));
    List<Part> baseParts = new ArrayList<>();
    List<Part> indexParts = new ArrayList<>();
    Map<FileId, PartSynopses> synopses = new HashMap<>();
    for (int day = 0; day < DAY_COUNT; day++) {
      List<Long> hours = LongStream.range(24L * day, 24L * day + 24).boxed().toList();
      hours.forEach(hour ->
          baseParts.add(
              createPart(Projection.BASE_ID, List.of(hour), BASE_SEGMENTS_PER_HOUR, null)));
      indexParts.add(createPart(INDEX.id(), hours, segmentCount, layout));
      Manifest manifest = Manifest.readHeader(manifestBytes);
      synopses.put(
          indexParts.getLast().getId(),
          new PartSynopses(
              manifest,
              Map.of(
                  KEY.id(),
                  manifest.readColumn(
                      KEY.id(), manifestBytes, manifest.findBlock(KEY.id()).offset()))));
    }
    Table table =
        new Table(
            new TableSchema(
                1,
                "calls",
                1,
                List.of(TIME, KEY),
                TIME.id(),
                List.of(),
                isLearned ? List.of() : List.of(INDEX),
                0),
            Map.of(
                Projection.BASE_ID,
                PartSet.EMPTY.replaceParts(List.of(), baseParts),
                INDEX.id(),
                PartSet.EMPTY.replaceParts(List.of(), indexParts)),
            isLearned
                ? List.of(
                    new LearnedProjection(
                        INDEX,
                        LearnedProjection.ALL_DAYS,
                        1,
                        LearnedProjection.Mode.AUTOMATIC,
                        null))
                : List.of());
    TaskCollector storage = new TaskCollector(synopses, new ArrayList<>());
    SplittableRandom random = new SplittableRandom(1);
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long[] cpuNanos = new long[Integer.getInteger("lookups.plans", 3)];

    for (int run = 0; run < cpuNanos.length; run++) {
      List<Expression> operands = new ArrayList<>(List.of(KEY.toReference()));
      random
          .longs(500, 0, KEY_LIMIT)
          .forEach(key -> operands.add(new Expression.Constant(key, DataType.BIGINT)));
      ExpressionFactory factory = new ExpressionFactory(ZoneOffset.UTC, 0);
      Expression window =
          factory.createCall(
              ">=",
              List.of(
                  TIME.toReference(),
                  new Expression.Constant(isLearned ? 1L : 0L, DataType.TIMESTAMP)));
      TableQuery query =
          new TableQuery(
              table,
              factory.createCall("and", List.of(factory.createCall("in", operands), window)),
              new ScanOutput.Rows(List.of(TIME.toReference()), List.of(), ScanOutput.NO_LIMIT));
      storage.tasks.clear();
      long startNanos = threads.getCurrentThreadCpuTime();
      try (MemoryBudget memory = new MemoryBudget("query", 1L << 30, null);
          BatchCursor cursor =
              new TableReader(
                      query,
                      storage,
                      new ResultCache(1 << 20),
                      new TopGroupsHistory(),
                      new QueryContext(true, false, memory))
                  .executeQuery()) {
        assertThat(cursor.readBatch()).isNull();
      }
      cpuNanos[run] = threads.getCurrentThreadCpuTime() - startNanos;

      assertThat(storage.tasks).allMatch(task -> task.part().projectionId() == INDEX.id());
      assertThat(storage.tasks.stream().mapToInt(task -> task.chunks().length).sum())
          .isBetween(490 * DAY_COUNT, 500 * DAY_COUNT);
    }
    Arrays.sort(cpuNanos);
    System.out.printf(
        "Planned 500 keys in a median of %.1f CPU ms; a day's key synopses take %d bytes%n",
        cpuNanos[cpuNanos.length / 2] / 1e6, manifestBytes.length);
  }

  @Test
  void lookupsAndSelectiveRangesOverAllDaysAreNarrow() {
    assertThat(isNarrow(false, LongDomain.ofKeys(7))).as("one key").isTrue();
    assertThat(isNarrow(false, LongDomain.ofRange(7, 5000))).as("a range in every chunk").isFalse();
    assertThat(isNarrow(true, LongDomain.ofRange(7, 5000))).as("a range in few chunks").isTrue();
    assertThat(isNarrow(true, LongDomain.ofRange(7, KEY_LIMIT / 2))).as("half").isFalse();
  }

  /** Plans a scan of {@code keys} in a base layout with one part a day. */
  private static boolean isNarrow(boolean isSortedByKey, LongDomain keys) {
    int segmentCount = 50;
    byte[] manifestBytes =
        Manifest.build(Collections.nCopies(segmentCount, createSummary(isSortedByKey)));
    Manifest manifest = Manifest.readHeader(manifestBytes);
    var keySynopses =
        manifest.readColumn(KEY.id(), manifestBytes, manifest.findBlock(KEY.id()).offset());
    List<Part> parts = new ArrayList<>();
    Map<FileId, PartSynopses> synopses = new HashMap<>();
    for (long day = 0; day < DAY_COUNT; day++) {
      parts.add(createPart(Projection.BASE_ID, List.of(24 * day), segmentCount, null));
      synopses.put(
          parts.getLast().getId(), new PartSynopses(manifest, Map.of(KEY.id(), keySynopses)));
    }
    Table table =
        new Table(
            new TableSchema(1, "calls", 1, List.of(TIME, KEY), TIME.id(), List.of(), List.of(), 0),
            Map.of(Projection.BASE_ID, PartSet.EMPTY.replaceParts(List.of(), parts)),
            List.of());
    try (MemoryBudget memory = new MemoryBudget("query", 1L << 30, null)) {
      QueryContext context = new QueryContext(true, false, memory);
      PartPruner pruner =
          new PartPruner(table, new TaskCollector(synopses, new ArrayList<>()), context);
      List<PartRead> reads =
          pruner.selectParts(Projection.BASE_ID, new Filter.InDomain(KEY.toReference(), keys));
      assertThat(ScanTask.countDays(pruner.planTasks(reads, _ -> 0))).isEqualTo(DAY_COUNT);
      return context.isNarrow();
    }
  }

  private static SegmentSummary createSummary(boolean isSortedByKey) {
    int[] rowCounts = new int[CHUNKS_PER_SEGMENT];
    Arrays.fill(rowCounts, CHUNK_ROWS);
    long width = Math.ceilDiv(KEY_LIMIT, CHUNKS_PER_SEGMENT);
    return SegmentSummary.create(
        1,
        0,
        List.of(KEY),
        rowCounts,
        LongStream.range(0, CHUNKS_PER_SEGMENT)
            .mapToObj(chunk ->
                isSortedByKey
                    ? Synopsis.ofKeyRange(chunk * width, (chunk + 1) * width - 1, 0)
                    : Synopsis.ofKeyRange(0, KEY_LIMIT, 0))
            .toList());
  }

  private static Part createPart(
      int projectionId, List<Long> hours, int segmentCount, @Nullable BucketLayout layout) {
    StoredFile file =
        new StoredFile(new FileId(hours.getFirst(), projectionId), 1, 0, List.of(1, 2, 3));
    return new Part(
        projectionId,
        (int) (hours.getFirst() / 24),
        TimeUnit.HOURS.toMicros(hours.getFirst()),
        TimeUnit.HOURS.toMicros(hours.getLast() + 1) - 1,
        80_000_000L * hours.size(),
        segmentCount,
        hours,
        file,
        Collections.nCopies(segmentCount, file),
        layout);
  }

  private record TaskCollector(Map<FileId, PartSynopses> synopses, List<ScanTask> tasks)
      implements PartStorage {
    @Override
    public List<PartSynopses> loadSynopses(
        List<Part> parts, Set<Integer> columnIds, QueryContext context) {
      assertThat(columnIds).containsOnly(KEY.id());
      return parts.stream().map(part -> synopses.get(part.getId())).toList();
    }

    @Override
    public ScanStream startScan(List<ScanTask> newTasks, ScanOutput output, QueryContext context) {
      tasks.addAll(newTasks);
      return new ScanStream() {
        @Override
        public @Nullable Partial readPartial() {
          return null;
        }

        @Override
        public void close() {}
      };
    }
  }
}
