package dev.skipline.catalog.state;

import com.google.common.collect.Sets;
import dev.skipline.core.access.Rights;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Authorization;
import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;

/** The working copy of a state while one entry is applied. It is discarded on rejection. */
final class StateEditor {
  /** Bounds the size of {@link RecentResults}, whose messages may quote a client's text. */
  private static final int MAX_MESSAGE_LENGTH = 1280;

  final CatalogState previous;
  final CatalogEntry entry;
  final long position;
  long loadVersion;
  long nextId;
  int nextProjectionId;
  int nextNodeId;
  PSortedSet<Integer> skippedNodeIds;
  PSortedMap<String, Table> tables;
  PSortedMap<String, User> users;
  PSortedMap<Integer, StorageNodeInfo> nodes;
  PSortedMap<Integer, NodeFiles> nodeFiles;
  PSortedMap<Long, PSortedMap<String, LoadRecord>> loads;
  PSortedMap<Long, Long> openWrites;
  PSortedMap<Long, PendingWrite> pendingWrites;
  RetainedPartSet retained;
  PSortedMap<Long, PSortedMap<Integer, Long>> rowRevisions;
  LearningSettings learning;
  WorkloadSettings workloads;
  Namespace namespace;
  ErasureLog erasures;
  ReleasedParts released;
  private String clusterId;
  private int replicaCount;
  private int featureLevel;
  private RecoveryInfo recovery;
  private final Map<Integer, List<FileId>> tombstonedFiles = new HashMap<>();
  private final Map<Integer, Long> byteChanges = new HashMap<>();

  final boolean isTransactionStep;
  int allocatedIdCount;
  int allocatedProjectionIdCount;
  private CatalogCommand.@Nullable WithReservedIds reservation;
  private @Nullable User actor;
  private @Nullable RelationIndex relationIndex;

  StateEditor(CatalogState previous, CatalogEntry entry) {
    this(previous, entry, false);
  }

  StateEditor(CatalogState previous, CatalogEntry entry, boolean isTransactionStep) {
    this.isTransactionStep = isTransactionStep;

    this.previous = previous;
    this.entry = entry;
    position = previous.position() + 1;
    clusterId = previous.clusterId();
    replicaCount = previous.replicaCount();
    featureLevel = previous.featureLevel();
    loadVersion = previous.loadVersion();
    nextId = previous.nextId();
    nextProjectionId = previous.nextProjectionId();
    nextNodeId = previous.nextNodeId();
    skippedNodeIds = previous.skippedNodeIds();
    nodes = previous.nodes();
    nodeFiles = previous.nodeFiles();
    openWrites = previous.openWrites();
    pendingWrites = previous.pendingWrites();
    recovery = previous.recovery();
    erasures = previous.erasures();
    released = previous.released();
    copyContents(previous);
  }

  /**
   * Copies all that a backup has: everything but the cluster's identity, nodes, writes and
   * erasures.
   */
  void copyContents(CatalogState source) {
    tables = source.tables();
    users = source.users();
    loads = source.loads();
    retained = source.retained();
    rowRevisions = source.rowRevisions();
    learning = source.learning();
    workloads = source.workloads();
    namespace = source.namespace();
  }

  /** Returns the value of the command's result, or throws its rejection. */
  long applyCommand() {
    return applyCommand(entry.command());
  }

