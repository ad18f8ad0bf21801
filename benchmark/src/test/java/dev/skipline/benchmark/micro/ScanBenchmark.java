package dev.skipline.benchmark.micro;

import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.plan.ScanOptions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.engine.scan.ScanExecutor;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.segment.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Requests to a one-core {@link ScanExecutor}, in nanoseconds per row, over two columns of uniform
 * random values below 2,048 that exceed the CPU caches.
 */
@Warmup(iterations = 10, time = 1)
@OperationsPerInvocation(ScanBenchmark.CHUNK_COUNT * ColumnChunk.MAX_ROWS)
public class ScanBenchmark extends Microbenchmark {
  static final int CHUNK_COUNT = 2048;
  private static final Column KEY = SampleRows.findColumn("tower_id");
  private static final Column VALUE = SampleRows.findColumn("duration_seconds");

  private final ScanExecutor executor = new ScanExecutor(1);
  private Path path;
  private Segment segment;

  @Setup
  public void writeSegment() throws IOException {
    path = Files.createTempFile("skipline", ".segment");
    SampleRows.writeSegment(
        path,
        List.of(KEY, VALUE),
        column ->
            Collections.nCopies(
                CHUNK_COUNT,
                LongVector.of(
                    new SplittableRandom(column).longs(ColumnChunk.MAX_ROWS, 0, 2048).toArray())),
        false);
    segment = Segment.open(path);
  }

  @TearDown
  public void deleteSegment() throws IOException {
    executor.close();
    segment.close();
    Files.delete(path);
  }

  @Benchmark
  public ScanResult countRange() {
    return scanSegment(
        new Filter.InDomain(KEY.toReference(), LongDomain.ofRange(410, 490)),
        ScanShapes.createGroups("", ScanShapes.COUNT));
  }

  @Benchmark
  public ScanResult sumByGroup() {
    return scanSegment(
        Filter.ALL,
        ScanShapes.createGroups(
            KEY.name(), ScanShapes.COUNT, ScanShapes.createAggregate("sum", VALUE.name())));
  }

  private ScanResult scanSegment(Filter filter, ScanOutput output) {
    SegmentScan scan =
        new SegmentScan(new FileId(0, 0), Vectors.createSequence(0, CHUNK_COUNT), filter);
    ScanOptions options =
        new ScanOptions(true, Long.MAX_VALUE, new MemoryBudget("benchmark", Long.MAX_VALUE, null));
    return executor.submitScan(List.of(List.of(scan)), output, options, _ -> segment).join();
  }
}
