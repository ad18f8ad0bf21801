package dev.skipline.ingest.rewrite;

import com.google.common.base.Suppliers;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.state.BackupState;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Erasure;
import dev.skipline.catalog.state.Erasure.Phase;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.IdentifyingConstants;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.ingest.BackgroundSteps;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Table;
import dev.skipline.worker.read.ErasureService;
import dev.skipline.worker.read.ErasureService.Inventory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each {@link Erasure} through its phases, on the catalog leader. The {@link Compactor}
 * replaces its parts, and their files go the usual ways, by tombstone or as orphans. This class
 * lists what each storage node holds beyond the catalog's parts, and confirms the node once all of
 * that is gone and its caches are cleared. One thread calls it.
 */
final class ErasureTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(ErasureTracker.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration LOG_INTERVAL = Duration.ofMinutes(1);

  /** A node that has registered again may have another disk, which needs its own check. */
  private record CheckKey(long erasureId, Phase phase, int nodeId, long registrationPosition) {}

  private final CatalogClient catalog;
  private final RpcClient client;
  private final Runnable clearLearner;

  /** What each node must still delete. It only shrinks, so later rewrites cannot delay a check. */
  private final Map<CheckKey, Inventory> leftovers = new HashMap<>();

  private long logNanos = System.nanoTime();
  private boolean logsReasons;

  ErasureTracker(CatalogClient catalog, RpcClient client, Runnable clearLearner) {
    this.catalog = catalog;
    this.client = client;
    this.clearLearner = clearLearner;
  }

  /** Returns whether an erasure has made progress. */
  boolean advanceErasures() {
    CatalogState state = catalog.getCachedState();
    List<Erasure> erasures =
        state.erasures().erasures().stream()
            .filter(erasure -> erasure.phase() != Phase.COMPLETE)
            .toList();
    Map<Long, Phase> phases =
        erasures.stream().collect(Collectors.toMap(Erasure::id, Erasure::phase));
    leftovers.keySet().removeIf(key -> phases.get(key.erasureId) != key.phase);
    logsReasons = System.nanoTime() - logNanos > LOG_INTERVAL.toNanos();
    if (logsReasons || erasures.isEmpty()) {
      logNanos = System.nanoTime();
    }
    if (!erasures.isEmpty() && dropIdentifyingRollups(state)) {
      return true;
    }
    Supplier<Set<FileId>> referencedFiles = Suppliers.memoize(() -> collectReferencedFiles(state));
    boolean hasAdvanced = false;
    for (Erasure erasure : erasures) {
      hasAdvanced |=
          BackgroundSteps.tryStep(
              "A step of erasure " + erasure.id(),
              () -> advanceErasure(erasure, state, referencedFiles));
    }
    if (hasAdvanced) {
      catalog.readState().close();
    }
    return hasAdvanced;
  }

  /**
   * Drops the learned rollups of all tables whose definitions have an identifying constant, in any
   * mode. Returns whether there was one; the cached state then has the change.
   */
  private boolean dropIdentifyingRollups(CatalogState state) {
    List<SchemaChange> drops = new ArrayList<>();
    for (Table table : state.tables().values()) {
      for (LearnedProjection learned : table.learnedProjections()) {
        if (learned.projection() instanceof Projection.Rollup rollup
            && IdentifyingConstants.occurIn(rollup.keys(), rollup.aggregates())) {
          drops.add(
              new SchemaChange.DropLearnedProjection(
                  table.schema().id(), learned.id(), learned.mode()));
        }
      }
    }
    if (!drops.isEmpty()) {
      catalog.changeSchema(new SchemaChange.ChangeAll(drops));
      catalog.readState().close();
    }
    return !drops.isEmpty();
  }

  private boolean advanceErasure(
      Erasure erasure, CatalogState state, Supplier<Set<FileId>> referencedFiles) {
    List<Integer> confirmedNodeIds = new ArrayList<>();
    if (erasure.phase() == Phase.PURGING) {
      if (!erasure.isPurged(state)) {
        return false;
      }
    } else {
      if (!erasure.listPendingWrites(state).isEmpty()) {
        return false;
      }
      List<Integer> nodeIds = erasure.listPendingNodes(state);
      for (int nodeId : nodeIds) {
        if (confirmNode(erasure, state, state.getNode(nodeId), referencedFiles)) {
          confirmedNodeIds.add(nodeId);
        }
      }
      if (nodeIds.isEmpty() && erasure.listPendingBrokers(state).isEmpty()) {
        clearLearner.run();
      } else if (confirmedNodeIds.isEmpty()) {
        return false;
      }
    }
    catalog.submitCommand(
        new CatalogCommand.AdvanceErasure(erasure.id(), erasure.phase(), confirmedNodeIds));
    return true;
  }

  private boolean confirmNode(
      Erasure erasure,
      CatalogState state,
      StorageNodeInfo node,
      Supplier<Set<FileId>> referencedFiles) {
    // A new disk may be the mount point of a volume that still has the rows.
    if (!node.isLive() || node.hasNewDisk()) {
      return false;
    }
    CheckKey key =
        new CheckKey(
            erasure.id(),
            erasure.phase(),
            node.id(),
            state.getNodeFiles(node.id()).registrationPosition());
    String reason;
    try {
      Inventory suspects = leftovers.get(key);
      if (suspects == null) {
        suspects =
            client.callBlocking(node.address(), ErasureService.LIST, node.id(), CALL_TIMEOUT);
        suspects =
            suspects.retainFiles(id ->
                id.writeId() < erasure.endWriteId()
                    && !state.openWrites().containsKey(id.writeId())
                    && !referencedFiles.get().contains(id));
      }
      Inventory remaining =
          client.callBlocking(node.address(), ErasureService.CLEAR, suspects, CALL_TIMEOUT);
      leftovers.put(key, remaining);
      if (remaining.isEmpty()) {
        return true;
      }
      reason = remaining.formatSample();
    } catch (SqlException failure) {
      reason = String.valueOf(failure.getMessage());
    }
    if (logsReasons) {
      LOGGER.info("Erasure {} waits for storage node {}: {}", erasure.id(), node.id(), reason);
    }
    return false;
  }

  /** Omits the files that only a running backup keeps, since those may have the rows. */
  private static Set<FileId> collectReferencedFiles(CatalogState state) {
    return Stream.concat(
            BackupState.listParts(state).stream(),
            state.retained().partsByTable().keySet().stream()
                .flatMap(tableId -> state.retained().listParts(tableId).stream()))
        .flatMap(part -> CatalogState.listFiles(part).stream())
        .map(file -> file.id())
        .collect(Collectors.toSet());
  }
}
