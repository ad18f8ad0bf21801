package dev.skipline.cluster.catalog.marker;

import dev.skipline.cluster.catalog.marker.MarkerStore.Marker;
import dev.skipline.cluster.catalog.state.CatalogCodec;
import dev.skipline.cluster.catalog.state.CatalogEntry;
import dev.skipline.cluster.catalog.state.CatalogSnapshot;
import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.cluster.catalog.state.StorageNodeInfo;
import dev.skipline.cluster.rpc.Empty;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.core.error.SqlException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rolls a possibly old catalog state forward from the commit markers on the storage nodes. */
final class MarkerReader {
  private static final Duration COVERAGE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

  /** How long the other nodes have to answer once a majority of the holders has. */
  private static final long STRAGGLER_TIMEOUT_MILLIS = 500;

  /**
   * The newest state that the reachable markers give.
   *
   * @param problem why an acknowledged commit may still be missing, or null
   */
  record RollForward(CatalogState state, @Nullable String problem) {}

  private final RpcClient rpc;

  MarkerReader(RpcClient rpc) {
    this.rpc = rpc;
  }

  /** Repeats with each newer state, since that may name other nodes and holders. */
  RollForward rollForward(CatalogState state) {
    List<NodeAddress> holders =
        MarkerHolders.selectHolders(state).stream().map(StorageNodeInfo::address).toList();
    if (holders.isEmpty()) {
      holders = state.nodes().values().stream().map(StorageNodeInfo::address).toList();
    }
    return rollForward(state, state.clusterId(), holders);
  }

  /** Asks {@code holders} and all nodes of {@code state}, which may be empty. */
  RollForward rollForward(CatalogState state, String clusterId, List<NodeAddress> holders) {
    Map<NodeAddress, Long> positions = fetchPositions(state, clusterId, holders);
    String problem = null;
    for (Map.Entry<NodeAddress, Long> source :
        positions.entrySet().stream()
            .filter(entry -> entry.getValue() > state.position())
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .toList()) {
      try {
        return rollForward(applyMarkers(state, clusterId, source.getKey()));
      } catch (SqlException failure) {
        problem =
            "the catalog is at position %d, and the commit markers up to position %d on %s are unreadable: %s"
                .formatted(
                    state.position(), source.getValue(), source.getKey(), failure.getMessage());
      }
    }
    if (problem == null && !hasMajority(holders, positions)) {
      problem =
          "the catalog needs the commit markers of a majority of the storage nodes " + holders;
    }
    return new RollForward(state, problem);
  }

  private static boolean hasMajority(List<NodeAddress> holders, Map<NodeAddress, Long> positions) {
    return holders.isEmpty()
        || holders.stream().filter(positions::containsKey).count() > holders.size() / 2;
  }

  private Map<NodeAddress, Long> fetchPositions(
      CatalogState state, String clusterId, List<NodeAddress> holders) {
    Map<NodeAddress, Long> positions = new ConcurrentHashMap<>();
    CompletableFuture<Empty> majority = new CompletableFuture<>();
    CompletableFuture<?>[] calls =
        Stream.concat(
                holders.stream(), state.nodes().values().stream().map(StorageNodeInfo::address))
            .distinct()
            .map(address ->
                rpc.call(address, MarkerStore.GET_COVERAGE, clusterId, COVERAGE_TIMEOUT)
                    .thenAccept(coverage -> {
                      positions.put(address, coverage.position());
                      if (hasMajority(holders, positions)) {
                        majority.complete(Empty.INSTANCE);
                      }
                    }))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture<Empty> all = CompletableFuture.allOf(calls).handle((_, _) -> Empty.INSTANCE);
    CompletableFuture.anyOf(majority, all).join();
    all.completeOnTimeout(Empty.INSTANCE, STRAGGLER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).join();
    return Map.copyOf(positions);
  }

  private CatalogState applyMarkers(CatalogState base, String clusterId, NodeAddress source) {
    CatalogState state = base;
    for (Marker marker :
        rpc.callBlocking(source, MarkerStore.READ, clusterId, READ_TIMEOUT).markers()) {
      if (marker.toPosition() <= state.position()) {
        continue;
      }
      if (marker.fromPosition() == 0) {
        state = CatalogCodec.decodeRecord(CatalogSnapshot.class, marker.content()).toState();
      } else {
        List<CatalogEntry> entries =
            CatalogCodec.decodeRecord(MarkerStore.EntryBatch.class, marker.content()).entries();
        for (CatalogEntry entry :
            entries.subList((int) (state.position() - marker.fromPosition()), entries.size())) {
          state = state.applyEntry(entry);
        }
      }
    }
    return state;
  }
}
