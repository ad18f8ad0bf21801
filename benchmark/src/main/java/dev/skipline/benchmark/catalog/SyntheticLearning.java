package dev.skipline.benchmark.catalog;

import dev.skipline.catalog.OpenWrite;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.placement.Bucket;
import dev.skipline.catalog.placement.BucketCountPolicy;
import dev.skipline.catalog.placement.BucketPlacement;
import dev.skipline.catalog.placement.Placement;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.planner.access.workload.GroupTemplate;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.part.BucketLayout;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import dev.skipline.storage.segment.SegmentSummary;
import dev.skipline.storage.synopsis.Synopsis;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Learned rollups and indexes of {@link SyntheticLoads}, each with one part per day. */
final class SyntheticLearning {
  private static final long ROW_BYTES = 16;
  private static final int ROLLUP_ROW_DIVISOR = 2000;

  private final SimulatedStorage storage;
  private final Map<Bucket, List<StorageNodeInfo>> homeNodes = new ConcurrentHashMap<>();

  SyntheticLearning(SimulatedStorage storage) {
    this.storage = storage;
  }

  /** Creates an hourly rollup per dimension and an index per key, all pinned and for all days. */
  static SchemaChange createProjections(long tableId) {
    List<AggregateCall> aggregates = List.of(AggregateCall.COUNT_ROWS);
    Stream<Projection> rollups =
        SyntheticLoads.DIMENSIONS.stream()
            .map(column ->
                new GroupTemplate(
                        tableId,
                        List.of(column.toReference()),
                        aggregates,
                        TimeUnit.HOURS.toMicros(1))
                    .listRollupKeys(SyntheticLoads.SCHEMA))
            .map(keys -> Projection.Rollup.create("", keys, aggregates, "", null));
    Stream<Projection> indexes =
        SyntheticLoads.KEYS.stream()
            .map(key -> new Projection.Index(0, "", true, List.of(key.id()), List.of()));
    return new SchemaChange.ChangeAll(
        Stream.concat(rollups, indexes)
            .<SchemaChange>map(projection ->
                new SchemaChange.CreateLearnedProjection(
                    tableId,
                    new LearnedProjection(
                        projection,
                        LearnedProjection.ALL_DAYS,
                        1,
                        LearnedProjection.Mode.PINNED,
                        null)))
            .toList());
  }

  /** Replaces the learned parts of {@code day} with ones that cover all of its loads. */
  Commit prepareDay(OpenWrite write, CatalogState state, int day) throws IOException {
    Table table = state.getTable(write.schema().id());
    List<Part> baseParts = table.getParts(Projection.BASE_ID).getDayParts(day);
    long baseRowCount = table.getParts(Projection.BASE_ID).countDayRows(day);
    Placement placement = storage.getPlacement(write);
    BucketPlacement buckets = new BucketPlacement(write.placement());
    List<Part> removed = new ArrayList<>();
    List<Part> added = new ArrayList<>();
    int fileCount = 0;
    for (LearnedProjection learned : table.learnedProjections()) {
      boolean isIndex = learned.projection() instanceof Projection.Index;
      int segmentCount =
          isIndex
              ? BucketCountPolicy.chooseBucketCount(table, learned.id(), 0, state.nodes().size())
              : 1;
      SegmentSummary summary =
          learned.projection() instanceof Projection.Index index
              ? summarizeSegment(
                  table.schema().getColumn(index.keyColumnIds().getFirst()),
                  baseRowCount / segmentCount)
              : summarizeSegment(SyntheticLoads.TOWER, baseRowCount / ROLLUP_ROW_DIVISOR);
      List<StoredFile> segments = new ArrayList<>();
      for (int segment = 0; segment < segmentCount; segment++) {
        var file =
            new LocalFile(new FileId(write.writeId(), fileCount++), summary.byteCount(), 0, 0);
        segments.add(
            isIndex
                ? storage.placeFile(
                    file,
                    homeNodes.computeIfAbsent(
                        new Bucket(learned.id(), segment, segmentCount),
                        bucket -> buckets.chooseReplicas(bucket, Set.of())))
                : storage.placeFile(file, placement));
      }
      LocalFile manifest =
          storage.writeFile(
              new FileId(write.writeId(), fileCount++),
              Manifest.build(Collections.nCopies(segmentCount, summary)));
      removed.addAll(table.getParts(learned.id()).getDayParts(day));
      added.add(
          new Part(
              learned.id(),
              day,
              baseParts.stream().mapToLong(Part::minTime).min().orElseThrow(),
              baseParts.stream().mapToLong(Part::maxTime).max().orElseThrow(),
              summary.rowCount() * segmentCount,
              summary.chunkCount() * segmentCount,
              Part.collectLoadNumbers(baseParts).stream().sorted().toList(),
              storage.placeFile(manifest, placement),
              segments,
              isIndex ? createLayout(segmentCount) : null));
    }
    return Commit.of(write.writeId(), write.schema(), removed, added).withRowRevisions(state);
  }

  /** Summarizes a segment of about {@code rowCount} rows that is sorted by {@code key}. */
  private static SegmentSummary summarizeSegment(Column key, long rowCount) {
    int[] rowCounts = new int[(int) Math.ceilDiv(rowCount, ColumnChunk.MAX_ROWS)];
    Arrays.fill(rowCounts, (int) (rowCount / rowCounts.length));
    long width = Math.ceilDiv(SyntheticLoads.KEY_COUNT, rowCounts.length);
    return SegmentSummary.create(
        rowCount * ROW_BYTES,
        0,
        List.of(key),
        rowCounts,
        IntStream.range(0, rowCounts.length)
            .mapToObj(chunk -> Synopsis.ofKeyRange(chunk * width, (chunk + 1) * width - 1, 0))
            .toList());
  }

  private static BucketLayout createLayout(int bucketCount) {
    return new BucketLayout(
        bucketCount,
        IntStream.range(0, bucketCount)
            .mapToObj(bucket ->
                BucketLayout.packRange(
                    BucketLayout.computeStartHash(bucket, bucketCount),
                    BucketLayout.computeStartHash(bucket + 1, bucketCount)))
            .toList());
  }
}
