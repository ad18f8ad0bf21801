package dev.skipline.ingest.worker;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.encoding.ChunkEncoder;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.ByteSink;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.segment.Segment;
import dev.skipline.worker.store.FileStore;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;

/** Estimates from a sample of a base segment what its columns would cost in an index. */
public final class ColumnProfiler {
  private static final int SAMPLE_ROW_COUNT = 1 << 15;
  private static final long MAX_SAMPLE_TEXT_BYTES = 8 << 20;

  /**
   * What a sample shows of one column.
   *
   * @param distinctCount the distinct values in the sample
   * @param bytesPerRow the encoded size in random order
   * @param sortedBytesPerRow that in the order of the column itself
   */
  public record Profile(int distinctCount, double bytesPerRow, double sortedBytesPerRow) {}

  record Request(FileId segmentId, Column column) {}

  private static final RpcMethod<Request, Profile> PROFILE =
      new RpcMethod<>("write.profileColumn", Request.class, Profile.class).asBulk();

  private ColumnProfiler() {}

  public static void registerHandler(RpcServer server, FileStore store) {
    server.registerBlocking(
        PROFILE,
        request -> {
          try (Segment segment = store.openSegment(request.segmentId)) {
            return segment.readGuarded(
                () -> computeProfile(request.column, sampleRows(segment, request.column)));
          }
        });
  }

  /** The caller must hold a lease on {@code state}. */
  public static Profile fetchProfile(
      RpcClient client, CatalogState state, StoredFile segment, Column column) {
    return PartFiles.callReplica(
        client, state, segment, PROFILE, new Request(segment.id(), column));
  }

  private static Vector sampleRows(Segment segment, Column column) {
    VectorBuilder sample = new VectorBuilder(column.type(), SAMPLE_ROW_COUNT);
    int chunkCount = segment.getChunkCount();
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      ColumnChunk values = segment.openColumn(chunk, column.id(), column.type());
      int rowCount = segment.getRowCount(chunk);
      long fittingCount =
          MAX_SAMPLE_TEXT_BYTES * rowCount / (1 + values.estimateTextBytes(0, rowCount));
      int count = (int) Math.min(rowCount, Math.min(SAMPLE_ROW_COUNT, fittingCount) / chunkCount);
      if (count > 0) {
        sample.appendVector(
            values.readVector(
                IntStream.range(0, count)
                    .map(index -> (int) ((long) index * rowCount / count))
                    .toArray(),
                count));
      }
    }
    return sample.build();
  }

  private static Profile computeProfile(Column column, Vector sample) {
    int rowCount = sample.size();
    if (rowCount == 0) {
      return new Profile(0, MAX_SAMPLE_TEXT_BYTES, MAX_SAMPLE_TEXT_BYTES);
    }
    Vector sorted =
        sample.selectRows(
            RowSorter.sortRows(
                new Batch(rowCount, List.of(sample)), List.of(new SortKey(0, false, false))),
            rowCount);
    long distinctCount =
        IntStream.range(0, rowCount)
            .filter(
                row -> row == 0 || !Objects.equals(sorted.getValue(row), sorted.getValue(row - 1)))
            .count();
    int[] shuffledRows =
        IntArrays.shuffle(IntStream.range(0, rowCount).toArray(), new Random(column.id()));
    return new Profile(
        (int) distinctCount,
        measureRowBytes(sample.selectRows(shuffledRows, rowCount)),
        measureRowBytes(sorted));
  }

  private static double measureRowBytes(Vector values) {
    ByteSink sink = new ByteSink();
    ChunkEncoder encoder = new ChunkEncoder(sink, values.size(), _ -> {});
    var _ = encoder.writeChunk(encoder.removeNulls(values));
    encoder.finishColumn();
    return (double) sink.size() / values.size();
  }
}
