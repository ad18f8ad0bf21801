package dev.skipline.broker.dispatch;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.broker.routing.Router;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.ResourceAccount;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.NodeTask;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.read.ReadProtocol.Reply;
import java.math.BigInteger;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A statement's figures for requests that fail or are repeated. Its one file has two replicas. */
@Timeout(120)
class DispatcherUsageTest {
  private static final RpcMethod<Empty, Reply> TASK =
      new RpcMethod<>("test.task", Empty.class, Reply.class);
  private static final StoredFile FILE = new StoredFile(new FileId(1, 0), 1, 0, List.of(0, 1));
  private static final long ROWS_PER_REQUEST = 100;

  private final ClusterSecret secret = new ClusterSecret("0123456789abcdef0123456789abcdef");
  private final RpcServer server = new RpcServer(secret);
  private final RpcClient client = new RpcClient(secret);
  private final Router router = new Router(client);
  private final QueryContext context =
      new QueryContext(true, false, new MemoryBudget("query", 1 << 20, null));
  private final Queue<ResourceAccount> accounts = new ConcurrentLinkedQueue<>();

  /** The outcome of the first request that arrives. */
  private final CompletableFuture<Reply> firstReply = new CompletableFuture<>();

  private volatile CompletableFuture<Reply> laterReply =
      CompletableFuture.completedFuture(
          new Reply(
              ReadProtocol.NodeLoad.UNKNOWN,
              ReadProtocol.Usage.NONE,
              new ReadProtocol.Manifests(List.of())));

  @BeforeEach
  void startNodes() {
    server.registerTask(TASK, (_, task) -> runTask(task));
    server.registerBlocking(ReadProtocol.GET_LOAD, _ -> ReadProtocol.NodeLoad.UNKNOWN);
    NodeAddress address = new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0));
    router.updateNodes(
        FILE.replicas().stream()
            .map(id -> new StorageNodeInfo(id, address, "zone", NodeHealth.UP, false))
            .toList());
  }

  @AfterEach
  void stopNodes() {
    client.close();
    server.close();
  }

  @Test
  void retryCountsTheCpuTimeOfBothRequests() throws InterruptedException {
    firstReply.completeExceptionally(new SqlException(SqlState.IO_ERROR, "the read failed"));
    dispatchTask();

    assertAllCpuTimeAndNoReadsAreCounted();
  }

  @Test
  void hedgeCountsTheCpuTimeOfBothRequests() throws InterruptedException {
    dispatchTask();

    assertThat(getCount(Counter.HEDGES)).isPositive();
    assertAllCpuTimeAndNoReadsAreCounted();
  }

  @Test
  void hedgeThatLacksArraysDoesNotEndTheFirstRequest() {
    for (int reply = 0; reply < 100; reply++) {
      router.getHedgeBudget().recordReply(0);
    }
    laterReply =
        CompletableFuture.completedFuture(
            new Reply(
                ReadProtocol.NodeLoad.UNKNOWN,
                ReadProtocol.Usage.NONE,
                new ReadProtocol.MissingArrays(List.of("digest"))));
    assertThat(dispatchTask()).isInstanceOf(ReadProtocol.Manifests.class);
    assertThat(firstReply).isCompleted();
    assertThat(getCount(Counter.HEDGES)).isOne();
  }

  @Test
  void failedStatementKeepsTheUsageOfItsRequest() {
    firstReply.completeExceptionally(new SqlException(SqlState.DIVISION_BY_ZERO, "by zero"));
    laterReply = firstReply;
    assertThatThrownBy(this::dispatchTask).hasMessage("by zero");

    assertThat(getCount(Counter.STORAGE_CPU_NANOS)).isPositive();
    assertThat(getCount(Counter.ROWS_READ)).isGreaterThanOrEqualTo(ROWS_PER_REQUEST);
  }

  /** The dispatcher's caller counts the reads, from the accepted result. */
  private void assertAllCpuTimeAndNoReadsAreCounted() throws InterruptedException {
    assertThat(accounts).hasSize(2).allMatch(account -> account.getCpuNanos() > 0);
    long expectedNanos = accounts.stream().mapToLong(ResourceAccount::getCpuNanos).sum();
    // The last report of a canceled request arrives after the statement has ended.
    while (getCount(Counter.STORAGE_CPU_NANOS) < expectedNanos) {
      Thread.sleep(10);
    }
    assertThat(getCount(Counter.STORAGE_CPU_NANOS)).isEqualTo(expectedNanos);
    assertThat(getCount(Counter.ROWS_READ)).isZero();
  }

  private CompletableFuture<Reply> runTask(NodeTask task) {
    ResourceAccount account = task.getAccount();
    CpuScheduler.getShared().callScheduled(account, () -> BigInteger.TEN.pow(1000));
    account.addScanReads(1, ROWS_PER_REQUEST, 0);
    accounts.add(account);
    return accounts.size() == 1 ? firstReply : laterReply;
  }

  private ReadProtocol.Body dispatchTask() {
    var protocol =
        new Dispatcher.Protocol<StoredFile>() {
          @Override
          public StoredFile getFile(StoredFile task, UnaryOperator<Part> locator) {
            return task;
          }

          @Override
          public long getRowCount(StoredFile task) {
            return ROWS_PER_REQUEST;
          }

          @Override
          public void addMissingArrays(
              NodeAddress node, List<StoredFile> tasks, List<String> digests) {
            laterReply = new CompletableFuture<>();
            firstReply.complete(
                new Reply(
                    ReadProtocol.NodeLoad.UNKNOWN,
                    ReadProtocol.Usage.NONE,
                    new ReadProtocol.Manifests(List.of())));
          }

          @Override
          public TaskRequest<Reply> createRequest(List<StoredFile> tasks) {
            return TaskRequest.encode(TASK, Empty.INSTANCE);
          }
        };
    try (var dispatcher = new Dispatcher<>(router, protocol, 1, context)) {
      dispatcher.addTasks(List.of(FILE));
      return requireNonNull(dispatcher.awaitReply()).body();
    }
  }

  private long getCount(Counter counter) {
    return context.getStatistics().getCount(counter);
  }
}
