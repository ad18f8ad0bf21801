package dev.skipline.cluster.load;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.cluster.catalog.state.Commit;
import dev.skipline.cluster.catalog.state.LoadRecord;
import dev.skipline.cluster.input.InputOptions;
import dev.skipline.cluster.input.InputSplitter;
import dev.skipline.cluster.write.PieceUploader;
import dev.skipline.cluster.write.Shuffle;
import dev.skipline.cluster.write.ThreadPriority;
import dev.skipline.cluster.write.WriteJob;
import dev.skipline.cluster.write.WriteProtocol;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.storage.part.Part;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(60);

  /** Options that do not change which rows an input holds. */
  private static final Set<String> TRANSPORT_OPTIONS =
      Set.of("file_name", "deferred", "footer_length");

  private final LoadCoordinator coordinator;
  private final WriteJob job;
  private final @Nullable String requestedLoadId;
  private final @Nullable String replacedLoadId;
  private final Shuffle shuffle;
  private final PieceUploader uploader;
  private final List<String> inputDigests = new ArrayList<>();
  private LoadTopology topology = LoadTopology.SINGLE;
  private long reportedRowCount;
  private boolean isUsable = true;

  DistributedLoad(
      LoadCoordinator coordinator,
      WriteJob job,
      @Nullable String requestedLoadId,
      @Nullable String replacedLoadId) {
    this.coordinator = coordinator;
    this.job = job;
    this.requestedLoadId = requestedLoadId;
    this.replacedLoadId = replacedLoadId;
    shuffle = new Shuffle(job, job.getSchema());
    uploader = shuffle.openInput();
  }

  @Override
  public long appendInput(
      InputStream input,
      List<Column> columns,
      Map<String, String> statementOptions,
      QueryContext context) {
    beginOperation();
    job.checkWritable();
    Map<String, String> options = new HashMap<>(statementOptions);
    setTopology(LoadTopology.removeOptions(options));
    InputOptions inputOptions = InputOptions.parse(options);
    Map<String, String> contentOptions = new TreeMap<>(options);
    contentOptions.keySet().removeAll(TRANSPORT_OPTIONS);
    DigestingStream content =
        new DigestingStream(
            input, contentOptions + " " + columns.stream().map(Column::id).toList());
    acquirePermit(context);
    try {
      ThreadPriority.runAtLowPriority(
          "load-input",
          () -> {
            try {
              InputSplitter.splitInput(
                  content,
                  InputSplitter.readFooter(input, inputOptions),
                  columns.isEmpty() ? job.getSchema().columns() : columns,
                  inputOptions,
                  coordinator.scratchDirectory,
                  uploader.openSink(
                      topology.estimateStreamCount(),
                      topology.sortsLocally() ? coordinator.host : null,
                      context));
              inputDigests.add(content.finishDigest());
            } catch (IOException failure) {
              throw SqlException.from(failure);
            }
          });
    } finally {
      coordinator.inputPermits.release();
    }
    if (!inputOptions.isDeferred()) {
      shuffle.awaitSorts(context);
    }
    long rowCount = shuffle.getRowCount() - reportedRowCount;
    reportedRowCount += rowCount;
    isUsable = true;
    return rowCount;
  }

  private void setTopology(LoadTopology statementTopology) {
    String problem = null;
    if (!inputDigests.isEmpty() && !statementTopology.equals(topology)) {
      problem =
          "the COPY statements of a transaction must have the same SHARD, STREAM, STREAM_GROUP and LOCAL_SORT options";
    } else if (statementTopology.estimateStreamCount() > 1 && requestedLoadId == null) {
      problem = "the COPY options SHARD and STREAM need skipline.load_id";
    } else if (statementTopology.shard().count() > 1
        && Objects.equals(requestedLoadId, replacedLoadId)) {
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
    String loadId = requestedLoadId != null ? requestedLoadId : UUID.randomUUID().toString();
    LoadTopology.Position shard = topology.shard();
    LoadTopology.Position stream = topology.stream();
    LoadExchange exchange =
        new LoadExchange(
            coordinator.catalog,
            coordinator.client,
            job.listRelays(),
            job.getSchema().id(),
            loadId,
            replacedLoadId,
            shard);
    if (stream.count() == 1) {
      return commitShard(exchange, DigestingStream.combineDigests(inputDigests), context);
    }
    List<WriteProtocol.SortedInput> streams =
        requireNonNull(
            exchange.gatherInputs(
                shard + topology.streamGroup(),
                stream,
                describeInput(stream, inputDigests),
                _ -> false,
                context));
    String shardDigest = DigestingStream.combineDigests(listDigests(streams));
    if (stream.index() > 0) {
      return exchange.awaitCommit(streams.getFirst().writeId(), shardDigest, context);
    }
    streams.forEach(input -> shuffle.addRuns(input.runs()));
    return commitShard(exchange, shardDigest, context);
  }

  private long commitShard(LoadExchange exchange, String shardDigest, QueryContext context) {
    LoadRecord original = exchange.findCommittedLoad(exchange.readState(), shardDigest);
    if (original != null) {
      return original.loadVersion();
    }
    String digest = shardDigest;
    LoadTopology.Position shard = topology.shard();
    if (shard.count() > 1) {
      List<WriteProtocol.SortedInput> shards =
          exchange.gatherInputs(
              "",
              shard,
              describeInput(shard, List.of(shardDigest)),
              state -> exchange.findCommittedLoad(state, shardDigest) != null,
              context);
      if (shards == null) {
        // An earlier attempt of this shard has committed meanwhile.
        return commitShard(exchange, shardDigest, context);
      }
      if (shard.index() > 0) {
        return exchange.awaitCommit(shards.getFirst().writeId(), shardDigest, context);
      }
      shards.forEach(input -> shuffle.addRuns(input.runs()));
      digest = String.join(LoadExchange.DIGEST_SEPARATOR, listDigests(shards));
    }
    List<Part> parts = shuffle.buildParts((_, _) -> List.of(job.getWriteId()), true, context);
    return new LoadCommitter(
            coordinator.catalog,
            job,
            new Commit.NewLoad(exchange.loadId(), digest),
            parts,
            replacedLoadId)
        .commit(context);
  }

  private WriteProtocol.SortedInput describeInput(
      LoadTopology.Position position, List<String> digests) {
    TableSchema schema = job.getSchema();
    return new WriteProtocol.SortedInput(
        job.getWriteId(),
        List.of(
            schema.columns().stream().map(Column::id).toList(),
            schema.projections().stream().map(Projection::id).toList()),
        digests,
        position.index() == 0 ? List.of() : shuffle.listRuns());
  }

  private static List<String> listDigests(List<WriteProtocol.SortedInput> inputs) {
    return inputs.stream().flatMap(input -> input.digests().stream()).toList();
  }

  /** An operation that throws leaves the load unusable, so a partial input can never commit. */
  private void beginOperation() {
    if (!isUsable) {
      throw new SqlException(SqlState.IN_FAILED_SQL_TRANSACTION, "the load has failed or ended");
    }
    isUsable = false;
  }

  private void acquirePermit(QueryContext context) {
    for (int seconds = 0; seconds < PERMIT_TIMEOUT.toSeconds(); seconds++) {
      if (Uninterruptibles.tryAcquireUninterruptibly(
          coordinator.inputPermits, Duration.ofSeconds(1))) {
        return;
      }
      context.checkCancellation();
    }
    throw new SqlException(
        SqlState.INSUFFICIENT_RESOURCES, "too many COPY statements are running on this broker");
  }

  @Override
  public void close() {
    job.close();
  }
}