  private long applyCommand(CatalogCommand applied) {
    long value = 0;
    switch (applied) {
      case CatalogCommand.Authorized(var authorizations, var command) -> {
        authorizations.forEach(this::checkAuthorization);
        value = applyCommand(command);
      }
      case CatalogCommand.Initialize command -> initializeCluster(command);
      case CatalogCommand.ChangeSchema command -> ResolvedNames.applyChange(this, command);
      case CatalogCommand.BeginWrite(long tableId) ->
          value = beginWrite(previous.getTable(tableId).schema().id());
      case CatalogCommand.BeginStagedWrite(long tableId) -> value = beginWrite(tableId);
      case CatalogCommand.ReserveIds command -> value = reserveIds(command);
      case CatalogCommand.WithReservedIds command -> {
        reservation = command;
        value = applyCommand(command.command());
      }
      case CatalogCommand.CheckTable command -> TransactionRules.checkTable(previous, command);
      case CatalogCommand.CheckRows command -> RowConflicts.checkRows(previous, command);
      case CatalogCommand.CommitTransaction _ ->
          throw new IllegalArgumentException("a transaction must be the command of its entry");
      case CatalogCommand.AbortWrite(long writeId) -> openWrites = openWrites.minus(writeId);
      case CatalogCommand.ReserveLoads command -> PendingWrite.reserveLoads(this, command);
      case CatalogCommand.SetOutcomes command -> PendingWrite.setOutcomes(this, command);
      case CatalogCommand.AbortProjection command -> value = abortProjection(command);
      case CatalogCommand.StageParts command -> PendingWrite.stageParts(this, command);
      case CatalogCommand.PublishCommit command ->
          value = new CommitEditor(this, PendingWrite.assembleCommit(this, command)).applyCommit();
      case Commit commit -> value = new CommitEditor(this, commit).applyCommit();
      case CatalogCommand.HoldParts command -> BackupHolds.setHold(this, command);
      case CatalogCommand.BeginRestore command -> value = RestoreEditor.beginRestore(this, command);
      case CatalogCommand.StageRestore command -> RestoreEditor.stagePiece(this, command);
      case CatalogCommand.PublishRestore command ->
          value = RestoreEditor.publishRestore(this, command);
      case CatalogCommand.RefuseRequest(SqlState errorState, String errorMessage) ->
          throw new SqlException(errorState, errorMessage);
      case CatalogCommand.AgeRemovals command -> new RemovalEditor(this).ageRemovals(command);
      case CatalogCommand.AdvanceErasure command -> new ErasureEditor(this).advanceErasure(command);
      case CatalogCommand.RecordBroker(var broker) -> new ErasureEditor(this).recordBroker(broker);
      case CatalogCommand.RemoveBroker(var address) ->
          new ErasureEditor(this).removeBroker(address);
      case CatalogCommand.SetRecoveryInfo(var changed) -> setRecoveryInfo(changed);
      case CatalogCommand.SetReplicaCount(int count) -> {
        setReplicaCount(count);
        new NodeEditor(this).checkNodeCount(count);
      }
      case CatalogCommand.RaiseFeatureLevel(int level) ->
          featureLevel = Math.max(featureLevel, level);
      case CatalogCommand.RegisterNode command ->
          value = new NodeEditor(this).registerNode(command);
      case CatalogCommand.SetNodeHealth command -> new NodeEditor(this).setHealth(command);
      case CatalogCommand.AcceptDisks command -> new NodeEditor(this).acceptDisks(command);
      case CatalogCommand.MarkIncomplete command -> LoadEditor.markIncomplete(this, command);
      case CatalogCommand.SetDraining command -> new NodeEditor(this).setDraining(command);
      case CatalogCommand.RemoveNode(int nodeId) -> new NodeEditor(this).removeNode(nodeId);
      case CatalogCommand.ChangeReplicas command ->
          value = new ReplicaEditor(this).changeReplicas(command);
      case CatalogCommand.TombstoneOrphans command ->
          new ReplicaEditor(this).tombstoneOrphans(command);
      case CatalogCommand.ClearTombstones command ->
          new ReplicaEditor(this).clearTombstones(command);
    }
    return value;
  }

  private void checkAuthorization(Authorization authorization) {
    Rights rights = authorization.checkRights(users, namespace);
    authorization
        .listRequirements()
        .forEach(requirement -> new OwnerEditor(this).checkNamedRelation(requirement, rights));
    actor = rights.getUser();
  }

  /**
   * Returns the current rights of the role that makes a schema change, which has one authorization.
   * The cluster itself acts as an administrator.
   */
  Rights getActor() {
    return actor == null || actor.hasPrivilege(User.Privilege.ADMIN)
        ? Rights.ofAdministrators(users, namespace)
        : new Rights(users.getOrDefault(actor.name(), actor), users, namespace);
  }

  /** Returns the relations with the changes of this entry so far. */
  RelationIndex getRelationIndex() {
    if (relationIndex == null || !relationIndex.isCurrent(this)) {
      relationIndex = new RelationIndex(this);
    }
    return relationIndex;
  }

