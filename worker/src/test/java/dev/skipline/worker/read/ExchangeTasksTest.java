package dev.skipline.worker.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.SemanticsVersion;
import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.FragmentRunner;
import dev.skipline.engine.exchange.OutputSpace;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.exchange.TaskOutput;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.worker.read.ReadProtocol.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A long task is one whose source withholds its page. */
class ExchangeTasksTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(45);
  private static final long[] VALUES = {3, 1, 4, 1, 5};
  private static final Fragment IDENTITY =
      Fragment.of(
          Fragment.createInput(0, List.of(new ColumnReference(0, DataType.BIGINT))),
          new Partitioning.Single());

  private final ClusterSecret secret = new ClusterSecret("0123456789abcdef0123456789abcdef");
  private final RpcServer server = new RpcServer(secret);
  private final RpcClient client = new RpcClient(secret);
  private final NodeAddress address = new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0));
  private final MemoryBudget memory = new MemoryBudget("test", Long.MAX_VALUE, null);
  private final CompletableFuture<ExchangeProtocol.Page> withheldPage = new CompletableFuture<>();
  private final Semaphore pulls = new Semaphore(0);
  private final Map<String, Long> admissionWaitNanos = new ConcurrentHashMap<>();
  private long nextQueryId;

  @BeforeEach
  void registerHandlers() {
    ExchangeTasks tasks =
        new ExchangeTasks(client, new RetainedResults(TIMEOUT, SpillSpace.NONE), SpillSpace.NONE);
    server.registerTask(
        ExchangeProtocol.RUN_FRAGMENT,
        (request, task) ->
            RpcServer.runBlocking(() -> {
              var body =
                  task.callScheduled(() ->
                      tasks.runFragment(
                          request, task, (_, _) -> fail("the task has no keyed scan")));
              return new Reply(
                  ReadProtocol.NodeLoad.UNKNOWN, ReadProtocol.Usage.of(task.getAccount()), body);
            }));
    server.register(
        ExchangeProtocol.PULL_PAGE,
        _ -> {
          pulls.release();
          return withheldPage.copy();
        });
  }

  @AfterEach
  void closeEndpoints() {
    client.close();
    server.close();
  }

  private TaskOutput createOutput() {
    return new TaskOutput(new OutputSpace(SpillSpace.NONE, Long.MAX_VALUE), memory, Long.MAX_VALUE);
  }

  private List<Batch> packValues() {
    try (TaskOutput output = createOutput()) {
      var context = new OperatorContext(memory, new Cancellation(), SpillSpace.NONE, Map.of());
      Batch rows = new Batch(VALUES.length, List.of(LongVector.of(VALUES)));
      new FragmentRunner(IDENTITY, context).runOnRows(BatchCursor.of(List.of(rows)), output);
      output.seal();
      return List.of(
          PackedRows.concatenateCells(output.readPage(PageRange.ALL, Long.MAX_VALUE).cells()));
    }
  }

  private void assertValues(CompletableFuture<Reply> reply) {
    assertThat(reply).succeedsWithin(TIMEOUT);
    try (TaskOutput output = createOutput()) {
      var body = (ReadProtocol.Scanned) reply.join().body();
      body.result().partials().getFirst().forEach(output::addPacked);
      output.seal();
      BatchCursor rows = output.openReader(1 << 20).openRows(List.of(DataType.BIGINT), 0, 1);
      assertThat(rows.readBatch())
          .extracting(
              batch -> Arrays.copyOf(((LongVector) batch.getColumn(0)).values(), batch.rowCount()))
          .isEqualTo(VALUES);
      assertThat(rows.readBatch()).isNull();
    }
  }

  private CompletableFuture<Reply> sendTask(
      long queryId, WorkloadGroup group, ExchangeProtocol.TaskInput input) {
    var task =
        new ExchangeProtocol.FragmentTask(
            ExchangeProtocol.EncodedFragment.encode(IDENTITY),
            List.of(input),
            new FragmentRunner.Runs(new int[] {0, 1}, 0),
            new ExchangeProtocol.TaskLimits(1 << 20, Long.MAX_VALUE, 1 << 10));
    return client.callTask(
        address,
        TaskRequest.encode(ExchangeProtocol.RUN_FRAGMENT, task),
        new TaskContext(queryId, group, TaskContext.NO_DEADLINE, SemanticsVersion.CURRENT),
        TIMEOUT,
        usage -> admissionWaitNanos.merge(group.name(), usage.admissionWaitNanos(), Math::max));
  }

  /** Returns once all its tasks run. */
  private List<CompletableFuture<Reply>> startLongStatement(String userName, int taskCount)
      throws InterruptedException {
    long queryId = nextQueryId++;
    var source = new ExchangeProtocol.Source(address, UUID.randomUUID(), PageRange.ofBuckets(0, 1));
    var input = new ExchangeProtocol.TaskInput(List.of(source), List.of(), null);
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int index = 0; index < taskCount; index++) {
      replies.add(sendTask(queryId, WorkloadGroup.ofUser(userName), input));
    }
    assertThat(pulls.tryAcquire(taskCount, TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    return replies;
  }

  @Test
  void shortTaskEndsWhileLongTasksHoldEverySlotAndThePreemptedTaskRunsAgain() throws Exception {
    List<CompletableFuture<Reply>> longReplies = new ArrayList<>();
    longReplies.addAll(startLongStatement("alice", ExchangeTasks.REGULAR_SLOT_COUNT));
    longReplies.addAll(
        startLongStatement(
            "bob", ExchangeTasks.PREEMPTIBLE_SLOT_COUNT + ExchangeTasks.RESERVED_SLOT_COUNT));

    CompletableFuture<Reply> shortReply =
        sendTask(
            nextQueryId++,
            new WorkloadGroup("dashboards", 10_000, 100),
            new ExchangeProtocol.TaskInput(List.of(), packValues(), null));
    assertValues(shortReply);
    assertThat(longReplies).noneMatch(CompletableFuture::isDone);

    withheldPage.complete(new ExchangeProtocol.Page(packValues(), 1, PageRange.ofBuckets(0, 0)));
    longReplies.forEach(this::assertValues);
    assertThat(admissionWaitNanos.get("dashboards")).isPositive();
    assertThat(admissionWaitNanos.get("user:alice")).isZero();
  }
}
