package dev.skipline.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.SemanticsVersion;
import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.TaskUsage;
import dev.skipline.core.task.WorkloadGroup;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The caller of a task learns its usage while it runs, and however it ends. */
@Timeout(120)
class UsageReportTest {
  private static final RpcMethod<Empty, Empty> TASK =
      new RpcMethod<>("task", Empty.class, Empty.class);
  private static final TaskUsage TWO_CHUNKS =
      new TaskUsage(0, 2, 200, 2000, 0, 0, 0, 0, 0, 0, 0, 0);

  private final ClusterSecret secret = new ClusterSecret("0123456789abcdef0123456789abcdef");
  private final RpcServer server = new RpcServer(secret);
  private final RpcClient client = new RpcClient(secret);
  private final BlockingQueue<TaskUsage> reports = new LinkedBlockingQueue<>();
  private final CompletableFuture<NodeTask> task = new CompletableFuture<>();
  private final CompletableFuture<Empty> response = new CompletableFuture<>();
  private CompletableFuture<Empty> call;

  /** Starts a task, and awaits the periodic report of its first chunk. */
  @BeforeEach
  void startTask() throws InterruptedException {
    server.registerTask(
        TASK,
        (_, started) -> {
          task.complete(started);
          return response;
        });
    call =
        client.callTask(
            new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0)),
            TaskRequest.encode(TASK, Empty.INSTANCE),
            new TaskContext(
                1, WorkloadGroup.DEFAULT, TaskContext.NO_DEADLINE, SemanticsVersion.CURRENT),
            Duration.ofMinutes(2),
            reports::add);
    readChunk();
    assertThat(reports.take().rowsRead()).isEqualTo(100);
  }

  @AfterEach
  void closeConnections() {
    client.close();
    server.close();
  }

  private void readChunk() {
    task.join().getAccount().addScanReads(1, 100, 1000);
  }

  @Test
  void reportPrecedesResponse() {
    readChunk();
    response.complete(Empty.INSTANCE);
    call.join();
    assertThat(reports).containsExactly(TWO_CHUNKS);
  }

  @Test
  void reportPrecedesFailure() {
    readChunk();
    response.completeExceptionally(new SqlException(SqlState.IO_ERROR, "the task failed"));
    assertThatThrownBy(call::join).hasMessageContaining("the task failed");
    assertThat(reports).containsExactly(TWO_CHUNKS);
  }

  @Test
  void reportPrecedesCancellationByTheNode() {
    readChunk();
    task.join().getCancellation().cancel(new SqlException(SqlState.QUERY_CANCELED, "timeout"));
    assertThatThrownBy(call::join).hasMessageContaining("timeout");
    assertThat(reports).containsExactly(TWO_CHUNKS);
  }

  @Test
  void reportFollowsCancellationByTheCaller() throws InterruptedException {
    readChunk();
    call.cancel(false);
    assertThat(reports.take()).isEqualTo(TWO_CHUNKS);
  }
}
