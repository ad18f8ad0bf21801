package dev.skipline.catalog.marker;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import dev.skipline.catalog.marker.MarkerProtocol.Announcement;
import dev.skipline.catalog.marker.MarkerProtocol.Coverage;
import dev.skipline.catalog.marker.MarkerProtocol.Marker;
import dev.skipline.catalog.marker.MarkerProtocol.Markers;
import dev.skipline.catalog.marker.MarkerProtocol.PromiseRequest;
import dev.skipline.catalog.marker.MarkerProtocol.Target;
import dev.skipline.catalog.marker.MarkerProtocol.WriteRequest;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.Lineage;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A storage node's commit markers: a catalog snapshot and the log entries after it. Thread-safe.
 *
 * <p>File names hold all metadata, so damaged content cannot hide that a marker existed:
 *
 * <ul>
 *   <li>{@code CLUSTER_FROM_TO_EPOCH_FINGERPRINT} leads between two positions, a snapshot from 0.
 *       Earlier releases omitted the last two fields.
 *   <li>{@code promise.EPOCH} is empty. Markers of an earlier epoch are ignored.
 *   <li>{@code incarnation.DEPTH.ID} is empty, and names the restored catalog that the node joined.
 *   <li>{@code node.ID} is empty, and names the node for which a disk without an identity took
 *       markers. Its registration is acknowledged only after they are stored.
 * </ul>
 */
final class MarkerStore {
  private record MarkerFile(String name, String clusterId, long fromPosition, MarkerHead head) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(MarkerStore.class);

  /** What a small file counts for in a verification, since it costs a seek. */
  private static final int MIN_READ_BYTES = 256 << 10;

  private static final Pattern MARKER_NAME =
      Pattern.compile("([-0-9a-z]+)_(\\d{1,18})_(\\d{1,18})(?:_(\\d{1,18})_([0-9a-f]{1,16}))?");
  private static final Pattern PROMISE_NAME = Pattern.compile("promise\\.(\\d{1,18})");
  private static final Pattern NODE_NAME = Pattern.compile("node\\.(\\d{1,9})");
  private static final Pattern INCARNATION_NAME =
      Pattern.compile("incarnation\\.(\\d{1,9})\\.([-0-9a-z]+)");

  private final MarkerDirectory directory;

  /** Written under the lock, and read without it by every call to this node. */
  private volatile @Nullable String incarnationId;

  // Guarded by this.
  private final NavigableSet<MarkerFile> files =
      new TreeSet<>(
          Comparator.comparing(MarkerFile::head).thenComparingLong(MarkerFile::fromPosition));
  private final Set<MarkerFile> damagedFiles = new HashSet<>();
  private final Set<String> flagNames = new TreeSet<>();
  private final MemberListStore memberLists;
  private long promisedEpoch;

  private @Nullable String clusterId;
  private @Nullable Integer nodeId;
  private @Nullable Integer assumedNodeId;

  /** {@code clusterId} and {@code nodeId} are null if the node's disk has no identity. */
  MarkerStore(
      MarkerDirectory directory,
      MemberListStore memberLists,
      @Nullable String clusterId,
      @Nullable Integer nodeId)
      throws IOException {
    this.directory = directory;
    this.memberLists = memberLists;
    this.clusterId = clusterId;
    this.nodeId = nodeId;
    incarnationId = clusterId;
    int depth = 0;
    for (String name : directory.listNames()) {
      MarkerFile file = parseMarkerName(name);
      Matcher node = NODE_NAME.matcher(name);
      Matcher promise = PROMISE_NAME.matcher(name);
      Matcher incarnation = INCARNATION_NAME.matcher(name);
      if (node.matches() || promise.matches() || incarnation.matches()) {
        flagNames.add(name);
      }
      if (file != null && (clusterId == null || clusterId.equals(file.clusterId()))) {
        files.add(file);
      } else if (node.matches()) {
        assumedNodeId = Integer.parseInt(node.group(1));
      } else if (promise.matches()) {
        promisedEpoch = Math.max(promisedEpoch, Long.parseLong(promise.group(1)));
      } else if (incarnation.matches() && Integer.parseInt(incarnation.group(1)) > depth) {
        depth = Integer.parseInt(incarnation.group(1));
        incarnationId = incarnation.group(2);
      }
    }
    if (incarnationId == null && !files.isEmpty()) {
      incarnationId = files.last().clusterId();
    }
    verifyMarkers();
  }

