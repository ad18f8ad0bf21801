package dev.skipline.benchmark.micro;

import dev.skipline.benchmark.data.CallFields;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.segment.Segment;
import dev.skipline.storage.segment.SegmentSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/** Each encoding on a generated column that selects it, in nanoseconds per row. */
public class EncodingBenchmark extends Microbenchmark {
  private static final int ROW_COUNT = 1 << 19;

  @Param({
    "call_id", // packed, 64 bits
    "start_time", // common divisor
    "tower_id", // run length
    "call_type", // text dictionary
    "duration_seconds", // patched
    "drop_cause", // sparse
    "signal_quality_db", // decimal floats
    "packet_loss_ratio", // dictionary of IEEE 754 doubles
    "callee_number", // text pattern
    "service_host" // symbols
  })
  public String columnName;

  private Column column;
  private List<Vector> chunks;
  private Path path;
  private Segment segment;
  private ColumnOperations operations;

  @Setup
  public void writeSegment() throws IOException {
    column = SampleRows.findColumn(columnName);
    chunks =
        new SampleRows(CallFields.TOWER_ID, 40, 2 * ROW_COUNT, ROW_COUNT)
            .createChunks(column, ColumnChunk.MAX_ROWS);
    path = Files.createTempFile("skipline", ".segment");
    SampleRows.writeSegment(path, List.of(column), _ -> chunks, true);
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
  public SegmentSummary encodeRows() throws IOException {
    return SampleRows.writeSegment(Path.of("/dev/null"), List.of(column), _ -> chunks, true);
  }

  @Benchmark
  @OperationsPerInvocation(ROW_COUNT)
  public long decodeRows() {
    return operations.decodeRows();
  }

  @Benchmark
  @OperationsPerInvocation(ROW_COUNT)
  public long filterRows() {
    return operations.filterRows();
  }

  @Benchmark
  @OperationsPerInvocation(ROW_COUNT)
  public long decodeHalfOfRows() {
    return operations.decodeRows(0x5555_5555_5555_5555L);
  }

  /** Only {@code callee_number} has an encoding that supports this. */
  @Benchmark
  @OperationsPerInvocation(ROW_COUNT)
  public long searchSubstring() {
    return operations.searchRows(new byte[] {'4', '1', '7'});
  }

  @Benchmark
  public long readRandomRow() {
    return operations.readRandomRow();
  }
}
