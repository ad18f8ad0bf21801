package dev.skipline.benchmark.micro;

import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.segment.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/** Scans a packed column that exceeds the CPU caches, in nanoseconds per row. */
public class ColumnBandwidthBenchmark extends Microbenchmark {
  private static final int CHUNK_COUNT = 2048;
  private static final int ROW_COUNT = CHUNK_COUNT * ColumnChunk.MAX_ROWS;

  @Param({"3", "16", "40"})
  public int width;

  private Path path;
  private Segment segment;
  private ColumnOperations operations;

  @Setup
  public void writeSegment() throws IOException {
    Column column = new Column(0, "value", DataType.BIGINT);
    Vector values =
        LongVector.of(
            new SplittableRandom(1).longs(ColumnChunk.MAX_ROWS, 0, 1L << width).toArray());
    path = Files.createTempFile("skipline", ".segment");
    SampleRows.writeSegment(
        path, List.of(column), _ -> Collections.nCopies(CHUNK_COUNT, values), false);
    segment = Segment.open(path);
    operations = new ColumnOperations(segment, column);
  }

  @TearDown
  public void deleteSegment() throws IOException {
    segment.close();
    Files.delete(path);
  }

  @Benchmark
  @OperationsPerInvocation(ROW_COUNT)
  public long filterRows() {
    return operations.filterRows();
  }

  @Benchmark
  @OperationsPerInvocation(ROW_COUNT)
  public long decodeRows() {
    return operations.decodeRows();
  }
}
