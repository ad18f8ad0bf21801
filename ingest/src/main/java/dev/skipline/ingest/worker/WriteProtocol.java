package dev.skipline.ingest.worker;

import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.catalog.state.RangeOverwrite;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.codec.Tag;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Authorization;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.formats.DecodeFindings;
import dev.skipline.formats.InputSplit;
import dev.skipline.formats.RowExtent;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RelayRouter;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.segment.SegmentSummary;
import dev.skipline.worker.read.ExchangeProtocol;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The messages with which a coordinator has storage nodes build segments.
 *
 * <pre>
 * coordinator -> node  RENEW   opens the write's session on the node, or keeps it open
 * coordinator -> node  UPLOAD  stores the bytes of an input split
 * coordinator -> node  SORT    decodes a split into a sorted run per projection; returns key samples
 * coordinator -> node  GATHER  passes the runs of a load's other connections to its first
 * coordinator -> node  BUILD   merges one key range of all runs into segments, and replicates them
 * node        -> node  FETCH   returns that key range of the callee's runs
 * coordinator -> node  CHECKSUM  sums the checksums of what FETCH would return
 * coordinator -> coordinator  RELOCATE  sorts the splits of a lost node again on others
 * coordinator -> node  CLOSE   deletes the session's temporary files
 * </pre>
 */
public final class WriteProtocol {
  static final RpcMethod<Session, Capacity> RENEW =
      new RpcMethod<>("write.renew", Session.class, Capacity.class).asBulk();
  static final RpcMethod<Upload, Empty> UPLOAD =
      new RpcMethod<>("write.upload", Upload.class, Empty.class).asTransfer();
  static final RpcMethod<SortRequest, SortResult> SORT =
      new RpcMethod<>("write.sort", SortRequest.class, SortResult.class).asBulk();
  public static final RpcMethod<GatherRequest, GatherResult> GATHER =
      new RpcMethod<>("write.gather", GatherRequest.class, GatherResult.class).asBulk();
  static final RpcMethod<BuildRequest, BuildResult> BUILD =
      new RpcMethod<>("write.build", BuildRequest.class, BuildResult.class).asBulk();
  public static final RpcMethod<FetchRequest, FetchResult> FETCH =
      new RpcMethod<>("write.fetch", FetchRequest.class, FetchResult.class).asTransfer();
  public static final RpcMethod<FetchRequest, SliceChecksum> CHECKSUM =
      new RpcMethod<>("write.checksum", FetchRequest.class, SliceChecksum.class).asBulk();
  public static final RpcMethod<RelocateRequest, Relocation> RELOCATE =
      new RpcMethod<>("write.relocate", RelocateRequest.class, Relocation.class).asBulk();
  static final RpcMethod<Session, Empty> CLOSE =
      new RpcMethod<>("write.close", Session.class, Empty.class).asBulk();

  /** Work may wait in a queue. The RPC layer detects a paused or dead peer much sooner. */
  static final Duration WORK_TIMEOUT = Duration.ofMinutes(30);

  private static final int READ_ROUTE_SEARCH_COUNT = 2;

  private WriteProtocol() {}

  /**
   * Calls a method that only reads runs. They have no other copy, so a failed call is repeated,
   * through one of {@code relays} if necessary.
   */
  static <Q, R> R readRuns(
      RpcClient client,
      NodeAddress node,
      Collection<NodeAddress> relays,
      RpcMethod<Q, R> method,
      Q request) {
    RelayRouter router = client.getRelayRouter();
    return router.retryOnRoutes(
        node,
        relays,
        READ_ROUTE_SEARCH_COUNT,
        () -> router.callBlocking(node, method, request, WORK_TIMEOUT));
  }

  /**
   * Names a write's state on a node.
   *
   * @param maxCpuNanos the CPU time on one node after which its tasks fail with {@code
   *     CONFIGURATION_LIMIT_EXCEEDED}; 0 for no limit
   * @param leavesLoadReserve whether its tasks fail with {@code DISK_FULL} rather than use the disk
   *     space that is reserved for loads
   * @param isDeferrable whether even a small write leaves that space
   */
  public record Session(
      long writeId,
      long maxCpuNanos,
      @Tag(Tag.FIRST_HINT) boolean leavesLoadReserve,
      boolean isDeferrable) {}

  /** What a node devotes to all writes together. */
  public record Capacity(int threadCount, long memoryBytes, long usableDiskBytes) {}

