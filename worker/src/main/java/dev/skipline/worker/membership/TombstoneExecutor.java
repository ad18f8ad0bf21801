package dev.skipline.worker.membership;

import dev.skipline.catalog.CatalogProtocol.FileLocations;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.Tombstone;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.worker.store.FileStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a storage node's tombstoned files. A tombstone may be days old, so a copy of a file that
 * is still live is deleted only if enough of its replicas confirm theirs now. Otherwise it is kept,
 * and the leader's next inventory check makes it a replica or tombstones it again.
 */
final class TombstoneExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(TombstoneExecutor.class);

  private final FileStore store;
  private final FileClient peers;
  private final Function<List<FileId>, FileLocations> locateFiles;
  private final AtomicLong keptFileCount = new AtomicLong();
  private volatile long deletedPosition;

  TombstoneExecutor(
      FileStore store, FileClient peers, Function<List<FileId>, FileLocations> locateFiles) {
    this.store = store;
    this.peers = peers;
    this.locateFiles = locateFiles;
  }

  long getDeletedPosition() {
    return deletedPosition;
  }

  /** Includes the files of the tombstones up to a deleted position that was read earlier. */
  long getKeptFileCount() {
    return keptFileCount.get();
  }

  /** Executes those of {@code tombstones} that are new. One thread at a time may call it. */
  void executeTombstones(int nodeId, List<Tombstone> tombstones) throws IOException {
    List<Tombstone> pending =
        tombstones.stream().filter(tombstone -> tombstone.position() > deletedPosition).toList();
    if (pending.isEmpty()) {
      return;
    }
    long lastPosition = pending.getLast().position();
    List<FileId> ids =
        pending.stream()
            .flatMap(tombstone -> tombstone.files().stream())
            .distinct()
            .filter(store::containsFile)
            .toList();
    if (!ids.isEmpty()) {
      FileLocations locations = locateFiles.apply(ids);
      if (locations.position() < lastPosition) {
        return; // A deposed leader answered.
      }
      Set<FileId> keptIds = findUnconfirmedFiles(nodeId, locations);
      if (!keptIds.isEmpty()) {
        LOGGER.warn("Keeping {} tombstoned files whose replicas are not confirmed", keptIds.size());
        keptFileCount.addAndGet(keptIds.size());
      }
      for (FileId id : ids) {
        if (!keptIds.contains(id)) {
          store.deleteFile(id);
        }
      }
    }
    deletedPosition = lastPosition;
  }

  /** Confirmation needs the replica count of copies, each read whole from its disk. */
  private Set<FileId> findUnconfirmedFiles(int nodeId, FileLocations locations) {
    Map<Integer, Map<FileId, LocalFile>> copiesByNode =
        peers.checkFiles(locations.groupByNode(nodeId), (_, _) -> true);
    Set<FileId> unconfirmedIds = new HashSet<>();
    for (StoredFile file : locations.files()) {
      List<Integer> holderIds = FileClient.listHolders(file, copiesByNode);
      if (file.replicas().contains(nodeId)
          || holderIds.size() < Math.min(locations.replicaCount(), file.replicas().size())) {
        unconfirmedIds.add(file.id());
      }
    }
    return unconfirmedIds;
  }
}
