package dev.skipline.cluster.catalog.marker;

import com.google.common.base.Suppliers;
import dev.skipline.cluster.catalog.marker.MarkerStore.Coverage;
import dev.skipline.cluster.catalog.marker.MarkerStore.Marker;
import dev.skipline.cluster.catalog.raft.AppliedLog;
import dev.skipline.cluster.catalog.raft.LeaderTerm;
import dev.skipline.cluster.catalog.state.CatalogCodec;
import dev.skipline.cluster.catalog.state.CatalogEntry;
import dev.skipline.cluster.catalog.state.CatalogSnapshot;
import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.cluster.catalog.state.StorageNodeInfo;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ships the leader's committed entries to the marker holders. Thread-safe. */
public final class MarkerWriter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MarkerWriter.class);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);
  private static final long RETRY_MILLIS = 200;
  private static final int ENTRIES_PER_SNAPSHOT = 2048;

  /** What is known of one holder. Guarded by the writer. */
  private static final class Holder {
    @Nullable Coverage coverage;
    boolean extending;
    boolean compacting;
    long retryNanos = System.nanoTime();
  }

  /** The registration position makes a restarted node, whose disk may be empty, a new holder. */
  private record HolderKey(String clusterId, NodeAddress address, long registrationPosition) {}

  private final LeaderTerm term;
  private final RpcClient rpc;
  private final ExecutorService senders =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("marker-sender-", 0).daemon().factory());
  private Map<HolderKey, Holder> holders = Map.of();

  public MarkerWriter(LeaderTerm term, RpcClient rpc) {
    this.term = term;
    this.rpc = rpc;
  }

  /** Waits until a majority of the holders has stored {@code position}. */
  public synchronized void awaitMarked(long position) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + WRITE_TIMEOUT.toNanos();
    while (advanceMarkers() < position) {
      if (System.nanoTime() - deadlineNanos > 0 || senders.isShutdown()) {
        throw SqlException.of(
            SqlState.CLUSTER_UNAVAILABLE,
            "too few storage nodes stored the commit marker of position %d",
            position);
      }
      wait(RETRY_MILLIS);
    }
  }

  /**
   * Starts a write to each idle holder that lags, and returns the position that a majority has
   * stored. Without a writable node there are no holders, so that DDL can still free space.
   */
  public synchronized long advanceMarkers() {
    AppliedLog log = term.getAppliedLog();
    CatalogState state = log.state();
    Supplier<Marker> snapshot =
        Suppliers.memoize(() ->
            new Marker(
                state.clusterId(),
                0,
                state.position(),
                CatalogCodec.encodeRecord(CatalogSnapshot.of(state))));
    Map<HolderKey, Holder> selected = new HashMap<>();
    for (StorageNodeInfo node : MarkerHolders.selectHolders(state)) {
      HolderKey key =
          new HolderKey(
              state.clusterId(), node.address(), state.getNodeFiles(node.id()).lastLossPosition());
      Holder holder = Objects.requireNonNullElseGet(holders.get(key), Holder::new);
      selected.put(key, holder);
      if (System.nanoTime() - holder.retryNanos >= 0 && !senders.isShutdown()) {
        startWrites(node.address(), holder, log, snapshot);
      }
    }
    holders = selected;
    long[] positions =
        selected.values().stream()
            .mapToLong(holder -> holder.coverage == null ? 0 : holder.coverage.position())
            .sorted()
            .toArray();
    return positions.length == 0 ? state.position() : positions[(positions.length - 1) / 2];
  }

  private void startWrites(
      NodeAddress address, Holder holder, AppliedLog log, Supplier<Marker> snapshot) {
    Coverage coverage = holder.coverage;
    if (!holder.extending && (coverage == null || coverage.position() < log.state().position())) {
      holder.extending = true;
      startCall(
          holder,
          () -> extendMarkers(address, coverage, log, snapshot),
          () -> holder.extending = false);
    }
    if (!holder.compacting
        && coverage != null
        && coverage.position() / ENTRIES_PER_SNAPSHOT
            > coverage.snapshotPosition() / ENTRIES_PER_SNAPSHOT) {
      holder.compacting = true;
      startCall(holder, () -> writeSnapshot(address, snapshot), () -> holder.compacting = false);
    }
  }

  private Coverage extendMarkers(
      NodeAddress address, @Nullable Coverage coverage, AppliedLog log, Supplier<Marker> snapshot) {
    CatalogState state = log.state();
    if (coverage == null) {
      return rpc.callBlocking(address, MarkerStore.GET_COVERAGE, state.clusterId(), WRITE_TIMEOUT);
    }
    List<CatalogEntry> entries =
        coverage.position() == 0 ? null : log.findEntriesAfter(coverage.position());
    if (entries == null) {
      return writeSnapshot(address, snapshot);
    }
    byte[] content = CatalogCodec.encodeRecord(new MarkerStore.EntryBatch(entries));
    Marker marker = new Marker(state.clusterId(), coverage.position(), state.position(), content);
    return rpc.callBlocking(address, MarkerStore.WRITE, marker, WRITE_TIMEOUT);
  }

  private Coverage writeSnapshot(NodeAddress address, Supplier<Marker> snapshot) {
    return rpc.callBlocking(address, MarkerStore.WRITE.asBulk(), snapshot.get(), WRITE_TIMEOUT);
  }

  private void startCall(Holder holder, Supplier<Coverage> call, Runnable onCompletion) {
    var _ =
        CompletableFuture.supplyAsync(call, senders)
            .whenComplete((coverage, failure) -> {
              synchronized (this) {
                if (failure == null) {
                  holder.coverage = coverage;
                } else {
                  LOGGER.debug("Cannot write a commit marker", failure);
                  holder.retryNanos =
                      System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS);
                }
                onCompletion.run();
                notifyAll();
              }
            });
  }

  @Override
  public synchronized void close() {
    senders.shutdown();
    notifyAll();
  }
}