  /** Bytes of a split. */
  public record Upload(long writeId, int splitId, long offset, ByteBuffer bytes) {}

  /** The rows of a split. */
  public sealed interface RowSource {}

  /** Uploaded input. */
  @Tag(1)
  public record InputRows(InputSplit split, long byteCount) implements RowSource {}

  /**
   * Rows of a query, with the types of {@code columns}, which the node pulls from {@code source}.
   */
  @Tag(100)
  public record QueryRows(List<Column> columns, ExchangeProtocol.Source source)
      implements RowSource {}

  /**
   * A segment on the node.
   *
   * @param days the day and times of the segment's part; of a base or stray part, only the rows
   *     within these times are kept
   * @param loadNumbers the loads whose rows to keep; null for all
   * @param deletedRows the rows to omit, if any
   * @param selectedRows the only rows to keep; null for all
   */
  @Tag(2)
  public record SegmentRows(
      int projectionId,
      StoredFile file,
      long estimatedRowCount,
      DayRange days,
      @Nullable List<Long> loadNumbers,
      @Nullable DeletedRows deletedRows,
      @Nullable DeletedRows selectedRows)
      implements RowSource {}

  /** The groups of some rollups over segments on the node, which have one projection and day. */
  @Tag(3)
  public record AggregatedRows(List<SegmentRows> segments, List<Derivation> derivations)
      implements RowSource {}

  /**
   * How the groups of a rollup follow from the rows of a source.
   *
   * @param coarser always empty; protocol 4 requires it
   */
  public record Derivation(int projectionId, ScanOutput output, List<Derivation> coarser) {}

  /**
   * The least and greatest event time among the rows of one day.
   *
   * @param rowCount the table's rows of that day, in the summary of a run; otherwise 0
   */
  public record DayRange(int day, long minTime, long maxTime, long rowCount) {
    DayRange(int day, long minTime, long maxTime) {
      this(day, minTime, maxTime, 0);
    }

    DayRange merge(DayRange other) {
      return new DayRange(
          day,
          Math.min(minTime, other.minTime),
          Math.max(maxTime, other.maxTime),
          rowCount + other.rowCount);
    }
  }

  /** Asks for a sorted run of {@code source} for each of {@code projectionIds}. */
  public record SortRequest(
      long writeId,
      int splitId,
      TableSchema schema,
      List<Integer> projectionIds,
      RowSource source) {}

  /**
   * The runs made of {@code rowCount} source rows.
   *
   * @param countsBlankRows whether {@code findings} has their count; a node below protocol version
   *     6 sends false
   */
  public record SortResult(
      long rowCount,
      List<RunSummary> runs,
      DecodeFindings findings,
      @Tag(Tag.FIRST_HINT) boolean countsBlankRows) {
    /** Returns the IDs and row counts of the runs, which sorting the split again must reproduce. */
    List<Object> describeRuns() {
      List<Object> shape = new ArrayList<>();
      for (RunSummary summary : runs) {
        shape.add(List.of(summary.projectionId(), summary.rowCount()));
        summary.locations().forEach(location -> shape.add(location.id()));
      }
      return shape;
    }

    RowExtent computeExtent() {
      return runs.stream()
          .filter(run -> run.projectionId() == Projection.BASE_ID)
          .flatMap(run -> run.days().stream())
          .map(day ->
              day.day() == Part.NO_DAY
                  ? new RowExtent(0, Long.MAX_VALUE, Long.MIN_VALUE, day.day(), day.rowCount())
                  : new RowExtent(0, day.minTime(), day.maxTime(), day.day(), day.rowCount()))
          .reduce(RowExtent.ofRowCount(rowCount), RowExtent::merge);
    }
  }

  /** Names a run. Within a write, {@code index} follows the order of the input. */
  public record RunId(long writeId, long index) implements Comparable<RunId> {
    @Override
    public int compareTo(RunId other) {
      return writeId != other.writeId
          ? Long.compare(writeId, other.writeId)
          : Long.compare(index, other.index);
    }
  }

  /** Where a run is, and inclusive bounds of its days and keys. */
  public record RunLocation(
      RunId id, NodeAddress node, int firstDay, int lastDay, byte[] minKey, byte[] maxKey) {}

  /** What a rollup's expression raised for a row. */
  public record RollupError(SqlState state, String message) {}

  /**
   * Some runs of one projection.
   *
   * @param error if set, the runs lack rows, and the write must not cover its loads with them
   */
  public record RunSummary(
      int projectionId,
      long rowCount,
      List<RunLocation> locations,
      List<DayRange> days,
      List<Sample> samples,
      @Nullable RollupError error) {}