  /**
   * Checks the checksum of each marker that a recovery would read, outside the lock, and returns
   * the bytes read. The leader replaces damaged markers with a snapshot.
   */
  long verifyMarkers() {
    try {
      recoverDeletedFiles();
    } catch (IOException failure) {
      LOGGER.warn("Cannot check the directory of the commit markers: {}", failure.toString());
    }
    long byteCount = 0;
    for (MarkerFile file : findChain()) {
      try {
        byte[] content = directory.readFile(file.name());
        byteCount += Math.max(content.length, MIN_READ_BYTES);
        CatalogCodec.verifyChecksum(content);
        recordVerification(file, null);
      } catch (IOException | SqlException failure) {
        recordVerification(file, failure);
      }
    }
    return byteCount;
  }

  /** Writes deleted flags again, and records deleted markers as damaged. */
  private synchronized void recoverDeletedFiles() throws IOException {
    Set<String> storedNames = new HashSet<>(directory.listNames());
    List<MarkerFile> deletedFiles =
        files.stream().filter(file -> !storedNames.contains(file.name())).toList();
    if (damagedFiles.addAll(deletedFiles)) {
      LOGGER.warn("{} commit markers were deleted", deletedFiles.size());
    }
    for (String name : Sets.difference(flagNames, storedNames)) {
      directory.writeFile(name, new byte[0]);
    }
  }

  private synchronized void recordVerification(MarkerFile file, @Nullable Exception failure) {
    if (failure == null) {
      damagedFiles.remove(file);
    } else if (files.contains(file) && damagedFiles.add(file)) {
      LOGGER.warn("The commit marker {} is damaged: {}", file.name(), failure.toString());
    }
  }

  private static @Nullable MarkerFile parseMarkerName(String name) {
    Matcher fields = MARKER_NAME.matcher(name);
    if (!fields.matches()) {
      return null;
    }
    boolean hasEpoch = fields.group(4) != null;
    return new MarkerFile(
        name,
        fields.group(1),
        Long.parseLong(fields.group(2)),
        new MarkerHead(
            hasEpoch ? Long.parseLong(fields.group(4)) : 0,
            Long.parseLong(fields.group(3)),
            hasEpoch ? Long.parseUnsignedLong(fields.group(5), 16) : 0));
  }

  @Nullable String getIncarnationId() {
    return incarnationId;
  }

  synchronized Announcement createAnnouncement(NodeAddress address) {
    return new Announcement(
        address,
        incarnationId,
        findClusterId(),
        nodeId != null || files.isEmpty() ? nodeId : assumedNodeId,
        getCoverage());
  }

  private @Nullable String findClusterId() {
    return clusterId != null || files.isEmpty() ? clusterId : files.last().clusterId();
  }

  synchronized void setIdentity(String clusterId, int nodeId) {
    this.clusterId = clusterId;
    this.nodeId = nodeId;
  }

  /**
   * Returns whether the node joined the empty cluster that a restore has since overwritten, or
   * another incarnation from which it got neither an identity nor markers.
   */
  synchronized boolean isReplacedBy(Lineage lineage) {
    String replacedId = lineage.replacedClusterId();
    String joinedId = incarnationId;
    return replacedId.equals(findClusterId())
        || replacedId.equals(joinedId)
        || (findClusterId() == null && joinedId != null && !lineage.descendsFrom(joinedId));
  }

  /** Returns false, and changes nothing, if the node belongs to another history. */
  synchronized boolean joinIncarnation(Lineage lineage) throws IOException {
    if (incarnationId != null && !lineage.descendsFrom(incarnationId)) {
      return false;
    }
    int depth = lineage.incarnationIds().size() - 1;
    if (depth > 0 && !lineage.getIncarnationId().equals(incarnationId)) {
      replaceFlag(INCARNATION_NAME, "incarnation." + depth + "." + lineage.getIncarnationId());
    }
    incarnationId = lineage.getIncarnationId();
    return true;
  }

  /** Returns to the state of an empty disk. */
  synchronized void deleteAll() throws IOException {
    memberLists.deleteList();
    for (String name : directory.listNames()) {
      directory.deleteFile(name);
    }
    files.clear();
    damagedFiles.clear();
    flagNames.clear();
    promisedEpoch = 0;
    incarnationId = null;
    clusterId = null;
    nodeId = null;
    assumedNodeId = null;
  }

  synchronized Coverage promiseEpoch(PromiseRequest request) throws IOException {
    checkTarget(request.target());
    if (request.epoch() > getCoverage().promisedEpoch()) {
      replaceFlag(PROMISE_NAME, "promise." + request.epoch());
      promisedEpoch = request.epoch();
    }
    if (request.memberList() != null) {
      memberLists.storeList(request.memberList());
    }
    return getCoverage().withDiskState(memberLists.findList(), nodeId != null);
  }

