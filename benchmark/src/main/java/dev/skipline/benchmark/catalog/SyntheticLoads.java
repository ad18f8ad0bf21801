package dev.skipline.benchmark.catalog;

import dev.skipline.catalog.OpenWrite;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.placement.Placement;
import dev.skipline.catalog.state.Commit;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.segment.SegmentSummary;
import dev.skipline.storage.synopsis.Synopsis;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Hourly loads, clustered by tower, that have real manifests and no segment files. */
record SyntheticLoads(int segmentCount, int chunksPerSegment, SimulatedStorage storage) {
  static final Column TIME = new Column(1, "start_time", DataType.TIMESTAMP);
  static final Column TOWER = new Column(2, "tower_id", DataType.INTEGER);
  static final int TOWER_COUNT = 50_000;
  static final TableSchema SCHEMA =
      new TableSchema(
          0, "calls", 0, List.of(TIME, TOWER), TIME.id(), List.of(TOWER.id()), List.of(), 0);

  private static final long SEGMENT_BYTES = 128 << 20;

  Commit prepareLoad(OpenWrite write, int hour) throws IOException {
    SplittableRandom random = new SplittableRandom(hour);
    long minTime = TimeUnit.HOURS.toMicros(hour);
    long maxTime = TimeUnit.HOURS.toMicros(hour + 1L) - 1;
    int chunkCount = segmentCount * chunksPerSegment;
    int[] towerBounds = random.ints(chunkCount + 1L, 0, TOWER_COUNT).sorted().toArray();
    towerBounds[0] = 0;
    towerBounds[chunkCount] = TOWER_COUNT;
    int[] rowCounts = new int[chunksPerSegment];
    Arrays.fill(rowCounts, ColumnChunk.MAX_ROWS);

    Placement placement = new Placement(write.placement(), write.writeId());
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
              file.byteCount(), file.checksum(), SCHEMA.columns(), rowCounts, List.of(synopses)));
      segments.add(storage.placeFile(file, placement));
    }
    LocalFile manifest =
        storage.writeManifest(new FileId(write.writeId(), segmentCount), Manifest.build(summaries));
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
    return Commit.of(write.writeId(), write.schema(), List.of(), List.of(part))
        .withLoad("hour-" + hour, "digest-" + hour);
  }
}