  private long beginWrite(long tableId) {
    openWrites = openWrites.plus(nextId, tableId);
    return nextId++;
  }

  private long reserveIds(CatalogCommand.ReserveIds command) {
    if (command.isProjection()) {
      int firstId = nextProjectionId;
      nextProjectionId += command.count();
      return firstId;
    }
    nextId += command.count();
    return nextId - command.count();
  }

  /**
   * Returns the ID of a new object. It is the same each time that a transaction's step is applied.
   */
  long allocateId() {
    int index = allocatedIdCount++;
    return reservation == null
        ? nextId++
        : RestoreEditor.checkIdIsFree(this, reservation.firstId() + index);
  }

  /** Like {@link #allocateId}, for a projection. */
  int allocateProjectionId() {
    int index = allocatedProjectionIdCount++;
    return reservation == null
        ? nextProjectionId++
        : RestoreEditor.checkProjectionIdIsFree(this, reservation.firstProjectionId() + index);
  }

  private long abortProjection(CatalogCommand.AbortProjection command) {
    if (getTable(command.tableId()).schema().projections().stream()
        .anyMatch(projection -> projection.id() == command.projectionId() && projection.ready())) {
      return 1;
    }
    new SchemaEditor(this)
        .applyChange(
            new SchemaChange.ChangeAll(
                List.of(
                    new SchemaChange.DropDependentViews(command.tableId(), command.projectionId()),
                    new SchemaChange.DropProjection(command.tableId(), command.projectionId()))));
    return 0;
  }

  private void initializeCluster(CatalogCommand.Initialize command) {
    if (clusterId.isEmpty()) {
      clusterId = command.clusterId();
      users = users.plus(command.administrator().name(), command.administrator());
      setReplicaCount(command.replicaCount());
      featureLevel = command.featureLevel();
    }
  }

