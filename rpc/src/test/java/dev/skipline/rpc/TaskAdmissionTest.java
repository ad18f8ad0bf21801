package dev.skipline.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.SemanticsVersion;
import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.WorkloadGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs tasks on a server with a pool of 40 MiB, of which one task may use 30. */
class TaskAdmissionTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final RpcMethod<byte[], byte[]> TASK =
      new RpcMethod<>("task", byte[].class, byte[].class);
  private static final RpcMethod<Integer, byte[]> PULL =
      new RpcMethod<>("pull", Integer.class, byte[].class);

  private record StartedTask(NodeTask task, CompletableFuture<byte[]> response) {}

  private final ClusterSecret secret = new ClusterSecret("0123456789abcdef0123456789abcdef");
  private final RpcServer server = new RpcServer(secret, 100 * MEBIBYTE);
  private final RpcClient client = new RpcClient(secret);
  private final NodeAddress address = new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0));
  private final BlockingQueue<StartedTask> startedTasks = new LinkedBlockingQueue<>();
  private long nextQueryId;

  @BeforeEach
  void registerHandlers() {
    server.registerTask(
        TASK,
        (_, task) -> {
          StartedTask started = new StartedTask(task, new CompletableFuture<>());
          startedTasks.add(started);
          return started.response;
        });
    server.registerPull(PULL, length -> new RpcServer.ChargedResponse<>(new byte[length], null));
  }

  /** However its calls have ended, a closed client leaves nothing charged. */
  @AfterEach
  void checkMemoryIsReleased() throws InterruptedException {
    try (server) {
      client.close();
      waitUntilMemoryIsReleased();
    }
  }

  private void waitUntilMemoryIsReleased() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (server.getTaskMemoryBytes() > 0 && System.nanoTime() < deadlineNanos) {
      Thread.sleep(10);
    }
    assertThat(server.getTaskMemoryBytes()).isZero();
  }

  private CompletableFuture<byte[]> sendTask(int requestBytes) {
    return sendTask(requestBytes, TaskContext.NO_DEADLINE, SemanticsVersion.CURRENT);
  }

  private CompletableFuture<byte[]> sendTask(
      int requestBytes, long remainingMillis, long semanticsVersion) {
    return client.callTask(
        address,
        TaskRequest.encode(TASK, new byte[requestBytes]),
        new TaskContext(nextQueryId++, WorkloadGroup.DEFAULT, remainingMillis, semanticsVersion),
        TIMEOUT);
  }

  private StartedTask awaitStart() throws InterruptedException {
    StartedTask started = startedTasks.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(started).isNotNull();
    return started;
  }

  private static void assertFailure(CompletableFuture<?> call, SqlState expectedState) {
    assertThatThrownBy(() -> SqlException.joinFuture(call))
        .hasFieldOrPropertyWithValue("state", expectedState);
  }

  @Test
  void largeRequestWaitsForRoom() throws Exception {
    CompletableFuture<byte[]> first = sendTask(12 * MEBIBYTE);
    StartedTask started = awaitStart();
    assertThat(server.getTaskMemoryBytes()).isGreaterThan(24L * MEBIBYTE);
    assertFailure(sendTask(MEBIBYTE), SqlState.INSUFFICIENT_RESOURCES);
    assertThat(startedTasks).isEmpty();

    CompletableFuture<byte[]> second = sendTask(MEBIBYTE);
    started.response.complete(new byte[MEBIBYTE]);
    assertThat(first.get()).hasSize(MEBIBYTE);
    awaitStart().response.complete(new byte[1]);
    assertThat(second.get()).hasSize(1);
  }

  @Test
  void largeRequestOfANarrowStatementTakesMemoryFromLongOnes() throws Exception {
    CompletableFuture<byte[]> largest = sendTask(0);
    awaitStart().task.getMemory().reserveBytes(29L * MEBIBYTE);
    CompletableFuture<byte[]> smaller = sendTask(0);
    awaitStart().task.getMemory().reserveBytes(10L * MEBIBYTE);
    var _ = sendTask(MEBIBYTE);

    CompletableFuture<byte[]> narrow = sendNarrowTask(WorkloadGroup.DEFAULT, MEBIBYTE);
    assertThat(largest).failsWithin(TIMEOUT);
    for (int index = 0; index < 2; index++) {
      StartedTask started = awaitStart();
      if (started.task.isNarrow()) {
        started.response.complete(new byte[1]);
        break;
      }
    }
    assertThat(narrow.get()).hasSize(1);
    assertThat(smaller).isNotDone();
  }

  @Test
  void narrowRequestAtTheLimitOfItsGroupFailsNoOtherGroup() throws Exception {
    CompletableFuture<byte[]> other = sendTask(0);
    awaitStart().task.getMemory().reserveBytes(10L * MEBIBYTE);
    WorkloadGroup limited = new WorkloadGroup("limited", 100, 10);
    var _ = sendNarrowTask(limited, 0);
    awaitStart().task.getMemory().reserveBytes(3L * MEBIBYTE);

    assertFailure(sendNarrowTask(limited, MEBIBYTE), SqlState.INSUFFICIENT_RESOURCES);
    assertThat(other).isNotDone();
  }

  private CompletableFuture<byte[]> sendNarrowTask(WorkloadGroup group, int requestBytes) {
    return client.callTask(
        address,
        TaskRequest.encode(TASK, new byte[requestBytes]),
        new TaskContext(
            nextQueryId++, group, TaskContext.NO_DEADLINE, SemanticsVersion.CURRENT, 0, 0, true, 0),
        TIMEOUT);
  }

  @Test
  void requestOverTheLimitIsNotRetryable() {
    assertFailure(sendTask(16 * MEBIBYTE), SqlState.OUT_OF_MEMORY);
  }

  @Test
  void fullNodeServesPingsPullsAndCancelsAndRefusesTasks() throws Exception {
    CompletableFuture<byte[]> first = sendTask(0);
    NodeTask largest = awaitStart().task;
    largest.getMemory().reserveBytes(29L * MEBIBYTE);
    List<CompletableFuture<byte[]>> calls = new ArrayList<>();
    // 200 KB each with their decoded form, so they overflow the pool and then the reserve.
    for (int i = 0; i < 100; i++) {
      calls.add(sendTask(100_000));
    }
    assertFailure(calls.getLast(), SqlState.INSUFFICIENT_RESOURCES);
    assertThat(server.getTaskMemoryBytes()).isBetween(42L * MEBIBYTE, 44L * MEBIBYTE);

    client.callBlocking(address, RpcMethod.PING, Empty.INSTANCE, TIMEOUT);
    assertThat(client.callBlocking(address, PULL, 2 * MEBIBYTE, TIMEOUT)).hasSize(2 * MEBIBYTE);
    CompletableFuture<SqlException> reason = new CompletableFuture<>();
    largest.getCancellation().addListener(reason::complete);
    first.cancel(false);
    assertThat(reason).succeedsWithin(TIMEOUT);
  }

  @Test
  void smallTaskTakesMemoryFromTheLargest() throws Exception {
    CompletableFuture<byte[]> largest = sendTask(0);
    awaitStart().task.getMemory().reserveBytes(29L * MEBIBYTE);
    CompletableFuture<byte[]> small = sendTask(0);
    StartedTask started = awaitStart();
    started.task.getMemory().reserveBytes(12L * MEBIBYTE);
    assertFailure(largest, SqlState.INSUFFICIENT_RESOURCES);
    started.response.complete(new byte[1]);
    assertThat(small.get()).hasSize(1);
  }

  @Test
  void releasesResponseThatThePeerStopsReading() throws Exception {
    try (PausableProxy proxy = new PausableProxy(address.port());
        RpcClient stalledClient = new RpcClient(secret)) {
      var _ =
          stalledClient.callTask(
              proxy.getAddress(),
              TaskRequest.encode(TASK, new byte[0]),
              new TaskContext(
                  1, WorkloadGroup.DEFAULT, TaskContext.NO_DEADLINE, SemanticsVersion.CURRENT),
              TIMEOUT);
      StartedTask started = awaitStart();
      // The same event loop answers the ping, so the server has subscribed to the response by then.
      stalledClient.callBlocking(proxy.getAddress(), RpcMethod.PING, Empty.INSTANCE, TIMEOUT);
      proxy.pauseTraffic();
      started.response.complete(new byte[28 * MEBIBYTE]);
      assertThat(server.getTaskMemoryBytes()).isGreaterThan(28L * MEBIBYTE);
      waitUntilMemoryIsReleased();
    }
  }

  @Test
  void reportsLossOnlyOfResponseThatCrossesItsCancellation() throws Exception {
    try (PausableProxy proxy = new PausableProxy(address.port())) {
      List<CompletableFuture<byte[]>> calls = new ArrayList<>();
      List<StartedTask> tasks = new ArrayList<>();
      BlockingQueue<StartedTask> lostTasks = new LinkedBlockingQueue<>();
      for (int queryId = 0; queryId < 2; queryId++) {
        calls.add(
            client.callTask(
                proxy.getAddress(),
                TaskRequest.encode(TASK, new byte[0]),
                new TaskContext(
                    queryId,
                    WorkloadGroup.DEFAULT,
                    TaskContext.NO_DEADLINE,
                    SemanticsVersion.CURRENT),
                TIMEOUT));
        StartedTask started = awaitStart();
        started.task.addResponseLossListener(() -> lostTasks.add(started));
        tasks.add(started);
      }
      proxy.pauseTraffic();
      tasks.forEach(started -> started.response.complete(new byte[1]));
      waitUntilMemoryIsReleased();
      assertThat(calls.getLast().cancel(false)).isTrue();
      proxy.resumeTraffic();

      assertThat(calls.getFirst().get()).hasSize(1);
      assertThat(lostTasks.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isSameAs(tasks.getLast());
      client.callBlocking(proxy.getAddress(), RpcMethod.PING, Empty.INSTANCE, TIMEOUT);
      assertThat(lostTasks).isEmpty();
    }
  }

  @Test
  void dropsTasksPastTheirDeadline() {
    assertFailure(sendTask(0, 0, SemanticsVersion.CURRENT), SqlState.QUERY_CANCELED);
    assertThat(startedTasks).isEmpty();
    assertFailure(sendTask(0, 100, SemanticsVersion.CURRENT), SqlState.QUERY_CANCELED);
  }

  @Test
  void refusesUnknownSemanticsVersion() {
    assertFailure(
        sendTask(0, TaskContext.NO_DEADLINE, SemanticsVersion.CURRENT + 1),
        SqlState.CLUSTER_UNAVAILABLE);
    assertThat(startedTasks).isEmpty();
  }

  @Test
  void smallFramesOvertakeLargeOnes() throws Exception {
    RpcMethod<byte[], Empty> upload = new RpcMethod<>("upload", byte[].class, Empty.class);
    server.register(upload, _ -> CompletableFuture.completedFuture(Empty.INSTANCE));
    // Both calls wait for the handshake, the ping behind the upload.
    CompletableFuture<Empty> large = client.call(address, upload, new byte[64 * MEBIBYTE], TIMEOUT);
    assertThat(
            client
                .call(address, RpcMethod.PING, Empty.INSTANCE, TIMEOUT)
                .thenApply(_ -> large.isDone())
                .get())
        .isFalse();
    large.get();
  }
}