  private void replaceFlag(Pattern pattern, String name) throws IOException {
    recoverDeletedFiles();
    directory.writeFile(name, new byte[0]);
    flagNames.removeIf(pattern.asMatchPredicate());
    flagNames.add(name);
    for (String other : directory.listNames()) {
      if (!other.equals(name) && pattern.matcher(other).matches()) {
        directory.deleteFile(other);
      }
    }
  }

  /**
   * Writes outside the lock, so that a snapshot does not delay batches. The reply shows a promise
   * made meanwhile, and the writer then does not count the marker.
   */
  Coverage writeMarker(WriteRequest request) throws IOException {
    Marker marker = request.marker();
    MarkerHead head = marker.head();
    String name =
        String.join(
            "_",
            marker.clusterId(),
            Long.toString(marker.fromPosition()),
            Long.toString(head.position()),
            Long.toString(head.epoch()),
            Long.toHexString(head.fingerprint()));
    checkArgument(MARKER_NAME.matcher(name).matches(), "invalid marker name %s", name);
    checkTarget(request.target());
    recoverDeletedFiles();
    if (isAcceptable(request, getCoverage())) {
      assumeNodeId(request.target().nodeId());
      directory.writeFile(name, marker.content());
      addFile(new MarkerFile(name, marker.clusterId(), marker.fromPosition(), head));
    }
    checkTarget(request.target());
    return getCoverage();
  }

  private synchronized void assumeNodeId(int targetId) throws IOException {
    if (nodeId == null && !Integer.valueOf(targetId).equals(assumedNodeId)) {
      replaceFlag(NODE_NAME, "node." + targetId);
      assumedNodeId = targetId;
    }
  }

  private static boolean isAcceptable(WriteRequest request, Coverage coverage) {
    Marker marker = request.marker();
    MarkerHead stored = coverage.head();
    boolean extendsStored =
        marker.fromPosition() <= stored.position()
            && (stored.epoch() == marker.head().epoch() || stored.equals(request.base()));
    return marker.head().epoch() >= coverage.promisedEpoch()
        && (marker.fromPosition() == 0 || extendsStored);
  }

  private synchronized void addFile(MarkerFile added) throws IOException {
    if (added.head().epoch() < getCoverage().promisedEpoch()) {
      directory.deleteFile(added.name());
      return;
    }
    files.add(added);
    damagedFiles.remove(added);
    while (added.fromPosition() == 0 && files.first().head().compareTo(added.head()) < 0) {
      directory.deleteFile(files.first().name());
      damagedFiles.remove(files.removeFirst());
    }
  }

  synchronized Coverage getCoverage() {
    List<MarkerFile> chain = findChain();
    MarkerHead head = chain.isEmpty() ? MarkerHead.NONE : chain.getLast().head();
    return new Coverage(
        Math.max(promisedEpoch, head.epoch()),
        chain.isEmpty() ? 0 : chain.getFirst().head().position(),
        head,
        !damagedFiles.isEmpty() && chain.stream().anyMatch(damagedFiles::contains));
  }

  synchronized Markers readMarkers(Target target) throws IOException {
    checkTarget(target);
    List<Marker> markers = new ArrayList<>();
    for (MarkerFile file : findChain()) {
      markers.add(
          new Marker(
              file.clusterId(), file.fromPosition(), file.head(), directory.readFile(file.name())));
    }
    return new Markers(markers);
  }

  /** A node with an empty disk stands for the node that it replaces. */
  private synchronized void checkTarget(Target target) {
    if (!target.incarnationId().equals(incarnationId)
        || (nodeId != null && nodeId != target.nodeId())) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "this is storage node %s of catalog incarnation %s, not node %d of %s",
          nodeId,
          incarnationId,
          target.nodeId(),
          target.incarnationId());
    }
  }

  /** Returns the newest snapshot and the batches that extend it. Batches may overlap. */
  private synchronized List<MarkerFile> findChain() {
    List<MarkerFile> chain = new ArrayList<>();
    for (MarkerFile file : files) {
      if (file.fromPosition() == 0) {
        chain.clear();
        chain.add(file);
      } else if (!chain.isEmpty()
          && file.fromPosition() <= chain.getLast().head().position()
          && file.head().compareTo(chain.getLast().head()) > 0) {
        chain.add(file);
      }
    }
    return chain;
  }
}
