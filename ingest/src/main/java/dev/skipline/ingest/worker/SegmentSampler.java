package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.math.Quantiles;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.segment.Segment;
import dev.skipline.worker.store.FileStore;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Hashes expressions over random rows of a base segment, so that their groups can be counted. */
public final class SegmentSampler {
  /** Rows are decoded this many at a time, which bounds the memory of long texts. */
  private static final int BLOCK_ROWS = 64;

  /** The CPU limit of one expression is the first, for compilation, plus the second per row. */
  private static final long MAX_START_NANOS = 1_000_000_000;

  private static final long MAX_ROW_NANOS = 20_000;

  public static final int NULL_HASH = Integer.MIN_VALUE;

  static final long MEMORY_BYTES = 32 << 20;

  /** The same segment and probability always select the same rows. */
  public record Request(StoredFile segment, double probability, List<Expression> expressions) {}

  /**
   * What one expression gave.
   *
   * @param values a hash per selected row; null if it raised an error or exceeded its CPU limit
   * @param rowNanos the time per row that it took in the median block, which pauses do not change
   * @param textBytes the total length of its strings
   */
  public record Hashes(int @Nullable [] values, double rowNanos, long textBytes) {}

  /** The hashes of each expression. */
  public record Response(List<Hashes> hashes) {}

  static final RpcMethod<Request, Response> SAMPLE =
      new RpcMethod<>("write.sample", Request.class, Response.class).asBulk();

  private SegmentSampler() {}

  /** The caller must hold a lease on {@code state}. */
  public static Response fetchHashes(RpcClient client, CatalogState state, Request request) {
    return PartFiles.tryReplicas(
        request.segment,
        state.listLiveReplicas(request.segment),
        node -> {
          CompletableFuture<Response> call =
              client.call(node.address(), SAMPLE, request, PartFiles.TIMEOUT);
          try {
            Cancellation.awaitCurrent(call);
            return call.join();
          } finally {
            call.cancel(false);
          }
        });
  }

  static Response sampleSegment(FileStore store, Request request) throws IOException {
    try (Segment segment = store.openSegment(request.segment.id())) {
      return segment.readGuarded(() -> {
        int[][] rowsByChunk = selectRows(segment, request);
        return new Response(
            request.expressions.stream()
                .map(expression -> hashValues(segment, rowsByChunk, expression))
                .toList());
      });
    }
  }

  private static int[][] selectRows(Segment segment, Request request) {
    FileId id = request.segment.id();
    SplittableRandom random = new SplittableRandom(31 * id.writeId() + id.index());
    int[][] rowsByChunk = new int[segment.getChunkCount()][];
    for (int chunk = 0; chunk < rowsByChunk.length; chunk++) {
      rowsByChunk[chunk] =
          IntStream.range(0, segment.getRowCount(chunk))
              .filter(_ -> random.nextDouble() < request.probability)
              .toArray();
    }
    return rowsByChunk;
  }

  private static Hashes hashValues(Segment segment, int[][] rowsByChunk, Expression expression) {
    IntArrayList hashes = new IntArrayList();
    long textBytes = 0;
    DoubleArrayList blockNanos = new DoubleArrayList();
    Cancellation cancellation = new Cancellation();
    CpuLimit limit =
        new CpuLimit(
            MAX_START_NANOS
                + MAX_ROW_NANOS * Arrays.stream(rowsByChunk).mapToLong(rows -> rows.length).sum(),
            cancellation);
    try (MemoryBudget memory = new MemoryBudget("sample", MEMORY_BYTES, null);
        var _ = limit.startCharge()) {
      ExpressionEvaluator evaluator = ExpressionEvaluator.compile(expression);
      for (int chunk = 0; chunk < rowsByChunk.length; chunk++) {
        Map<Integer, ColumnChunk> columns = new HashMap<>();
        for (Expression.ColumnReference column : Expressions.collectColumns(expression)) {
          columns.put(column.column(), segment.openColumn(chunk, column.column(), column.type()));
        }
        for (int from = 0; from < rowsByChunk[chunk].length; from += BLOCK_ROWS) {
          int[] rows =
              Arrays.copyOfRange(
                  rowsByChunk[chunk], from, Math.min(from + BLOCK_ROWS, rowsByChunk[chunk].length));
          cancellation.throwIfCanceled();
          Vector values =
              cancellation.callBound(() ->
                  TaskMemory.callBound(
                      memory,
                      () ->
                          TaskMemory.callScoped(
                              () -> evaluateBlock(evaluator, columns, rows, blockNanos))));
          for (int row = 0; row < rows.length; row++) {
            hashes.add(hashValue(values.getValue(row)));
            textBytes +=
                values instanceof TextVector text && !text.isNull(row) ? text.getLength(row) : 0;
          }
        }
      }
    } catch (SqlException failure) {
      if (!limit.isExceeded()
          && !failure.getState().isValueError()
          && failure.getState() != SqlState.OUT_OF_MEMORY) {
        throw failure;
      }
      return new Hashes(null, 0, 0);
    }
    return new Hashes(
        hashes.toIntArray(),
        blockNanos.isEmpty() ? 0 : Quantiles.median().compute(blockNanos),
        textBytes);
  }

  /** Adds the time per row to {@code blockNanos}, without that of decoding. */
  private static Vector evaluateBlock(
      ExpressionEvaluator evaluator,
      Map<Integer, ColumnChunk> columns,
      int[] rows,
      DoubleArrayList blockNanos) {
    Map<Integer, Vector> inputs = new HashMap<>();
    columns.forEach((id, column) -> inputs.put(id, column.readVector(rows, rows.length)));
    long startNanos = System.nanoTime();
    Vector values = evaluator.evaluate(id -> requireNonNull(inputs.get(id)), rows.length);
    blockNanos.add((double) (System.nanoTime() - startNanos) / rows.length);
    return values;
  }

  private static int hashValue(@Nullable Object value) {
    long bits = value instanceof Long number ? number : Objects.hashCode(value);
    return value == null ? NULL_HASH : (int) HashCommon.murmurHash3(bits);
  }
}
