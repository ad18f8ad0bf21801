package dev.skipline.ingest.coordinator;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.UniqueFile;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.formats.InputOptions;
import dev.skipline.formats.InputReport;
import dev.skipline.formats.InputSplitter;
import dev.skipline.ingest.worker.Shuffle;
import dev.skipline.ingest.worker.SplitUploader;
import dev.skipline.ingest.worker.ThreadPriority;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.ingest.worker.WriteProtocol;
import dev.skipline.ingest.worker.WriteProtocol.FileDigest;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.storage.part.Part;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One transaction of a load on its broker, which hashes and cuts the inputs while storage nodes
 * sort them. Each transaction is a catalog write with its own runs. At COMMIT, the streams of a
 * shard pass theirs to stream 0, and the shards to shard 0, which builds the parts and commits
 * them.
 */
final class DistributedLoad implements TableLoad {
  /** The buffers that an input keeps while it waits for its client. */
  private static final long IDLE_INPUT_BYTES = 2 << 20;

  /** Options that do not change which rows an input holds. */
  private static final Set<String> TRANSPORT_OPTIONS =
      Set.of("file_name", "deferred", "footer_length", "partition_path");

  private final LoadCoordinator coordinator;
  private final WriteJob job;
  private final @Nullable String requestedLoadId;
  private final List<String> replacedLoadIds;
  private final Shuffle shuffle;
  private final SplitUploader uploader;
  private final LoadInputs inputs = new LoadInputs();
  private final Map<Long, NodeAddress> brokersByWriteId = new HashMap<>();
  private LoadTopology topology = LoadTopology.SINGLE;

  /** Those of this transaction, and of the others whose runs it has received. */
  private final List<String> fileNames = new ArrayList<>();

  private @Nullable String uniqueIdPrefix;
  private long reportedRowCount;
  private boolean isUsable = true;

  DistributedLoad(
      LoadCoordinator coordinator,
      WriteJob job,
      @Nullable String requestedLoadId,
      List<String> replacedLoadIds) {
    this.coordinator = coordinator;
    this.job = job;
    this.requestedLoadId = requestedLoadId;
    this.replacedLoadIds = replacedLoadIds;
    shuffle = new Shuffle(job, job.getSchema());
    uploader = shuffle.openInput(coordinator.scratchDirectory);
    job.detectStalls();
    brokersByWriteId.put(job.getWriteId(), coordinator.address);
    coordinator.uploaders.put(job.getWriteId(), uploader);
    shuffle.setRunOwners((writeId, node) ->
        coordinator.relocateRuns(
            requireNonNull(brokersByWriteId.get(writeId)),
            new WriteProtocol.RelocateRequest(writeId, node)));
  }

  @Override
  public long appendInput(
      InputStream clientInput,
      List<Column> columns,
      Map<String, String> statementOptions,
      QueryContext context) {
    beginOperation();
    uploadInput(clientInput, columns, statementOptions, context);
    long rowCount = Math.max(0, shuffle.getRowCount() - reportedRowCount);
    reportedRowCount += rowCount;
    isUsable = true;
    return rowCount;
  }