  /**
   * What one stream or shard of a load has uploaded.
   *
   * @param writeId the write that stays open until the load has committed or failed
   * @param schemaIds the column IDs and the projection IDs with which the runs were written
   * @param digests of each input of a stream, or of a whole shard
   * @param inputDigests of each input of a shard; empty for a stream
   * @param files inputs that have rows; see {@link #listsAllRows}
   * @param brokersByWriteId the brokers that keep the input of the runs
   * @param needsConfirmation whether its client has yet to send COMMIT
   * @param overwrite the range that the load overwrites
   * @param isBlank whether it has no row with content; a broker of protocol version 4 sends false
   * @param hasAllFiles whether every row is from one of {@code files}; a broker below protocol
   *     version 6 sends false
   * @param countsBlankRows whether every node that read its rows has reported the blank ones;
   *     likewise
   */
  public record SortedInput(
      long writeId,
      List<List<Integer>> schemaIds,
      List<ContentDigest> digests,
      List<ContentDigest> inputDigests,
      List<FileDigest> files,
      List<RunSummary> runs,
      Map<Long, NodeAddress> brokersByWriteId,
      List<String> fileNames,
      List<Authorization> authorizations,
      boolean needsConfirmation,
      @Nullable RangeOverwrite overwrite,
      @Tag(Tag.FIRST_HINT) boolean isBlank,
      boolean hasAllFiles,
      boolean countsBlankRows) {
    /** Returns whether every row is known to be from one of {@code files}. */
    public boolean listsAllRows() {
      return hasAllFiles || files.size() == Math.max(digests.size(), inputDigests.size());
    }

    public SortedInput withoutRuns() {
      return new SortedInput(
          writeId,
          schemaIds,
          digests,
          List.of(),
          List.of(),
          List.of(),
          Map.of(),
          List.of(),
          List.of(),
          needsConfirmation,
          overwrite,
          isBlank,
          false,
          countsBlankRows);
    }
  }

  /**
   * Identifies inputs and the options with which they are read.
   *
   * @param variants this release's digest, then those that earlier releases may have stored
   */
  public record ContentDigest(List<String> variants) {}

  /**
   * Identifies an input.
   *
   * @param digest covers its bytes and its partition, whatever the options of its load
   * @param isRepeatable whether another input of the load may equal it
   * @param interpretedDigest covers its options too; null if a node of an earlier release sent it
   * @param entry its entry in {@link LoadedFiles}; null likewise
   * @param columnIdsByEarlierKey for each column that its path fills, the key that it would have
   *     had before the table gained that column
   * @param extent null until its rows are decoded, or if a node of an earlier release sent it
   * @param pathEntry a second entry, which covers its partition directories as they are written, so
   *     that no change of columns affects it; null if it has none. That of inserted rows covers the
   *     positions of their values instead of the columns.
   * @param valueEntry a third entry, which covers its partition values in the output format of
   *     their types; null if the directories have that format
   * @param mappingDigest covers the column that each field went to; null for inserted rows, whose
   *     entry covers that, and from a broker below protocol version 6
   * @param paddedEntries the entries that it would have had with leading zeros in the numbers of
   *     its path. They are compared with loads that lack a {@code valueEntry}, and never stored.
   */
  public record FileDigest(
      String name,
      String digest,
      boolean isRepeatable,
      @Tag(Tag.FIRST_HINT) @Nullable String interpretedDigest,
      @Nullable String entry,
      Map<String, Integer> columnIdsByEarlierKey,
      @Nullable RowExtent extent,
      @Nullable String pathEntry,
      @Nullable String valueEntry,
      @Nullable String mappingDigest,
      List<String> paddedEntries) {
    public FileDigest {
      paddedEntries = Objects.requireNonNullElse(paddedEntries, List.of());
      columnIdsByEarlierKey = Objects.requireNonNullElse(columnIdsByEarlierKey, Map.of());
    }

    public FileDigest withExtent(RowExtent newExtent) {
      return new FileDigest(
          name,
          digest,
          isRepeatable,
          interpretedDigest,
          entry,
          columnIdsByEarlierKey,
          newExtent,
          pathEntry,
          valueEntry,
          mappingDigest,
          paddedEntries);
    }

    /** Returns the entry that is the same for every spelling of its partition values. */
    public @Nullable String getNormalizedEntry() {
      return valueEntry != null ? valueEntry : entry;
    }

    /**
     * Returns whether a load with {@code storedEntry} has read this input with the same options.
     */
    public boolean hasEntry(String storedEntry) {
      return storedEntry.equals(entry)
          || storedEntry.equals(valueEntry)
          || paddedEntries.contains(storedEntry);
    }

    /** Returns the keys of its bytes as they were sent, and of its entries but the second. */
    public List<String> listKeys() {
      return Stream.concat(Stream.of(digest, entry, valueEntry), paddedEntries.stream())
          .filter(Objects::nonNull)
          .map(LoadedFiles::getKey)
          .distinct()
          .toList();
    }
  }

