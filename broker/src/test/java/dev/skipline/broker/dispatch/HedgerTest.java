package dev.skipline.broker.dispatch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.broker.routing.HedgeBudget;
import dev.skipline.broker.routing.Router;
import dev.skipline.broker.routing.RoutingPolicy;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.worker.read.ReadProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Examines requests that were never sent, so their node is never silent. */
class HedgerTest {
  private static final int FAN_OUT = 20;

  private final ClusterSecret secret = new ClusterSecret("0123456789abcdef0123456789abcdef");
  private final RpcServer server = new RpcServer(secret);
  private final RpcClient client = new RpcClient(secret);
  private final Router router = new Router(client);
  private final HedgeBudget budget = router.getHedgeBudget();

  @BeforeEach
  void startNode() {
    server.registerBlocking(ReadProtocol.GET_LOAD, _ -> ReadProtocol.NodeLoad.UNKNOWN);
    NodeAddress address = new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0));
    router.updateNodes(List.of(new StorageNodeInfo(0, address, "zone", NodeHealth.UP, false)));
    while (!requireNonNull(router.findNode(0)).isHealthy() || !answersProbe()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  private boolean answersProbe() {
    requireNonNull(router.findNode(0)).startProbe().join();
    return requireNonNull(router.findNode(0)).isHealthy();
  }

  @AfterEach
  void stopNode() {
    client.close();
    server.close();
  }

  private void recordReplies(int count, long cpuNanos) {
    for (int reply = 0; reply < count; reply++) {
      budget.recordReply(cpuNanos);
    }
  }

  private List<Attempt<String>> createAttempts(int count, Duration age) {
    QueryStatistics statistics = new QueryStatistics();
    List<Attempt<String>> attempts = new ArrayList<>();
    while (attempts.size() < count) {
      Attempt<String> attempt = new Attempt<>(requireNonNull(router.findNode(0)));
      attempt.reply = new CompletableFuture<>();
      attempt.meter = new RequestMeter(statistics, statistics.beginStage("scan"));
      attempt.startNanos = System.nanoTime() - age.toNanos();
      attempt.rowCount = 1_000_000;
      attempts.add(attempt);
    }
    return attempts;
  }

  /** Returns how many of {@code running} are hedged, each with {@link #FAN_OUT} requests. */
  private int countHedges(int acceptedCount, List<Attempt<String>> running, double nanosPerRow) {
    Hedger<String> hedger = new Hedger<>(router, nanosPerRow);
    createAttempts(acceptedCount, Duration.ZERO)
        .forEach(attempt -> hedger.recordAcceptance(attempt, acceptedCount));
    Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(2 * RoutingPolicy.HEDGE_CHECK_NANOS));
    AtomicInteger count = new AtomicInteger();
    hedger.hedgeAttempts(
        running,
        _ -> {
          count.incrementAndGet();
          return FAN_OUT;
        });
    return count.get();
  }

  @Test
  void hedgesOnlyAMinorityOfSlowRequests() {
    recordReplies(10_000, 1_000_000);
    assertThat(countHedges(0, createAttempts(30, Duration.ofSeconds(8)), 0)).isZero();
    assertThat(countHedges(5, createAttempts(25, Duration.ofSeconds(8)), 0)).isZero();
    assertThat(countHedges(28, createAttempts(2, Duration.ofSeconds(8)), 0)).isEqualTo(2);
  }

  @Test
  void singleRequestIsSlowOnlyBeyondItsExpectedCost() {
    recordReplies(10_000, 1_000_000);
    assertThat(countHedges(0, createAttempts(1, Duration.ofSeconds(2)), 1e6)).isZero();
    assertThat(countHedges(0, createAttempts(1, Duration.ofSeconds(2)), 5)).isOne();
  }

  @Test
  void budgetCountsEveryRequestOfAHedge() {
    recordReplies(1000, 0);
    assertThat(countHedges(20, createAttempts(10, Duration.ofSeconds(8)), 0)).isEqualTo(2);
  }

  @Test
  void costlyHedgeIsRepaidBeforeTheNextButDelaysNoShortOne() {
    recordReplies(10_000, 100_000);
    assertThat(countHedges(20, createAttempts(3, Duration.ofSeconds(8)), 1000)).isOne();
    assertThat(countHedges(20, createAttempts(1, Duration.ofSeconds(8)), 5)).isOne();
    recordReplies(40, SECONDS.toNanos(1));
    assertThat(countHedges(20, createAttempts(3, Duration.ofSeconds(8)), 1000)).isOne();
  }

  @Test
  void requestThatUsesCpuTimeIsNotHung() {
    List<Attempt<String>> running = createAttempts(1, Duration.ofMinutes(1));
    RequestMeter meter = requireNonNull(running.getFirst().meter);
    long stallNanos = System.nanoTime() + RoutingPolicy.MIN_STALL_NANOS + 1;
    meter.recordCpuNanos(RoutingPolicy.PROGRESS_CPU_NANOS / 2);
    assertThat(meter.isStalled(stallNanos)).isTrue();
    meter.recordCpuNanos(RoutingPolicy.PROGRESS_CPU_NANOS);
    assertThat(meter.isStalled(stallNanos)).isFalse();
    assertThat(countHedges(0, running, 0)).isZero();
  }
}