  private void uploadInput(
      InputStream clientInput,
      List<Column> columns,
      Map<String, String> statementOptions,
      QueryContext context) {
    job.checkWritable();
    Map<String, String> options = new HashMap<>(statementOptions);
    setTopology(LoadTopology.removeOptions(options));
    boolean isUnique = InputOptions.removeBoolean(options, "unique_file");
    uniqueIdPrefix = options.remove("unique_id_prefix");
    if (uniqueIdPrefix != null
        && (!isUnique || !inputs.getDigests().isEmpty() || topology.estimateStreamCount() > 1)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the COPY option UNIQUE_ID_PREFIX needs UNIQUE_FILE and a load of one input");
    }
    InputOptions inputOptions = InputOptions.parse(options);
    if (options.containsKey("file_name")) {
      fileNames.add(inputOptions.fileName());
    }
    InputReport report = new InputReport(inputOptions.fileName());
    Map<String, String> contentOptions = new TreeMap<>(options);
    contentOptions.keySet().removeAll(TRANSPORT_OPTIONS);
    PermittedInput input = new PermittedInput(clientInput, coordinator.inputPermits, context);
    DigestingStream content =
        new DigestingStream(
            input, contentOptions + " " + columns.stream().map(Column::id).toList());
    try (MemoryReservation buffers = new MemoryReservation(context.getMemory())) {
      buffers.setBytes(IDLE_INPUT_BYTES);
      ThreadPriority.runAtLowPriority(
          "load-input",
          () -> {
            try {
              InputSplitter.splitInput(
                  content,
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
              inputs.addInput(content, inputOptions.fileName(), report, isUnique);
            } catch (IOException failure) {
              throw SqlException.from(failure);
            }
          });
    } finally {
      input.releasePermit();
    }
    if (!inputOptions.isDeferred()) {
      shuffle.awaitSorts(context);
      inputs.finishReports(context);
    }
  }

  private void setTopology(LoadTopology statementTopology) {
    String problem = null;
    if (!inputs.getDigests().isEmpty() && !statementTopology.equals(topology)) {
      problem =
          "the COPY statements of a transaction must have the same SHARD, STREAM, STREAM_GROUP and LOCAL_SORT options";
    } else if (statementTopology.estimateStreamCount() > 1 && requestedLoadId == null) {
      problem = "the COPY options SHARD and STREAM need skipline.load_id";
    } else if (statementTopology.shard().count() > 1
        && replacedLoadIds.stream().anyMatch(id -> id.equals(requestedLoadId))) {
      // An unchanged shard would take itself for a retry and never join the others.
      problem = "a load with several shards needs another ID than the load that it replaces";
    }
    if (problem != null) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, problem);
    }
    topology = statementTopology;
  }

  @Override
  public long commit(QueryContext context) {
    beginOperation();
    shuffle.awaitSorts(context);
    inputs.finishReports(context);
    String loadId = requestedLoadId != null ? requestedLoadId : UUID.randomUUID().toString();
    LoadTopology.Position shard = topology.shard();
    LoadTopology.Position stream = topology.stream();
    LoadExchange exchange =
        new LoadExchange(
            coordinator.catalog,
            coordinator.client,
            job.listRelays(),
            job.getSchema(),
            loadId,
            replacedLoadIds,
            shard);
    if (stream.count() == 1) {
      return commitShard(
          exchange,
          DigestingStream.combineDigests(inputs.getDigests()),
          inputs.getUniqueFiles(),
          context);
    }
    List<WriteProtocol.SortedInput> streams =
        requireNonNull(
            exchange.gatherInputs(
                shard + topology.streamGroup(),
                stream,
                describeInput(stream, inputs.getDigests(), inputs.getUniqueFiles()),
                _ -> false,
                context));
    String shardDigest = DigestingStream.combineDigests(listDigests(streams));
    if (stream.index() > 0) {
      return exchange.awaitCommit(streams.getFirst().writeId(), shardDigest, context);
    }
    streams.forEach(this::addRuns);
    return commitShard(exchange, shardDigest, listUniqueFiles(streams), context);
  }

  private long commitShard(
      LoadExchange exchange,
      String shardDigest,
      List<FileDigest> uniqueFiles,
      QueryContext context) {
    LoadRecord original = exchange.findCommittedLoad(exchange.readState(), shardDigest);
    if (original != null) {
      return original.loadVersion();
    }
    LoadInputs.checkDistinct(uniqueFiles);
    String digest = shardDigest;
    LoadTopology.Position shard = topology.shard();
    if (shard.count() > 1) {
      List<WriteProtocol.SortedInput> shards =
          exchange.gatherInputs(
              "",
              shard,
              describeInput(shard, List.of(shardDigest), uniqueFiles),
              state -> exchange.findCommittedLoad(state, shardDigest) != null,
              context);
      if (shards == null) {
        // An earlier attempt of this shard has committed meanwhile.
        return commitShard(exchange, shardDigest, uniqueFiles, context);
      }
      if (shard.index() > 0) {
        return exchange.awaitCommit(shards.getFirst().writeId(), shardDigest, context);
      }
      LoadInputs.checkDistinct(listUniqueFiles(shards));
      shards.forEach(this::addRuns);
      digest = String.join(LoadExchange.DIGEST_SEPARATOR, listDigests(shards));
    }
    UniqueFile uniqueFile =
        uniqueIdPrefix == null || uniqueFiles.isEmpty()
            ? null
            : new UniqueFile(uniqueIdPrefix, uniqueFiles.getFirst().digest());
    Commit.NewLoad load =
        new Commit.NewLoad(
            exchange.loadId(), digest, job.getSchema().lastColumnId(), uniqueFile, null);
    if (uniqueFile != null) {
      // The commit checks this too, but only after the parts are built.
      uniqueFile.checkNotLoaded(load, exchange.readState().getLoads(job.getSchema().id()));
    }
    List<Part> parts = shuffle.buildParts((_, _) -> List.of(job.getWriteId()), true, context);
    new LoadIsolator(coordinator.catalog, coordinator.client, job)
        .isolateLoads(replacedLoadIds, context);
    return new LoadCommitter(coordinator.catalog, job, context)
        .commitLoad(load.withOrigin(describeOrigin(parts, context)), parts, replacedLoadIds);
  }

  private LoadOrigin describeOrigin(List<Part> parts, QueryContext context) {
    List<Part> timedParts =
        parts.stream()
            .filter(part -> part.projectionId() == Projection.BASE_ID && part.day() != Part.NO_DAY)
            .toList();
    if (timedParts.isEmpty()) {
      return LoadOrigin.of(context.getUserName(), null, null, fileNames);
    }
    TableSchema schema = job.getSchema();
    long unitMicros =
        schema.getColumn(requireNonNull(schema.timeColumnId())).type().kind() == TypeKind.DATE
            ? Timestamps.MICROS_PER_DAY
            : 1;
    return LoadOrigin.of(
        context.getUserName(),
        unitMicros * timedParts.stream().mapToLong(Part::minTime).min().orElseThrow(),
        unitMicros * timedParts.stream().mapToLong(Part::maxTime).max().orElseThrow(),
        fileNames);
  }

  private WriteProtocol.SortedInput describeInput(
      LoadTopology.Position position, List<String> digests, List<FileDigest> uniqueFiles) {
    TableSchema schema = job.getSchema();
    return new WriteProtocol.SortedInput(
        job.getWriteId(),
        List.of(
            schema.columns().stream().map(Column::id).toList(),
            schema.projections().stream().map(Projection::id).toList()),
        digests,
        uniqueFiles,
        position.index() == 0 ? List.of() : shuffle.listRuns(),
        Map.copyOf(brokersByWriteId),
        position.index() == 0 ? List.of() : List.copyOf(fileNames));
  }

  private void addRuns(WriteProtocol.SortedInput input) {
    shuffle.addRuns(input.runs());
    brokersByWriteId.putAll(input.brokersByWriteId());
    fileNames.addAll(input.fileNames());
  }

  private static List<String> listDigests(List<WriteProtocol.SortedInput> inputs) {
    return inputs.stream().flatMap(input -> input.digests().stream()).toList();
  }

  private static List<FileDigest> listUniqueFiles(List<WriteProtocol.SortedInput> inputs) {
    return inputs.stream().flatMap(input -> input.uniqueFiles().stream()).toList();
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
