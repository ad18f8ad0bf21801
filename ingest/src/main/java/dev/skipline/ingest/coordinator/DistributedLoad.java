package dev.skipline.ingest.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.skipline.catalog.UpgradeRules;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.catalog.state.LoadedFiles.Coverage;
import dev.skipline.catalog.state.RangeOverwrite;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.schema.Authorization;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.ColumnHistory;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.formats.InputOptions;
import dev.skipline.formats.InputReport;
import dev.skipline.formats.InputSplitter;
import dev.skipline.ingest.worker.HeldRowSorter;
import dev.skipline.ingest.worker.Shuffle;
import dev.skipline.ingest.worker.SplitUploader;
import dev.skipline.ingest.worker.ThreadPriority;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.ingest.worker.WriteProtocol;
import dev.skipline.ingest.worker.WriteProtocol.ContentDigest;
import dev.skipline.ingest.worker.WriteProtocol.FileDigest;
import dev.skipline.ingest.worker.WriteProtocol.SortedInput;
import dev.skipline.planner.database.CopyLoad;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import dev.skipline.worker.read.HeldRows;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One transaction of a load on its broker, which hashes and cuts the inputs while storage nodes
 * sort them. Each transaction is a catalog write with its own runs. At COMMIT, the streams of a
 * shard pass theirs to stream 0, and the shards to shard 0, which builds the parts and commits
 * them.
 */
final class DistributedLoad implements CopyLoad {
  /** The buffers that an input keeps while it waits for its client. */
  private static final long IDLE_INPUT_BYTES = 2 << 20;

  /** Options that do not change which rows an input holds. */
  private static final Set<String> TRANSPORT_OPTIONS =
      Set.of("file_name", "deferred", "footer_length", "partition_path");

  private final LoadCoordinator coordinator;
  private final WriteJob job;
  private final @Nullable String requestedLoadId;
  private final RemovalTargets replacedLoads;
  private final Shuffle shuffle;
  private final SplitUploader uploader;
  private final LoadInputs inputs = new LoadInputs(this::hasLegacyEntries);
  private final Map<Long, NodeAddress> brokersByWriteId = new HashMap<>();

  /** The users of this transaction, and of the others whose runs it has received. */
  private final Set<Authorization> authorizations = new HashSet<>();

  private LoadTopology topology = LoadTopology.SINGLE;

  /** Those of this transaction, and of the others whose runs it has received. */
  private final List<String> fileNames = new ArrayList<>();

  /** Chosen at the first input, since all inputs must have the same digest variants. */
  private List<String> legacyClientZones = List.of();

  private DuplicatePolicy duplicatePolicy = DuplicatePolicy.NONE;
  private @Nullable RangeOverwrite overwrite;
  private long reportedRowCount;
  private boolean isUsable = true;

  /** Whether the runs of a query, or of another transaction, have a row that is not blank. */
  private boolean hasReceivedContent;

  /** Whether every node that has read rows of another transaction has counted the blank ones. */
  private boolean membersCountBlankRows = true;

  private final Map<Long, Set<Long>> sourceLoadNumbers = new TreeMap<>();
  private @Nullable String queryDigest;
  private boolean changesTimes;
  private boolean isRetry;
  private boolean hasInsertedRows;
  private boolean hasHeldRows;
  private int lastListedColumnId;

  /** What is left for COMMIT after AWAIT_SHARDS. */
  private @Nullable CommitStep remainingStep;

  /** The part of a commit that follows the arrival of all shards and streams. */
  private interface CommitStep {
    /** Returns the load version that first held the rows. */
    long finishCommit(QueryContext context);
  }

  DistributedLoad(
      LoadCoordinator coordinator,
      WriteJob job,
      @Nullable String requestedLoadId,
      RemovalTargets replacedLoads) {
    this.coordinator = coordinator;
    this.job = job;
    this.requestedLoadId = requestedLoadId;
    this.replacedLoads = replacedLoads;
    shuffle =
        new Shuffle(
            job,
            job.getSchema(),
            (writeId, node) ->
                coordinator.relocateRuns(
                    requireNonNull(brokersByWriteId.get(writeId)),
                    new WriteProtocol.RelocateRequest(writeId, node)));
    uploader = shuffle.openInput(coordinator.scratchDirectory);
    brokersByWriteId.put(job.getWriteId(), coordinator.address);
    coordinator.uploaders.put(job.getWriteId(), uploader);
  }

