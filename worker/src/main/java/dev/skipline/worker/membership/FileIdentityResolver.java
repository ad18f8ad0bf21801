package dev.skipline.worker.membership;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.skipline.catalog.CatalogProtocol.FileLocations;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.worker.store.FileStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Establishes the identity of the files for which a storage node has no record, such as those that
 * an earlier release wrote. The catalog's length and checksum identify a segment of several blocks.
 * For other files, the replicas compare their fingerprints.
 */
record FileIdentityResolver(
    FileStore store, FileClient peers, Function<List<FileId>, FileLocations> locateFiles) {
  private static final int FILES_PER_REQUEST = 50_000;

  /** Makes one attempt for each unconfirmed file. */
  void resolveIdentities(int nodeId) {
    for (List<LocalFile> batch : Lists.partition(store.listUnconfirmedFiles(), FILES_PER_REQUEST)) {
      Map<FileId, LocalFile> copies = new HashMap<>(Maps.uniqueIndex(batch, LocalFile::id));
      FileLocations locations = locateFiles.apply(List.copyOf(copies.keySet()));
      var filesByPeer = locations.groupByNode(nodeId);
      filesByPeer
          .values()
          .removeIf(file -> isSelfEvident(requireNonNull(copies.get(file.id())), file));
      Map<Integer, Map<FileId, LocalFile>> copiesByPeer =
          peers.checkFiles(filesByPeer, (_, _) -> false);
      for (StoredFile file : locations.files()) {
        resolveIdentity(
            nodeId, requireNonNull(copies.remove(file.id())), file, locations, copiesByPeer);
      }
      // The remaining files are not live, so the catalog has nothing to compare them with.
      copies.values().forEach(store::confirmIdentity);
    }
  }

  private boolean isSelfEvident(LocalFile copy, StoredFile file) {
    return copy.matchesRecord(file)
        && copy.fingerprint() == file.checksum()
        && !store.isDamaged(file.id());
  }

  private void resolveIdentity(
      int nodeId,
      LocalFile copy,
      StoredFile file,
      FileLocations locations,
      Map<Integer, Map<FileId, LocalFile>> copiesByPeer) {
    if (isSelfEvident(copy, file)) {
      store.confirmIdentity(copy);
      return;
    }
    Multiset<LocalFile> votes = HashMultiset.create();
    for (int peerId : FileClient.listHolders(file, copiesByPeer)) {
      votes.add(requireNonNull(requireNonNull(copiesByPeer.get(peerId)).get(file.id())));
    }
    boolean isCandidate = copy.matchesRecord(file) && !store.isDamaged(file.id());
    if (isCandidate) {
      votes.add(copy);
    }
    List<Integer> silentPeerIds =
        file.replicas().stream()
            .filter(id -> id != nodeId && !copiesByPeer.containsKey(id))
            .toList();
    for (LocalFile candidate : votes.elementSet()) {
      if (2 * votes.count(candidate) > votes.size() + silentPeerIds.size()) {
        store.confirmIdentity(candidate);
        return;
      }
    }
    if (!copy.matchesRecord(file)) {
      store.confirmIdentity(
          new LocalFile(file.id(), file.byteCount(), file.checksum(), file.checksum()));
      return;
    }
    // An uncontradicted copy is used while the undecided replicas are down: it may be the last.
    store.setReadable(
        file.id(),
        votes.elementSet().size() <= 1
            && silentPeerIds.stream().noneMatch(id -> locations.getNode(id).isLive()));
  }
}
