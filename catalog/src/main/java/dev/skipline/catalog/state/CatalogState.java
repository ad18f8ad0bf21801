package dev.skipline.catalog.state;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The whole catalog at one position. It is immutable, and shares all but the changed paths with its
 * predecessor.
 *
 * @param position the number of requests applied
 * @param clusterId empty until the cluster is initialized
 * @param replicaCount the replicas that every new file needs
 * @param loadVersion grows whenever the rows of any table change
 * @param nextId the next ID of a table, view, write or removal
 * @param nextProjectionId the next projection ID, unique among all tables
 * @param tables by stored name
 * @param loads by table ID, then load ID
 * @param openWrites the table ID of each write that has neither committed nor aborted
 * @param pendingWrites by write ID, for some of the open writes
 * @param rowRevisions by table ID, then day; see {@link #getRowRevision}
 * @param featureLevel the protocol version that every node speaks; 0 if it was never set
 * @param skippedNodeIds the IDs that lost entries may have assigned, and under which no node has
 *     registered since
 */
public record CatalogState(
    long position,
    String clusterId,
    int replicaCount,
    long loadVersion,
    long nextId,
    int nextProjectionId,
    int nextNodeId,
    PSortedMap<String, Table> tables,
    PSortedMap<String, User> users,
    PSortedMap<Integer, StorageNodeInfo> nodes,
    PSortedMap<Integer, NodeFiles> nodeFiles,
    PSortedMap<Long, PSortedMap<String, LoadRecord>> loads,
    PSortedMap<Long, Long> openWrites,
    PSortedMap<Long, PendingWrite> pendingWrites,
    RetainedPartSet retained,
    PSortedMap<Long, PSortedMap<Integer, Long>> rowRevisions,
    LearningSettings learning,
    WorkloadSettings workloads,
    RecoveryInfo recovery,
    RecentResults recentResults,
    int featureLevel,
    PSortedSet<Integer> skippedNodeIds,
    Namespace namespace,
    ErasureLog erasures,
    ReleasedParts released) {
  public static final int DEFAULT_REPLICA_COUNT = 3;

  /** The table ID of a write or a part that belongs to no table. */
  public static final long NO_TABLE_ID = 0;

  private static final int MAX_REPLICA_COUNT = 9;

  /** The range of positions, versions and IDs that one generation may use. */
  private static final long GENERATION_SIZE = 1_000_000_000_000L;

  /**
   * A new generation takes its IDs from the upper half of its range. Releases without incarnations
   * used the lower half, and a restore cannot always learn that one of them did.
   */
  private static final long ID_RANGE_SIZE = GENERATION_SIZE / 2;

  /** The node and projection IDs that a new generation skips. */
  private static final int SKIPPED_ID_COUNT = 1000;

  public static final CatalogState EMPTY =
      new CatalogState(
          0,
          "",
          DEFAULT_REPLICA_COUNT,
          0,
          1,
          Projection.BASE_ID + 1,
          1,
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          RetainedPartSet.EMPTY,
          TreePMap.empty(),
          LearningSettings.DEFAULT,
          WorkloadSettings.EMPTY,
          RecoveryInfo.EMPTY,
          RecentResults.EMPTY,
          0,
          TreePSet.empty(),
          Namespace.INITIAL,
          ErasureLog.EMPTY,
          ReleasedParts.EMPTY);

  /**
   * Returns the state after {@code entry}. A rejected command changes only the position and the
   * recent results; a retry changes nothing.
   */
  public CatalogState applyEntry(CatalogEntry entry) {
    if (findResult(entry.requestId()) != null) {
      return this;
    }
    try {
      if (entry.command() instanceof CatalogCommand.CommitTransaction(var steps)) {
        return TransactionRules.commitSteps(this, entry, steps);
      }
      StateEditor editor = new StateEditor(this, entry);
      return editor.buildAccepted(editor.applyCommand());
    } catch (RuntimeException rejection) {
      // Every member fails alike, and a malformed command must not stop them all.
      return new StateEditor(this, entry).buildRejected(SqlException.from(rejection));
    }
  }

  public @Nullable CommandResult findResult(String requestId) {
    return recentResults.byRequestId().get(requestId);
  }

  /** Returns the {@link PendingWrite#outcome} of a write; null if it has none or is closed. */
  public @Nullable CommandResult findOutcome(long writeId) {
    PendingWrite write = pendingWrites.get(writeId);
    return write == null ? null : write.outcome();
  }

  /** Returns whether a commit can still include the rows of the write. */
  public boolean isCommittable(long writeId) {
    return openWrites.containsKey(writeId) && findOutcome(writeId) == null;
  }

  /**
   * Returns the pending writes of one table. Load numbers and the versions of overwrites are unique
   * only within a table, since a table that is restored from a backup keeps those of its original.
   */
  public Collection<PendingWrite> listPendingWrites(long tableId) {
    return Maps.filterKeys(
            pendingWrites, writeId -> openWrites.getOrDefault(writeId, NO_TABLE_ID) == tableId)
        .values();
  }

  /** Returns a new set of the table's loads whose parts open writes are going to replace. */
  public Set<Long> collectReservedLoads(long tableId) {
    Set<Long> loadNumbers = new HashSet<>();
    listPendingWrites(tableId).forEach(write -> loadNumbers.addAll(write.reservedLoadNumbers()));
    return loadNumbers;
  }

  /** Returns the ID of the request that produced a position; empty if it is not remembered. */
  public String getRequestId(long requestPosition) {
    CommandResult result = recentResults.byPosition().get(requestPosition);
    return result == null ? "" : result.requestId();
  }

  /**
   * Returns this state with counters beyond any that lost successors may have used. The outcome of
   * earlier generations' writes is then unknown, so their unlisted files are never collected.
   */
  public CatalogState beginNewGeneration() {
    long first = (Math.max(nextId, position) / GENERATION_SIZE + 1) * GENERATION_SIZE;
    return new CatalogState(
        first,
        clusterId,
        replicaCount,
        first,
        first + ID_RANGE_SIZE,
        nextProjectionId + SKIPPED_ID_COUNT,
        nextNodeId + SKIPPED_ID_COUNT,
        tables,
        users,
        nodes,
        nodeFiles,
        loads,
        TreePMap.empty(),
        TreePMap.empty(),
        retained,
        rowRevisions,
        learning,
        workloads,
        recovery,
        recentResults,
        featureLevel,
        skippedNodeIds.plusAll(
            IntStream.range(nextNodeId, nextNodeId + SKIPPED_ID_COUNT).boxed().toList()),
        namespace,
        erasures,
        ReleasedParts.EMPTY);
  }

  /** Returns the last ID of {@link #getLineage} without building it. */
  public String getIncarnationId() {
    return recovery.restoreIds().isEmpty() ? clusterId : recovery.restoreIds().getLast();
  }

  public Lineage getLineage() {
    List<String> incarnationIds = new ArrayList<>(recovery.restoreIds());
    incarnationIds.addFirst(clusterId);
    return new Lineage(incarnationIds, recovery.replacedClusterId());
  }

  /** Returns whether queries are recorded and learned projections are built. */
  public boolean isLearning() {
    return learning.isEnabled() && featureLevel >= LearningSettings.FEATURE_LEVEL;
  }

  /** Returns whether the catalog has no table and never had a row, so a restore may replace it. */
  public boolean isUnused() {
    return loadVersion == 0 && tables.isEmpty();
  }

  /** Returns whether a client that has read {@code earlier} may read this state next. */
  public boolean mayFollow(CatalogState earlier) {
    return earlier.isUnused()
        || (loadVersion >= earlier.loadVersion
            && getLineage().descendsFrom(earlier.getLineage().getIncarnationId()));
  }

  public static void checkReplicaCount(int count) {
    if (count < 1 || count > MAX_REPLICA_COUNT) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "replica count %d is not between 1 and %d",
          count,
          MAX_REPLICA_COUNT);
    }
  }

  public @Nullable Table findTable(long tableId) {
    return findTable(tables, tableId);
  }

  static @Nullable Table findTable(Map<String, Table> tables, long tableId) {
    for (Table table : tables.values()) {
      if (table.schema().id() == tableId) {
        return table;
      }
    }
    return null;
  }

  /** Returns the table, or throws UNDEFINED_TABLE. */
  public Table getTable(long tableId) {
    return getTable(tables, tableId);
  }

  static Table getTable(Map<String, Table> tables, long tableId) {
    Table table = findTable(tables, tableId);
    if (table == null) {
      throw SqlException.of(SqlState.UNDEFINED_TABLE, "table with ID %d was dropped", tableId);
    }
    return table;
  }

  /** Returns the node, or throws UNDEFINED_OBJECT. Every replica of a live file has a node. */
  public StorageNodeInfo getNode(int nodeId) {
    StorageNodeInfo node = nodes.get(nodeId);
    if (node == null) {
      throw SqlException.of(SqlState.UNDEFINED_OBJECT, "storage node %d does not exist", nodeId);
    }
    return node;
  }

  /**
   * Returns the replicas of {@code file} that are up. A file of an open write, such as that of a
   * temporary table, may name a node that a drain has removed.
   */
  public List<StorageNodeInfo> listLiveReplicas(StoredFile file) {
    return file.replicas().stream()
        .map(nodes::get)
        .filter(node -> node != null && node.isLive())
        .toList();
  }

  /**
   * Returns whether a node counts as having the files that it received after {@code
   * uploadPosition}.
   */
  public boolean keepsUploads(int nodeId, long uploadPosition) {
    StorageNodeInfo node = nodes.get(nodeId);
    return node != null
        && node.isLive()
        && !node.hasNewDisk()
        && getNodeFiles(nodeId).registrationPosition() <= uploadPosition;
  }

  public NodeFiles getNodeFiles(int nodeId) {
    return nodeFiles.getOrDefault(nodeId, NodeFiles.EMPTY);
  }

  /** Returns the loads of a table by load ID, removed ones included. */
  public PSortedMap<String, LoadRecord> getLoads(long tableId) {
    return loads.getOrDefault(tableId, TreePMap.empty());
  }

  /**
   * Returns how many commits have removed or restored rows of the day. Loads and compaction do not
   * count.
   */
  public long getRowRevision(long tableId, int day) {
    return rowRevisions.getOrDefault(tableId, TreePMap.empty()).getOrDefault(day, 0L);
  }

  /** Returns the part with its current replicas, or null if it is neither live nor retained. */
  public @Nullable Part findPart(long tableId, PartReference reference) {
    Table table = findTable(tableId);
    Part part = table == null ? null : reference.findPart(table);
    return part != null ? part : retained.findPart(tableId, reference);
  }

  /**
   * Returns {@code part} with the current replicas of each file that is live, retained or released,
   * even if a DELETE has since given it another deletion vector.
   */
  public Part findCurrentPart(Part part) {
    Map<FileId, StoredFile> currentFiles = new HashMap<>();
    streamDayParts(part.projectionId(), part.day(), _ -> true)
        .filter(other ->
            other.manifest().id().equals(part.manifest().id())
                || other.getId().equals(part.getId()))
        .forEach(other -> listFiles(other).forEach(file -> currentFiles.put(file.id(), file)));
    return part.mapFiles(file -> currentFiles.getOrDefault(file.id(), file));
  }

  /** Like {@link #findCurrentPart} for one file of a part. It reads the list of all parts. */
  public StoredFile findCurrentFile(StoredFile file) {
    FileId id = file.id();
    return Streams.concat(
            tables.values().stream()
                .flatMap(table -> table.partsByProjection().values().stream())
                .flatMap(PartSet::streamParts),
            retained.streamParts(),
            released.streamPartsAfter(0))
        .filter(part -> part.getWriteId() == id.writeId() || part.getId().equals(id))
        .flatMap(part -> listFiles(part).stream())
        .filter(current -> current.id().equals(id))
        .findAny()
        .orElse(file);
  }

  /**
   * Returns the parts of one projection and day that are live or retained in the tables that {@code
   * isTableId} accepts, that backups hold, or that are released.
   */
  Stream<Part> streamDayParts(int projectionId, int day, LongPredicate isTableId) {
    Stream<Map<Integer, PartSet>> partSets =
        Stream.concat(
            tables.values().stream()
                .filter(table -> isTableId.test(table.schema().id()))
                .map(Table::partsByProjection),
            Maps.filterKeys(retained.partsByTable(), isTableId::test).values().stream());
    return Stream.concat(
        partSets.flatMap(
            sets -> sets.getOrDefault(projectionId, PartSet.EMPTY).getDayParts(day).stream()),
        Stream.concat(retained.holds().streamParts(), released.streamPartsAfter(0))
            .filter(part -> part.projectionId() == projectionId && part.day() == day));
  }

  /** Returns whether the write has committed or aborted, so that it can add no more files. */
  public boolean isWriteClosed(long writeId) {
    // The first generation has lost no entry. Only the restore of a backup changes its ID range.
    return writeId < nextId
        && (position < GENERATION_SIZE || writeId / ID_RANGE_SIZE == nextId / ID_RANGE_SIZE)
        && !openWrites.containsKey(writeId);
  }

  boolean isInLaterIdRange(long id) {
    return id / ID_RANGE_SIZE > nextId / ID_RANGE_SIZE;
  }

  /** Returns the size of one replica of {@code parts}. */
  public static long countBytes(List<Part> parts) {
    return parts.stream()
        .mapToLong(part ->
            part.getSegmentBytes()
                + part.manifest().byteCount()
                + (part.deletions() == null ? 0 : part.deletions().file().byteCount()))
        .sum();
  }

  /** Returns the segments, the manifest and any deletion vector of {@code part}. */
  public static List<StoredFile> listFiles(Part part) {
    List<StoredFile> files = new ArrayList<>(part.segments().size() + 1);
    files.addAll(part.segments());
    files.add(part.manifest());
    if (part.deletions() != null) {
      files.add(part.deletions().file());
    }
    return files;
  }
}
