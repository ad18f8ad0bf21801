package dev.skipline.ingest.rewrite;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Erasure;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.ErasableCaches;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.PartSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows each {@link Erasure} to its end, on the catalog leader. The {@link Purger} replaces its
 * parts, and their files go the usual ways, by tombstone or as orphans. This class checks the
 * inventory of every storage node for them, and then has the nodes and the brokers clear their
 * caches.
 */
public final class ErasureTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(ErasureTracker.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final RpcMethod<Empty, Empty> CLEAR_CACHES =
      new RpcMethod<>("erasure.clearCaches", Empty.class, Empty.class).asBulk();

  private final CatalogClient catalog;
  private final RpcClient client;

  /** By erasure ID, the storage nodes that are known to be clean. */
  private final SetMultimap<Long, Integer> cleanNodeIds = HashMultimap.create();

  ErasureTracker(CatalogClient catalog, RpcClient client) {
    this.catalog = catalog;
    this.client = client;
  }

  public static void registerHandler(RpcServer server) {
    server.registerBlocking(
        CLEAR_CACHES,
        _ -> {
          ErasableCaches.clearCaches();
          return Empty.INSTANCE;
        });
  }

  void advanceErasures() {
    CatalogState state = catalog.getCachedState();
    for (Erasure erasure : state.retained().erasures()) {
      try {
        if (erasure.clearingPosition() == 0 && areFilesDeleted(erasure, state)) {
          ErasableCaches.clearCaches();
          reportProgress(erasure, Erasure.Progress.FILES_DELETED);
          cleanNodeIds.removeAll(erasure.id());
        } else if (erasure.isClearing() && haveBrokersCleared(erasure)) {
          reportProgress(erasure, Erasure.Progress.COMPLETE);
          LOGGER.info("Erasure {} of table {} is complete", erasure.id(), erasure.tableName());
        }
      } catch (SqlException failure) {
        LOGGER.info("Erasure {} has to wait: {}", erasure.id(), failure.getMessage());
      }
    }
  }

  /** Tombstones wait for the queries of earlier versions, so those can then fill no cache. */
  private boolean areFilesDeleted(Erasure erasure, CatalogState state) {
    if (state.openWrites().headMap(erasure.id()).containsValue(erasure.tableId())
        || !erasure.listPendingParts(state).isEmpty()
        || !erasure.listPendingNodes(state).isEmpty()) {
      return false;
    }
    List<StorageNodeInfo> nodes =
        state.nodes().values().stream()
            .filter(node -> !cleanNodeIds.containsEntry(erasure.id(), node.id()))
            .toList();
    Map<FileId, List<Integer>> holders = new HashMap<>();
    for (StorageNodeInfo node : nodes) {
      FileProtocol.Inventory inventory =
          client.callBlocking(node.address(), FileProtocol.GET_INVENTORY, node.id(), CALL_TIMEOUT);
      Stream.concat(inventory.files().stream(), inventory.damagedFiles().stream())
          .filter(
              id -> id.writeId() < erasure.id() && !state.openWrites().containsKey(id.writeId()))
          .forEach(id -> holders.computeIfAbsent(id, _ -> new ArrayList<>(3)).add(node.id()));
    }
    // No live part has the rows, and the retained ones are of other tables or of later removals.
    Stream.concat(
            state.tables().values().stream()
                .flatMap(table -> table.partsByProjection().values().stream())
                .flatMap(PartSet::streamParts),
            state.retained().partsByTable().keySet().stream()
                .flatMap(tableId -> state.retained().listParts(tableId).stream()))
        .forEach(part -> CatalogState.listFiles(part).forEach(file -> holders.remove(file.id())));
    Set<Integer> holderIds =
        holders.values().stream().flatMap(List::stream).collect(Collectors.toSet());
    for (StorageNodeInfo node : nodes) {
      if (!holderIds.contains(node.id())) {
        var _ = client.callBlocking(node.address(), CLEAR_CACHES, Empty.INSTANCE, CALL_TIMEOUT);
        cleanNodeIds.put(erasure.id(), node.id());
      }
    }
    return holderIds.isEmpty();
  }

  /** A broker that is down clears its log when it returns. */
  private boolean haveBrokersCleared(Erasure erasure) {
    return !erasure.clearedBrokers().isEmpty()
        && catalog.fetchClusterHealth().nodes().stream()
            .filter(node -> node.role().equals("broker"))
            .allMatch(node -> erasure.clearedBrokers().contains(node.address().toString()));
  }

  private void reportProgress(Erasure erasure, Erasure.Progress progress) {
    catalog.submitCommand(new CatalogCommand.AdvanceErasure(erasure.id(), progress, ""));
    catalog.readState().close();
  }
}
