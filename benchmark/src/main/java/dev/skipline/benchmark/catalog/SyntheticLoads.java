package dev.skipline.benchmark.catalog;

import dev.skipline.catalog.OpenWrite;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.placement.Placement;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.part.DeletionVector;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.segment.SegmentSummary;
import dev.skipline.storage.synopsis.Synopsis;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Hourly loads, clustered by tower, that have real manifests and no segment files. */
record SyntheticLoads(int segmentCount, int chunksPerSegment, SimulatedStorage storage) {
  static final Column TIME = new Column(1, "start_time", DataType.TIMESTAMP);
  static final Column TOWER = new Column(2, "tower_id", DataType.INTEGER);
  static final int TOWER_COUNT = 50_000;
  static final List<Column> KEYS = createColumns("key_", 3, 3);
  static final int KEY_COUNT = 40_000_000;
  static final List<Column> DIMENSIONS = createColumns("dimension_", 6, 40);
  static final TableSchema SCHEMA =
      new TableSchema(
          0,
          "calls",
          0,
          Stream.of(List.of(TIME, TOWER), KEYS, DIMENSIONS).flatMap(List::stream).toList(),
          TIME.id(),
          List.of(TOWER.id()),
          List.of(),
          0);

  private static final long SEGMENT_BYTES = 128 << 20;

  /** The rows of 1,000 subscribers among {@link #KEY_COUNT}, in a segment of eight chunks. */
  private static final int DELETED_ROWS_PER_SEGMENT = 13;

  private static List<Column> createColumns(String prefix, int firstId, int count) {
    return IntStream.range(firstId, firstId + count)
        .mapToObj(id -> new Column(id, prefix + id, DataType.INTEGER))
        .toList();
  }

  Commit prepareLoad(OpenWrite write, int hour, boolean hasDeletionVector) throws IOException {
    SplittableRandom random = new SplittableRandom(hour);
    long minTime = TimeUnit.HOURS.toMicros(hour);
    long maxTime = TimeUnit.HOURS.toMicros(hour + 1L) - 1;
    int chunkCount = segmentCount * chunksPerSegment;
    int[] towerBounds = random.ints(chunkCount + 1L, 0, TOWER_COUNT).sorted().toArray();
    towerBounds[0] = 0;
    towerBounds[chunkCount] = TOWER_COUNT;
    int[] rowCounts = new int[chunksPerSegment];
    Arrays.fill(rowCounts, ColumnChunk.MAX_ROWS);

    Placement placement = storage.getPlacement(write);
    List<SegmentSummary> summaries = new ArrayList<>();
    List<StoredFile> segments = new ArrayList<>();
    for (int segment = 0; segment < segmentCount; segment++) {
      Synopsis[] synopses = new Synopsis[2 * chunksPerSegment];
      for (int index = 0; index < chunksPerSegment; index++) {
        int chunk = segment * chunksPerSegment + index;
        synopses[index] =
            Synopsis.ofKeyRange(
                minTime + random.nextInt(100_000), maxTime - random.nextInt(100_000), 0);
        synopses[chunksPerSegment + index] =
            Synopsis.ofKeyRange(towerBounds[chunk], towerBounds[chunk + 1], 0);
      }
      LocalFile file =
          new LocalFile(
              new FileId(write.writeId(), segment),
              random.nextLong(SEGMENT_BYTES / 2, SEGMENT_BYTES * 3 / 2),
              random.nextInt(),
              0);
      summaries.add(
          SegmentSummary.create(
              file.byteCount(),
              file.checksum(),
              List.of(TIME, TOWER),
              rowCounts,
              List.of(synopses)));
      segments.add(storage.placeFile(file, placement));
    }
    LocalFile manifest =
        storage.writeFile(new FileId(write.writeId(), segmentCount), Manifest.build(summaries));
    Part part =
        new Part(
            Projection.BASE_ID,
            hour / 24,
            minTime,
            maxTime,
            (long) chunkCount * ColumnChunk.MAX_ROWS,
            chunkCount,
            List.of(write.writeId()),
            storage.placeFile(manifest, placement),
            segments);
    if (hasDeletionVector) {
      part = hideRows(part, new FileId(write.writeId(), segmentCount + 1), placement);
    }
    return Commit.of(write.writeId(), write.schema(), List.of(), List.of(part))
        .withLoad("hour-" + hour, "digest-" + hour);
  }

  /** Prepares a DELETE that hides rows of every segment, and retains them in one part per day. */
  Commit prepareDeletion(OpenWrite write, CatalogState state) throws IOException {
    PartSet parts = state.getTable(write.schema().id()).getParts(Projection.BASE_ID);
    Placement placement = storage.getPlacement(write);
    long partRowCount = (long) segmentCount * DELETED_ROWS_PER_SEGMENT;
    List<Part> added = new ArrayList<>();
    List<Part> retained = new ArrayList<>();
    Map<Long, Long> rowCountsByLoad = new TreeMap<>();
    int fileCount = 0;
    for (List<Part> day : parts.getPartsByDay().values()) {
      for (Part part : day) {
        added.add(hideRows(part, new FileId(write.writeId(), fileCount++), placement));
        rowCountsByLoad.put(part.loadNumbers().getFirst(), partRowCount);
      }
      var manifest = new LocalFile(new FileId(write.writeId(), fileCount++), 1 << 10, 0, 0);
      var segment = new LocalFile(new FileId(write.writeId(), fileCount++), 1 << 20, 0, 0);
      retained.add(
          new Part(
              Projection.BASE_ID,
              day.getFirst().day(),
              day.stream().mapToLong(Part::minTime).min().orElseThrow(),
              day.stream().mapToLong(Part::maxTime).max().orElseThrow(),
              partRowCount * day.size(),
              1,
              Part.collectLoadNumbers(day).stream().sorted().toList(),
              storage.placeFile(manifest, placement),
              List.of(storage.placeFile(segment, placement))));
    }
    return Commit.of(write.writeId(), write.schema(), parts.streamParts().toList(), added)
        .withRetainedParts(retained)
        .withDeletion(new Commit.Deletion(rowCountsByLoad, true))
        .omitKeptSegments(state)
        .withRowRevisions(state);
  }

  private Part hideRows(Part part, FileId vectorId, Placement placement) throws IOException {
    SplittableRandom random = new SplittableRandom(part.minTime());
    List<DeletedRows> segments = new ArrayList<>();
    for (int segment = 0; segment < segmentCount; segment++) {
      segments.add(
          DeletedRows.ofPositions(
              random
                  .ints(0, DeletedRows.computePosition(chunksPerSegment, 0))
                  .distinct()
                  .limit(DELETED_ROWS_PER_SEGMENT)
                  .toArray()));
    }
    LocalFile vector = storage.writeFile(vectorId, new DeletionVector(segments).encodeFile());
    return part.hideRows(
        storage.placeFile(vector, placement), (long) segmentCount * DELETED_ROWS_PER_SEGMENT);
  }
}
