package dev.skipline.ingest.worker;

import com.google.common.primitives.Ints;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.TaskUsage;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.storage.part.StoredFile;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Calls the replicas of files as tasks of one statement, so that the calls have its workload group,
 * memory budgets, deadline, cancellation and row limit. Thread-safe.
 */
final class StatementTasks {
  /** The encoded requests in transit per storage node, which also holds their decoded forms. */
  private static final long WINDOW_BYTES_PER_NODE = 16 << 20;

  private final WriteJob job;
  private final CatalogState state;
  private final QueryContext context;
  private final int windowBytes;
  private final Semaphore window;

  /** Held from the encoding of a request until it fits {@link #window}. */
  private final ReentrantLock encodingLock = new ReentrantLock();

  StatementTasks(WriteJob job, CatalogState state, QueryContext context) {
    this.job = job;
    this.state = state;
    this.context = context;
    windowBytes =
        Ints.saturatedCast(
            Math.min(
                WINDOW_BYTES_PER_NODE * state.nodes().size(),
                context.getMemory().getLimitBytes() / 4));
    window = new Semaphore(windowBytes);
  }

  /** Returns the response of the first replica of {@code file} that gives one. */
  <Q, R> R callReplica(StoredFile file, RpcMethod<Q, R> method, Q request) {
    TaskRequest<R> encoded;
    int permitCount;
    encodingLock.lock();
    try {
      context.checkCancellation();
      encoded = TaskRequest.encode(method, request);
      permitCount = (int) Math.min(windowBytes, encoded.ownBytes());
      // A cancellation ends the calls that hold the permits.
      window.acquireUninterruptibly(permitCount);
    } finally {
      encodingLock.unlock();
    }
    try (MemoryReservation memory = new MemoryReservation(context.getMemory())) {
      memory.setBytes(encoded.ownBytes());
      return context.callBound(() ->
          PartFiles.callReplica(job, state, file, node -> new Attempt().callNode(node, encoded)));
    } finally {
      window.release(permitCount);
    }
  }

  /** One call, whose usage reports it adds to the statement's statistics. */
  private final class Attempt {
    private volatile TaskUsage countedUsage = TaskUsage.NONE;

    <R> R callNode(StorageNodeInfo node, TaskRequest<R> request) {
      context.getStatistics().addContactedNode(node.id());
      CompletableFuture<R> call =
          job.getClient()
              .callTask(
                  node.address(),
                  request,
                  context.createTaskContext(),
                  PartFiles.TIMEOUT,
                  this::recordUsage);
      R response = job.awaitCall(call, List.of(node.address()));
      context.getRowReadLimit().addAcceptedRows(countedUsage.rowsRead());
      return response;
    }

    private void recordUsage(TaskUsage usage) {
      QueryStatistics statistics = context.getStatistics();
      statistics.addCount(Counter.STORAGE_CPU_NANOS, usage.cpuNanos() - countedUsage.cpuNanos());
      statistics.addCount(Counter.CHUNKS_READ, usage.chunksRead() - countedUsage.chunksRead());
      statistics.addCount(Counter.ROWS_READ, usage.rowsRead() - countedUsage.rowsRead());
      statistics.addCount(Counter.BYTES_READ, usage.bytesRead() - countedUsage.bytesRead());
      countedUsage = usage;
      context.recordUsage(usage);
    }
  }
}