  private void setRecoveryInfo(RecoveryInfo changed) {
    if (changed.position() != recovery.position()) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "the recovery information of position %d was changed at position %d",
          changed.position(),
          recovery.position());
    }
    recovery = changed.withPosition(position);
  }

  private void setReplicaCount(int count) {
    CatalogState.checkReplicaCount(count);
    replicaCount = count;
  }

  /** Stores {@code table}, without the learned projections that a change of its columns breaks. */
  void putTable(Table table) {
    String name = table.schema().name();
    Table old = tables.get(name);
    tables =
        tables
            .minus(name)
            .plus(
                name,
                old == null
                    ? table
                    : new LearningEditor(this).dropInvalidProjections(table, old.schema()));
  }

  /** Returns the table with the changes of this entry so far, or throws UNDEFINED_TABLE. */
  Table getTable(long tableId) {
    return CatalogState.getTable(tables, tableId);
  }

  /** Returns the live or retained part with the changes of this entry so far. */
  @Nullable Part findPart(long tableId, PartReference reference) {
    Part part = previous.findTable(tableId) == null ? null : reference.findPart(getTable(tableId));
    return part != null ? part : retained.findPart(tableId, reference);
  }

  /** Replaces a live or retained part with one that has other replicas. */
  void updatePart(long tableId, Part part) {
    List<Part> parts = List.of(part);
    if (retained.findPart(tableId, PartReference.of(part)) != null) {
      retained = retained.updatePart(tableId, part);
    } else {
      Table table = getTable(tableId);
      putTable(table.withParts(PartSets.replaceParts(table.partsByProjection(), parts, parts)));
    }
  }

  /** Records that rows of {@code days} have left or returned, and discards their learned parts. */
  void incrementRowRevisions(long tableId, Set<Integer> days) {
    new LearningEditor(this).discardDays(tableId, days);
    incrementRevisionCounters(tableId, days);
  }

  /** Like {@link #incrementRowRevisions}, after the outdated learned parts have been replaced. */
  void incrementRevisionCounters(long tableId, Set<Integer> days) {
    if (entry.hasRulesVersion(1) && !days.isEmpty()) {
      PSortedMap<Integer, Long> revisions = rowRevisions.getOrDefault(tableId, TreePMap.empty());
      for (int day : days) {
        revisions = revisions.plus(day, revisions.getOrDefault(day, 0L) + 1);
      }
      rowRevisions = rowRevisions.plus(tableId, revisions);
    }
  }

  void updateNodeFiles(int nodeId, UnaryOperator<NodeFiles> update) {
    if (nodes.containsKey(nodeId)) {
      nodeFiles =
          nodeFiles.plus(nodeId, update.apply(nodeFiles.getOrDefault(nodeId, NodeFiles.EMPTY)));
    }
  }

  void assignReplica(StoredFile file, int nodeId) {
    byteChanges.merge(nodeId, file.byteCount(), Long::sum);
  }

  void releaseReplica(StoredFile file, int nodeId) {
    byteChanges.merge(nodeId, -file.byteCount(), Long::sum);
    tombstoneFile(file.id(), nodeId);
  }

  void assignPart(Part part) {
    for (StoredFile file : CatalogState.listFiles(part)) {
      file.replicas().forEach(nodeId -> assignReplica(file, nodeId));
    }
  }

  /** Tombstones the files of {@code part}, once the running backups that may need it have ended. */
  void releasePart(Part part) {
    releaseUnlessHeld(new BackupHolds.HeldPart(part, nextId));
  }

  void releaseUnlessHeld(BackupHolds.HeldPart held) {
    if (retained.holds().isNeeded(held)) {
      retained = retained.withHolds(retained.holds().putPart(held));
      return;
    }
    TrialLimits.recordReleasedFiles(held.part().segments().size() + 1);
    for (StoredFile file : CatalogState.listFiles(held.part())) {
      file.replicas().forEach(nodeId -> releaseReplica(file, nodeId));
    }
    if (previous.featureLevel() >= ReleasedParts.FEATURE_LEVEL) {
      released = released.putPart(held.part(), position);
    }
  }

  /** Returns {@code table} without the parts of a projection, whose files it releases. */
  Table releaseParts(Table table, int projectionId) {
    table.getParts(projectionId).streamParts().forEach(this::releasePart);
    Map<Integer, PartSet> parts = new HashMap<>(table.partsByProjection());
    parts.remove(projectionId);
    return table.withParts(Map.copyOf(parts));
  }

  void tombstoneFile(FileId fileId, int nodeId) {
    tombstonedFiles.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(fileId);
  }

  CatalogState buildAccepted(long value) {
    applyFileChanges();
    return buildState(createResult(value, null, ""));
  }

  /** Returns the state on which the next step of a transaction builds. */
  CatalogState buildIntermediate() {
    applyFileChanges();
    loadVersion = previous.loadVersion();
    return buildState(previous.position(), previous.recentResults());
  }

  private void applyFileChanges() {
    BackupHolds.endClosedHolds(this);

    byteChanges.forEach((nodeId, bytes) -> updateNodeFiles(nodeId, files -> files.addBytes(bytes)));
    tombstonedFiles.forEach((nodeId, fileIds) ->
        updateNodeFiles(
            nodeId, files -> files.addTombstone(new Tombstone(position, List.copyOf(fileIds)))));
  }

  CatalogState buildRejected(SqlException rejection) {
    return buildState(createResult(0, rejection.getState(), rejection.getMessage()));
  }

  CommandResult createResult(long value, @Nullable SqlState errorState, String errorMessage) {
    String message =
        errorMessage.codePointCount(0, errorMessage.length()) <= MAX_MESSAGE_LENGTH
            ? errorMessage
            : errorMessage.substring(0, errorMessage.offsetByCodePoints(0, MAX_MESSAGE_LENGTH))
                + "...";
    return new CommandResult(entry.requestId(), position, value, errorState, message);
  }

  private CatalogState buildState(CommandResult result) {
    return buildState(position, previous.recentResults().addResult(result));
  }

  CatalogState buildState(long statePosition, RecentResults results) {
    return new CatalogState(
        statePosition,
        clusterId,
        replicaCount,
        loadVersion,
        nextId,
        nextProjectionId,
        nextNodeId,
        tables,
        users,
        nodes,
        nodeFiles,
        loads,
        openWrites,
        pendingWrites.minusAll(Sets.difference(pendingWrites.keySet(), openWrites.keySet())),
        retained,
        rowRevisions,
        learning,
        workloads,
        recovery,
        results,
        featureLevel,
        skippedNodeIds,
        namespace,
        erasures,
        released);
  }
}