  /**
   * Waits until {@code count} requests with the same {@code key} and distinct indexes are pending.
   *
   * @param shardAgeMillis set only by a shard on a broker of protocol version 4
   * @param waitMillis unused; only those brokers send it
   */
  public record GatherRequest(
      List<String> key,
      int index,
      int count,
      SortedInput input,
      List<String> replacedLoadIds,
      @Nullable Long shardAgeMillis,
      long waitMillis) {}

  /** Returns the error of a shard whose client sent COMMIT before all shards had arrived. */
  public static SqlException createUnconfirmedShardError() {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "a transaction with the COPY option SHARD must run COPY table FROM STDIN (AWAIT_SHARDS),"
            + " without data, before COMMIT; with STREAM, only stream 0 does");
  }

  /** The inputs by index. They have runs only in the response to index 0. */
  public record GatherResult(List<SortedInput> inputs) {}

  /** A row that stands for {@code weight} bytes of its run; see {@link Run#readKey}. */
  public record Sample(long slot, byte[] key, long weight) {}

  /**
   * Rows in any of some {@linkplain TimeSlots slots} whose key is in {@code [lowKey, highKey)}.
   *
   * @param slotBounds ascending pairs of an inclusive and an exclusive bound
   */
  public record Selection(long[] slotBounds, byte @Nullable [] lowKey, byte @Nullable [] highKey) {}

  /**
   * Asks for one segment per day of the selected rows.
   *
   * @param isNewLoad whether the rows get {@code writeId} as their load number
   * @param strayDay if not null, all selected rows form one segment of this day, or none of a
   *     rollup
   * @param firstFileIndex the file index of the first day's segment; the others follow
   */
  public record BuildRequest(
      long writeId,
      TableSchema schema,
      int projectionId,
      Selection selection,
      long weight,
      int partSegmentCount,
      boolean isNewLoad,
      @Nullable Integer strayDay,
      Map<NodeAddress, List<RunId>> runIdsByNode,
      int firstFileIndex,
      List<StorageNodeInfo> replicas,
      List<NodeAddress> brokerRelays) {}

  /**
   * The segments, which are durable on every replica if {@code failures} is empty.
   *
   * @param fetchedRowCount the rows taken from runs, before a rollup's groups were merged
   * @param checksumsByNode the {@link SliceChecksum} of what each node has sent
   * @param lostSource if set, nothing was built
   */
  public record BuildResult(
      long fetchedRowCount,
      List<BuiltSegment> segments,
      List<NodeFailure> failures,
      Map<NodeAddress, Long> checksumsByNode,
      @Nullable LostSource lostSource) {}

  /** A node whose runs a builder cannot fetch. */
  public record LostSource(NodeAddress node, String reason) {}

  /** The sum of the CRC32C values of slices. */
  public record SliceChecksum(long sum) {}

  /** Asks the broker of an open write to replace its runs on {@code lostNode}. */
  public record RelocateRequest(long writeId, NodeAddress lostNode) {}

  public record Relocation(List<RunLocation> runs) {}

  /** A segment; {@code days} has no times for a rollup. */
  public record BuiltSegment(StoredFile file, DayRange days, SegmentSummary summary) {}

  /** Why a node did not store a file. */
  public record NodeFailure(int nodeId, SqlState state, String message) {}

  /**
   * Asks for the selected rows of the runs, except the first {@code skippedRowCount} of the first.
   */
  public record FetchRequest(List<RunId> runIds, Selection selection, int skippedRowCount) {}

  /**
   * The rows of as many leading runs of the request as fit one message, and at least one.
   *
   * @param isLastRunFinished false if the last slice's run has further selected rows
   */
  public record FetchResult(List<ShuffledRows> slices, boolean isLastRunFinished) {}
}
