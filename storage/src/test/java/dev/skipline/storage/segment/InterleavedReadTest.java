package dev.skipline.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.ColumnChunk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open chunks hold more bytes than a thread's ring of verified copies. */
class InterleavedReadTest {
  private static final int COLUMN_COUNT = 24;
  private static final int STEP_ROWS = 3000;

  @TempDir Path directory;

  @Test
  void chunksStayReadableAfterTheirCopiesAreOverwritten() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<Column> columns = new ArrayList<>();
    List<Vector> vectors = new ArrayList<>();
    for (int id = 0; id < COLUMN_COUNT; id++) {
      columns.add(new Column(id, "c" + id, DataType.BIGINT));
      vectors.add(LongVector.of(random.longs(ColumnChunk.MAX_ROWS, 0, 2L << (2 * id)).toArray()));
    }
    Path path = directory.resolve("segment");
    SegmentWriter.writeSegment(path, columns, List.of(new Batch(ColumnChunk.MAX_ROWS, vectors)));
    try (Segment segment = Segment.open(path)) {
      List<ColumnChunk> chunks =
          columns.stream()
              .map(column -> segment.openColumn(0, column.id(), column.type()))
              .toList();
      checkInTurn(chunks, vectors);
      CompletableFuture.runAsync(() -> checkInTurn(chunks, vectors)).join();
    }
  }

  private static void checkInTurn(List<ColumnChunk> chunks, List<Vector> vectors) {
    for (int from = 0; from < ColumnChunk.MAX_ROWS; from += STEP_ROWS) {
      int to = Math.min(ColumnChunk.MAX_ROWS, from + STEP_ROWS);
      for (int id = 0; id < COLUMN_COUNT; id++) {
        long[] actual = ((LongVector) chunks.get(id).readVector(from, to)).values();
        long[] expected = ((LongVector) vectors.get(id)).values();
        assertThat(Arrays.mismatch(actual, 0, to - from, expected, from, to))
            .as("first wrong index of column %d from row %d", id, from)
            .isEqualTo(-1);
      }
    }
  }
}
