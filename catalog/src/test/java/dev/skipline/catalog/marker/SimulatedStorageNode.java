package dev.skipline.catalog.marker;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.marker.MarkerProtocol.PromiseRequest;
import dev.skipline.catalog.marker.MarkerProtocol.Target;
import dev.skipline.catalog.marker.MarkerProtocol.WriteRequest;
import dev.skipline.catalog.state.Lineage;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.storage.part.FileId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A storage process with the real {@link MarkerStore} on a disk in memory. */
final class SimulatedStorageNode {
  static final class Disk {
    final Map<String, byte[]> markers = new TreeMap<>();
    final Map<String, byte[]> memberLists = new TreeMap<>();
    final Set<FileId> files = new LinkedHashSet<>();
    @Nullable String clusterId;
    @Nullable Integer nodeId;

    Disk copy() {
      Disk copy = new Disk();
      copy.markers.putAll(markers);
      copy.memberLists.putAll(memberLists);
      copy.files.addAll(files);
      copy.clusterId = clusterId;
      copy.nodeId = nodeId;
      return copy;
    }

    MarkerStore openStore() throws IOException {
      return new MarkerStore(
          new MemoryDirectory(markers),
          new MemberListStore(new MemoryDirectory(memberLists)),
          clusterId,
          nodeId);
    }
  }

  record MemoryDirectory(Map<String, byte[]> contents) implements MarkerDirectory {
    @Override
    public List<String> listNames() {
      return List.copyOf(contents.keySet());
    }

    @Override
    public byte[] readFile(String name) {
      return requireNonNull(contents.get(name));
    }

    @Override
    public void writeFile(String name, byte[] content) {
      contents.put(name, content);
    }

    @Override
    public void deleteFile(String name) {
      contents.remove(name);
    }
  }

  final String zone;
  NodeAddress address;
  Disk disk = new Disk();
  @Nullable Disk oldDisk;

  /** Null while the process is down. */
  @Nullable MarkerStore store;

  /** The members in its option or in its last heartbeat, if the simulation models them. */
  List<NodeAddress> catalogMembers = List.of();

  boolean isRegistered;
  boolean isPartitioned;

  /** Whether the node has not registered since its address changed. */
  boolean hasMoved;

  SimulatedStorageNode(NodeAddress address, String zone) {
    this.address = address;
    this.zone = zone;
  }

  void start() {
    try {
      store = store != null ? store : disk.openStore();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  void stop() {
    store = null;
    isRegistered = false;
  }

  void replaceDisk(Disk replacement) {
    stop();
    disk = replacement;
  }

  boolean isRunningAs(int nodeId) {
    return store != null && Integer.valueOf(nodeId).equals(disk.nodeId);
  }

  /** Follows {@code NodeRegistrar}; returns false if the node belongs to another history. */
  boolean joinIncarnation(Lineage lineage) {
    MarkerStore running = requireNonNull(store);
    try {
      if (running.isReplacedBy(lineage)) {
        running.deleteAll();
        disk.clusterId = null;
        disk.nodeId = null;
      }
      isRegistered &= lineage.getIncarnationId().equals(running.getIncarnationId());
      return running.joinIncarnation(lineage);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  Object handleRequest(Object request, boolean ignoresIncarnation) throws IOException {
    MarkerStore running = requireNonNull(store);
    return switch (request) {
      case PromiseRequest(Target target, long epoch, var memberList) ->
          running
              .promiseEpoch(
                  new PromiseRequest(getTarget(target, ignoresIncarnation), epoch, memberList))
              .withCatalogMembers(catalogMembers);
      case WriteRequest(Target target, var base, var marker) ->
          running.writeMarker(
              new WriteRequest(getTarget(target, ignoresIncarnation), base, marker));
      default -> running.readMarkers(getTarget((Target) request, ignoresIncarnation));
    };
  }

  private Target getTarget(Target target, boolean ignoresIncarnation) {
    String own = requireNonNull(store).getIncarnationId();
    return ignoresIncarnation && own != null ? new Target(own, target.nodeId()) : target;
  }
}