  /**
   * Runs the wait of AWAIT_SHARDS. A client ends a COPY only after the request for its data, so its
   * COMMIT shows that it was alive when all shards had arrived, even if both are in one message.
   */
  @Override
  public void prepareInput(Map<String, String> options, QueryContext context) {
    authorizations.addAll(context.listAuthorizations());
    beginOperation();
    if (remainingStep != null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a COPY with AWAIT_SHARDS must be the last of its transaction");
    }
    if (InputOptions.removeBoolean(new HashMap<>(options), "await_shards")) {
      if (inputs.getDigests().isEmpty() || topology.stream().index() > 0) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "a COPY with AWAIT_SHARDS must follow another COPY of stream 0");
      }
      remainingStep = prepareCommit(true, context);
    } else {
      setOverwrite(options);
    }
    isUsable = true;
  }

  @Override
  public long appendInput(
      InputStream clientInput,
      List<Column> columns,
      Map<String, String> statementOptions,
      QueryContext context) {
    job.allowLoadReserve();
    columns.forEach(column -> lastListedColumnId = Math.max(lastListedColumnId, column.id()));
    return appendInput(clientInput, columns, statementOptions, true, context);
  }

  /** Adds an input of a {@link RowEncoder}; otherwise like {@link #appendInput}. */
  long appendEncodedRows(InputStream rows, List<Column> columns, QueryContext context) {
    return appendInput(
        rows, columns, Map.of("format", "binary", "deferred", "true"), false, context);
  }

  /** Identifies all inputs of {@link #appendEncodedRows}; call it once, before the commit. */
  void setInsertedRows(InsertedRows rows) {
    hasInsertedRows = true;
    inputs.addInsertedRows(rows);
  }

  /** See {@link TableLoad#addQuery}. */
  void addQuery(List<Table> tables, String text, boolean copiesTimes) {
    changesTimes |= !copiesTimes;
    for (Table table : tables) {
      Set<Long> loadNumbers =
          sourceLoadNumbers.computeIfAbsent(table.schema().id(), _ -> new HashSet<>());
      table
          .getParts(Projection.BASE_ID)
          .streamParts()
          .forEach(part -> loadNumbers.addAll(part.loadNumbers()));
    }
    queryDigest = DigestingStream.hashStrings(List.of(requireNonNullElse(queryDigest, ""), text));
  }

  /** Returns whether the commit has found the same content under this load's ID. */
  boolean isRetry() {
    return isRetry;
  }

  /** Returns the latest load with this one's ID, as of the cached state. */
  @Nullable LoadRecord findOriginal() {
    return requestedLoadId == null
        ? null
        : coordinator.catalog.getCachedState().getLoads(job.getSchema().id()).get(requestedLoadId);
  }

  /** Returns whether the table, or one that it may be a copy of, has entries of release 0.2.0. */
  private boolean hasLegacyEntries() {
    return coordinator.catalog.getCachedState().getLoads(job.getSchema().id()).values().stream()
        .map(LoadRecord::files)
        .anyMatch(
            files -> files != null && (files.coverage() == null || files.sourceTableIds() != null));
  }

  private long appendInput(
      InputStream clientInput,
      List<Column> columns,
      Map<String, String> statementOptions,
      boolean isFile,
      QueryContext context) {
    beginOperation();
    Map<String, String> options = new HashMap<>(statementOptions);
    if (InputOptions.removeBoolean(options, "await_shards")) {
      checkNoData(clientInput);
    } else {
      uploadInput(clientInput, columns, options, isFile, context);
    }
    long rowCount = Math.max(0, shuffle.getRowCount() - reportedRowCount);
    reportedRowCount += rowCount;
    isUsable = true;
    return rowCount;
  }

  /**
   * Adds the rows that storage nodes hold; the next input reports them too. Returns their count.
   */
  long appendHeldRows(HeldRows rows, List<Column> columns, QueryContext context) {
    beginOperation();
    long rowCount = new HeldRowSorter(job, shuffle).sortRows(rows, columns, context);
    hasReceivedContent |= rowCount > 0;
    hasHeldRows |= rowCount > 0;
    isUsable = true;
    return rowCount;
  }

  private static void checkNoData(InputStream clientInput) {
    try {
      if (clientInput.read() >= 0) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE, "a COPY with AWAIT_SHARDS must have no data");
      }
    } catch (IOException failure) {
      throw SqlException.from(failure);
    }
  }

  private void uploadInput(
      InputStream clientInput,
      List<Column> columns,
      Map<String, String> options,
      boolean isFile,
      QueryContext context) {
    job.checkWritable();
    setTopology(LoadTopology.removeOptions(options));
    OverwriteOptions.removeOptions(options);
    boolean isUnique = InputOptions.removeBoolean(options, "unique_file");
    setDuplicatePolicy(DuplicatePolicy.removeOptions(options), isUnique);
    InputOptions inputOptions = InputOptions.parse(options);
    inputOptions.valueOptions().checkSupported(getFeatureLevel());
    if (options.containsKey("file_name")) {
      fileNames.add(inputOptions.fileName());
    }
    // The load command, which names its files, has never used its machine's time zone.
    if (requestedLoadId != null
        && inputs.getDigests().isEmpty()
        && fileNames.isEmpty()
        && topology.estimateStreamCount() == 1) {
      legacyClientZones =
          ContentDigests.listLegacyClientZones(findOriginal(), job.getSchema().columns());
    }
    InputReport report = new InputReport(inputOptions.fileName());
    Map<String, String> contentOptions = new TreeMap<>(options);
    contentOptions.keySet().removeAll(TRANSPORT_OPTIONS);
    if (overwrite != null) {
      contentOptions.put(
          "replace_range", overwrite.range().start() + " " + overwrite.range().end());
    }
    PermittedInput input = new PermittedInput(clientInput, coordinator.inputPermits, context);
    String columnIds = " " + columns.stream().map(Column::id).toList();

    DigestingStream content =
        new DigestingStream(
            input,
            contentOptions + columnIds,
            ContentDigests.listLegacyOptions(
                    contentOptions, inputOptions.format(), legacyClientZones)
                .stream()
                .map(legacy -> legacy + columnIds)
                .toList());
    try (MemoryReservation buffers = new MemoryReservation(context.getMemory())) {
      buffers.setBytes(IDLE_INPUT_BYTES);
      ThreadPriority.runAtLowPriority(
          "load-input",
          () -> {
            try {
              InputSplitter.splitInput(
                  content,
                  content::digestDecompressed,
                  InputSplitter.readFooter(input, inputOptions, context.getMemory()),
                  columns.isEmpty() ? job.getSchema().columns() : columns,
                  inputOptions,
                  coordinator.scratchDirectory,
                  context.getMemory(),
                  report,
                  uploader.openSink(
                      topology.estimateStreamCount(),
                      topology.sortsLocally() ? coordinator.address.host() : null,
                      report,
                      context));
              inputs.addInput(content, inputOptions, report, isUnique, isFile);
            } catch (IOException failure) {
              throw SqlException.from(failure);
            }
          });
    } finally {
      input.releasePermit();
    }
    if (report.isLoneEndMarker()) {
      checkReplacesNoLoad();
    }
    if (!inputOptions.isDeferred()) {
      shuffle.awaitSorts(context);
      inputs.finishReports(context);
    }
  }

  /** Takes the snapshot of an overwrite before the client is asked for its first input. */
  private void setOverwrite(Map<String, String> options) {
    RangeOverwrite requested =
        OverwriteOptions.parseOptions(
            options, job.getSchema(), coordinator.catalog.getCachedState());
    if (requested != null
        && (!replacedLoads.loadIds().isEmpty() || options.containsKey("unique_id_prefix"))) {
      throw OverwriteOptions.createOptionError(
          "a range overwrite cannot be combined with the replacement of loads or UNIQUE_ID_PREFIX");
    }
    overwrite =
        inputs.getDigests().isEmpty()
            ? requested
            : OverwriteOptions.mergeOverwrites(overwrite, requested);
  }

  private void setTopology(LoadTopology statementTopology) {
    String problem = null;
    if (!inputs.getDigests().isEmpty() && !statementTopology.equals(topology)) {
      problem =
          "the COPY statements of a transaction must have the same SHARD, STREAM, STREAM_GROUP and LOCAL_SORT options";
    } else if (statementTopology.estimateStreamCount() > 1 && requestedLoadId == null) {
      problem = "the COPY options SHARD and STREAM need skipline.load_id";
    } else if (statementTopology.shard().count() > 1
        && replacedLoads.loadIds().stream().anyMatch(id -> id.equals(requestedLoadId))) {
      // An unchanged shard would take itself for a retry and never join the others.
      problem = "a load with several shards needs another ID than the load that it replaces";
    }
    if (problem != null) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, problem);
    }
    topology = statementTopology;
  }

  private void setDuplicatePolicy(DuplicatePolicy policy, boolean isUniqueFile) {
    boolean isFirstInput = inputs.getDigests().isEmpty();
    String problem = null;
    if (policy.isPerFile()
        && (!isUniqueFile || !isFirstInput || topology.estimateStreamCount() > 1)) {
      problem = "the COPY option UNIQUE_ID_PREFIX needs UNIQUE_FILE and a load of one input";
    } else if (policy.idPrefix() != null && (!isUniqueFile || topology.shard().count() > 1)) {
      problem = "the COPY option UNIQUE_CONTENT needs UNIQUE_FILE and a load of one shard";
    } else if (!isFirstInput && !policy.equals(duplicatePolicy)) {
      problem =
          "the COPY statements of a transaction must have the same UNIQUE_CONTENT, UNIQUE_ID_PREFIX and REPORT_REPETITION options";
    }
    if (problem != null) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, problem);
    }
    duplicatePolicy = policy;
  }

  @Override
  public long commit(QueryContext context) {
    beginOperation();
    checkCommitsAlone();
    return (remainingStep != null ? remainingStep : prepareCommit(false, context))
        .finishCommit(context);
  }

  /**
   * Waits for the load's other transactions.
   *
   * @param needsConfirmation whether the client has yet to send COMMIT
   */
  private CommitStep prepareCommit(boolean needsConfirmation, QueryContext context) {
    checkCommitsAlone();
    shuffle.awaitSorts(context);
    inputs.finishReports(context);
    LoadExchange exchange = createExchange();
    CommitStep step;
    try {
      step = gatherStreams(exchange, needsConfirmation, context);
    } catch (RuntimeException failure) {
      long loadVersion = resolveFailure(exchange, SqlException.from(failure));
      return _ -> loadVersion;
    }
    return commitContext -> {
      try {
        return step.finishCommit(commitContext);
      } catch (RuntimeException failure) {
        return resolveFailure(exchange, SqlException.from(failure));
      }
    };
  }

  /** Another transaction may commit the rows of this one. */
  private void checkCommitsAlone() {
    if (topology.estimateStreamCount() > 1
        && coordinator.catalog.stagesChanges(job.getSchema().id())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a load with SHARD or STREAM must be the only change of its transaction, which cannot read it, and needs a permanent table");
    }
  }

  private LoadExchange createExchange() {
    return new LoadExchange(
        coordinator.catalog,
        coordinator.client,
        job.listRelays(),
        job.getSchema(),
        job.getWriteId(),
        requestedLoadId != null ? requestedLoadId : UUID.randomUUID().toString(),
        replacedLoads.loadIds(),
        topology.shard());
  }

  /**
   * Throws, unless another transaction has committed this one's rows; then returns the load
   * version.
   */
  private long resolveFailure(LoadExchange exchange, SqlException failure) {
    exchange.reportFailure(listMemberWriteIds(), failure);
    if (topology.shard().index() == 0 && topology.stream().index() == 0) {
      throw failure;
    }
    return exchange.withdrawInput(failure);
  }

  private CommitStep gatherStreams(
      LoadExchange exchange, boolean needsConfirmation, QueryContext context) {
    LoadTopology.Position stream = topology.stream();
    SortedInput input =
        describeInput(
            stream, inputs.getDigests(), List.of(), inputs.getFiles(), !hasHeldRows, false);
    List<SortedInput> streams =
        stream.count() == 1
            ? List.of(input)
            : requireNonNull(
                exchange.gatherInputs(
                    topology.shard() + topology.streamGroup(), stream, input, _ -> false, context));
    if (stream.index() > 0) {
      return commitContext -> exchange.awaitCommit(streams.getFirst().writeId(), commitContext);
    }
    streams.forEach(this::addRuns);
    mergeOverwrites(streams);
    if (topology.shard().count() > 1 && !needsConfirmation) {
      throw WriteProtocol.createUnconfirmedShardError();
    }
    List<ContentDigest> inputDigests = ContentDigests.listDigests(streams);
    ContentDigest digest = ContentDigests.combineInputs(inputDigests);
    return gatherShards(
        exchange,
        describeInput(
            topology.shard(),
            List.of(digest),
            inputDigests,
            listFiles(streams),
            listsAllRows(streams),
            needsConfirmation),
        context);
  }

  private CommitStep gatherShards(LoadExchange exchange, SortedInput input, QueryContext context) {
    LoadRecord original = exchange.findCommittedLoad(input, context);
    if (original != null) {
      DuplicateCheck.checkRepetition(
          duplicatePolicy,
          coordinator.catalog.getCachedState().getTable(job.getSchema().id()),
          original);
      exchange.reportRepetition(listMemberWriteIds(), original.loadVersion());
      isRetry = true;
      return _ -> original.loadVersion();
    }
    LoadTopology.Position shard = topology.shard();
    LoadInputs.checkDistinct(input.files());
    List<SortedInput> shards =
        shard.count() == 1
            ? List.of(input)
            : exchange.gatherInputs(
                LoadExchange.SHARD_GROUP, shard, input, exchange::isLoadIdTaken, context);
    if (shards == null) {
      // An earlier attempt of this shard has committed meanwhile.
      return gatherShards(exchange, input, context);
    }
    return commitContext -> {
      exchange.confirmShards(shards, input, commitContext);
      return shard.index() > 0
          ? exchange.awaitCommit(shards.getFirst().writeId(), commitContext)
          : commitShards(exchange, shards, commitContext);
    };
  }

  private long commitShards(LoadExchange exchange, List<SortedInput> shards, QueryContext context) {
    shards.forEach(this::addRuns);
    mergeOverwrites(shards);
    List<FileDigest> files = listFiles(shards);
    LoadInputs.checkDistinct(files);
    List<ContentDigest> shardDigests = ContentDigests.listDigests(shards);
    String digest = ContentDigests.formatLoadDigest(shardDigests);
    LoadRecord original = findOriginal();
    boolean hasAllFiles = listsAllRows(shards);
    List<String> contentDigests =
        LoadContent.addEquivalentDigest(
            ContentDigests.listContentDigests(
                shardDigests,
                shards.stream().flatMap(shard -> shard.inputDigests().stream()).toList(),
                original,
                context::checkCancellation),
            hasAllFiles ? files : null,
            original);
    Commit.NewLoad load =
        Commit.NewLoad.of(
            exchange.loadId(),
            digest,
            job.getSchema().lastColumnId(),
            contentDigests,
            listMemberWriteIds());
    isRetry = original != null && load.matchesDigest(original.digest());
    LoadContent content =
        new LoadContent(
            files,
            hasAllFiles ? Coverage.ALL_ROWS : hasHeldRows ? Coverage.ALL_FILES : Coverage.PARTIAL,
            // The legacy digests of equal files in two partitions are equal.
            inputs.hasPartitionValues() ? List.of(digest) : contentDigests,
            hasInsertedRows,
            lastListedColumnId,
            sourceLoadNumbers,
            queryDigest,
            changesTimes);
    DuplicateCheck duplicates =
        new DuplicateCheck(
            duplicatePolicy,
            new LossRecovery(coordinator.catalog, coordinator.client, job.getSchema().id()),
            content,
            replacedLoads.loadIds(),
            overwrite != null);
    if (duplicatePolicy.idPrefix() != null) {
      // The commit checks this too, but only after the parts are built.
      var _ = duplicates.checkLoad(exchange.readState(), load);
    }
    authorizations.forEach(context::addAuthorization);
    List<Part> parts = shuffle.buildParts((_, _) -> List.of(job.getWriteId()), true, context);
    if (overwrite != null) {
      OverwriteOptions.checkRows(overwrite.range(), job.getSchema(), isBlank() ? List.of() : parts);
    }
    if (parts.isEmpty() || isBlank()) {
      checkReplacesNoLoad();
    }
    if (getFeatureLevel() < LoadedFiles.FEATURE_LEVEL) {
      if (!replacedLoads.loadIds().isEmpty() && !countsBlankRows()) {
        throw UpgradeRules.createReplacementError();
      }
      if (duplicatePolicy.idPrefix() != null) {
        exchange.awaitEarlierWrites(brokersByWriteId.keySet(), context);
      }
    }
    new LoadIsolator(coordinator.catalog, coordinator.client, job)
        .isolateLoads(replacedLoads, context);
    return new LoadCommitter(coordinator.catalog, job, context)
        .commitLoad(
            load.withOrigin(describeOrigin(parts, context)),
            parts,
            replacedLoads,
            content,
            duplicates,
            new RevivalCheck(content, requestedLoadId != null),
            overwrite);
  }

  private boolean countsBlankRows() {
    return inputs.countsBlankRows() && membersCountBlankRows;
  }

  private boolean isBlank() {
    return !inputs.hasContent() && !hasReceivedContent;
  }

  /** Keeps the empty output of a failed export from removing loads. */
  private void checkReplacesNoLoad() {
    if (!replacedLoads.loadIds().isEmpty()) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "an input without rows, or with only blank rows, cannot replace a load; use ALTER TABLE ... DROP LOAD to remove one");
    }
  }

  /** Returns the other writes whose runs this transaction has received. */
  private List<Long> listMemberWriteIds() {
    return brokersByWriteId.keySet().stream().filter(id -> id != job.getWriteId()).toList();
  }

  private LoadOrigin describeOrigin(List<Part> parts, QueryContext context) {
    List<Part> timedParts =
        parts.stream()
            .filter(part -> part.projectionId() == Projection.BASE_ID && part.day() != Part.NO_DAY)
            .toList();
    if (timedParts.isEmpty()) {
      return LoadOrigin.of(context.getUserName(), null, null, fileNames);
    }
    long unitMicros = LoadOrigin.getTimeUnitMicros(job.getSchema());
    return LoadOrigin.of(
        context.getUserName(),
        unitMicros * timedParts.stream().mapToLong(Part::minTime).min().orElseThrow(),
        unitMicros * timedParts.stream().mapToLong(Part::maxTime).max().orElseThrow(),
        fileNames);
  }

  private SortedInput describeInput(
      LoadTopology.Position position,
      List<ContentDigest> digests,
      List<ContentDigest> inputDigests,
      List<FileDigest> files,
      boolean hasAllFiles,
      boolean needsConfirmation) {
    TableSchema schema = job.getSchema();
    // A node of protocol version 4 refuses a file that is not unique.
    List<FileDigest> sentFiles =
        position.count() > 1 && getFeatureLevel() < LoadedFiles.FEATURE_LEVEL
            ? files.stream().filter(file -> !file.isRepeatable()).toList()
            : files;
    return new SortedInput(
        job.getWriteId(),
        List.of(
            // Runs of two schemas may differ in their types or sort order.
            Stream.concat(
                    schema.columns().stream().map(Column::id),
                    Stream.ofNullable(schema.history()).map(ColumnHistory::lastColumnId))
                .toList(),
            schema.projections().stream().map(Projection::id).toList()),
        digests,
        inputDigests,
        sentFiles,
        position.index() == 0 ? List.of() : shuffle.listRuns(),
        Map.copyOf(brokersByWriteId),
        position.index() == 0 ? List.of() : List.copyOf(fileNames),
        List.copyOf(authorizations),
        needsConfirmation,
        overwrite,
        isBlank(),
        hasAllFiles && sentFiles.size() == files.size(),
        countsBlankRows());
  }

  private int getFeatureLevel() {
    return coordinator.catalog.getCachedState().featureLevel();
  }

  private static boolean listsAllRows(List<SortedInput> members) {
    return members.stream().allMatch(SortedInput::listsAllRows);
  }

  private void mergeOverwrites(List<SortedInput> members) {
    members.forEach(
        member -> overwrite = OverwriteOptions.mergeOverwrites(overwrite, member.overwrite()));
  }

  private void addRuns(SortedInput input) {
    shuffle.addRuns(input.runs());
    hasReceivedContent |= !input.isBlank();
    membersCountBlankRows &= input.countsBlankRows();
    brokersByWriteId.putAll(input.brokersByWriteId());
    fileNames.addAll(input.fileNames());
    authorizations.addAll(input.authorizations());
  }

  private static List<FileDigest> listFiles(List<SortedInput> inputs) {
    return inputs.stream().flatMap(input -> input.files().stream()).toList();
  }

  /** An operation that throws leaves the load unusable, so a partial input can never commit. */
  private void beginOperation() {
    if (!isUsable) {
      throw new SqlException(SqlState.IN_FAILED_SQL_TRANSACTION, "the load has failed or ended");
    }
    isUsable = false;
  }

  @Override
  public void close() {
    coordinator.uploaders.remove(job.getWriteId());
    uploader.close();
    job.close();
  }
}
