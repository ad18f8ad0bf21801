package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.formats.CodeSelection;
import dev.skipline.formats.ColumnLimit;
import dev.skipline.formats.ColumnSource;
import dev.skipline.formats.DecodeFindings;
import dev.skipline.formats.InputSplit;
import dev.skipline.formats.PackedBits;
import dev.skipline.formats.ParquetSplit;
import dev.skipline.formats.RangedRows;
import dev.skipline.formats.RecordSplit;
import dev.skipline.formats.SplitBytes;
import dev.skipline.formats.VectorBuffer;
import dev.skipline.ingest.worker.WriteProtocol.DayRange;
import dev.skipline.ingest.worker.WriteProtocol.InputRows;
import dev.skipline.ingest.worker.WriteProtocol.RunSummary;
import dev.skipline.ingest.worker.WriteProtocol.SegmentRows;
import dev.skipline.ingest.worker.WriteProtocol.SortRequest;
import dev.skipline.ingest.worker.WriteProtocol.SortResult;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.KeyHash;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.segment.ReadPlan;
import dev.skipline.storage.segment.Segment;
import dev.skipline.worker.store.FileStore;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one SORT request: decodes a split and writes a sorted {@link Run} per projection. */
final class SplitSorter {
  /** The arrays of one column in flight, the sort, and a few retained key columns. */
  private static final int BYTES_PER_ROW = 160;

  /** An index's rows are read in random order, which is fast while a column fits the CPU cache. */
  private static final int INDEX_RANGE_ROW_COUNT = 1 << 18;

  private final NodeAddress address;
  private final WorkerSession session;
  private final FileStore store;
  private final RpcClient client;
  private final SortRequest request;
  private final TableSchema schema;

  private final ColumnPacker packer = new ColumnPacker();
  private final BitOutput output = new BitOutput();
  private final List<RunSummary> runs = new ArrayList<>();
  private final int maxRangeRowCount;
  private int nextRunIndex;
  private long rowCount;
  private DecodeFindings findings = DecodeFindings.NONE;

  SplitSorter(
      NodeAddress address,
      WorkerSession session,
      FileStore store,
      RpcClient client,
      SortRequest request) {
    this.client = client;
    this.address = address;
    this.session = session;
    this.store = store;
    this.request = request;
    schema = request.schema();
    maxRangeRowCount =
        request.projectionIds().stream().allMatch(id -> ProjectionLayout.of(schema, id).isIndex())
            ? INDEX_RANGE_ROW_COUNT
            : RangedRows.MAX_RANGE_ROW_COUNT;
  }

  static long estimateMemoryBytes(SortRequest request) {
    boolean hasRollup =
        request.projectionIds().stream()
            .anyMatch(id -> ProjectionLayout.of(request.schema(), id).rollup() != null);
    return estimateSourceBytes(request) + (hasRollup ? RollupAggregation.MEMORY_BYTES : 0);
  }

  private static long estimateSourceBytes(SortRequest request) {
    return switch (request.source()) {
      case InputRows rows -> rows.split().estimateMemoryBytes(BYTES_PER_ROW);
      case WriteProtocol.AggregatedRows _ -> RollupScan.MEMORY_BYTES;
      case WriteProtocol.QueryRows _ ->
          3 * QuerySource.MAX_BYTES + (long) QuerySource.MAX_ROW_COUNT * BYTES_PER_ROW;
      case SegmentRows rows ->
          3 * ColumnLimit.computeReservedBytes(rows.file().byteCount())
              + Math.min(rows.estimatedRowCount(), RangedRows.MAX_RANGE_ROW_COUNT) * BYTES_PER_ROW;
    };
  }

  SortResult sortSplit() throws IOException {
    switch (request.source()) {
      case InputRows rows ->
          sortInput(rows.split(), session.removeUploads(request.splitId(), rows.byteCount()));
      case WriteProtocol.AggregatedRows rows -> sortGroups(rows);
      case WriteProtocol.QueryRows rows ->
          QuerySource.pullRows(client, rows, session, this::sortNewRows);
      case SegmentRows rows -> {
        try (Segment segment = store.openSegment(rows.file().id())) {
          var _ =
              ReadPlan.readAllRows(
                  segment,
                  () -> {
                    sortRanges(
                        StoredSource.openRows(
                            segment,
                            rows,
                            selectsTimes(rows)
                                ? schema.getColumn(requireNonNull(schema.timeColumnId()))
                                : null,
                            findRequiredKey(rows)),
                        source -> sortSegment(rows, new CachingSource(source)));
                    return Empty.INSTANCE;
                  });
        }
      }
    }
    return new SortResult(rowCount, runs, findings, true);
  }

  /** Returns the key of the only target, if that omits the base rows in which it is NULL. */
  private @Nullable Column findRequiredKey(SegmentRows rows) {
    for (Projection projection : schema.projections()) {
      if (rows.projectionId() == Projection.BASE_ID
          && request.projectionIds().equals(List.of(projection.id()))
          && projection instanceof Projection.Index index
          && !index.storesAllRows()) {
        return schema.getColumn(index.keyColumnIds().getFirst());
      }
    }
    return null;
  }

  private static boolean selectsTimes(SegmentRows rows) {
    int day = rows.days().day();
    return Part.isStrayDay(day)
        || (rows.projectionId() == Projection.BASE_ID && day != Part.NO_DAY);
  }

  private void sortGroups(WriteProtocol.AggregatedRows rows) throws IOException {
    List<DayRange> days =
        List.of(
            rows.segments().stream().map(SegmentRows::days).reduce(DayRange::merge).orElseThrow());
    new RollupScan(
            rows,
            session,
            store,
            (projectionId, groups) -> {
              ProjectionLayout layout = ProjectionLayout.of(schema, projectionId);
              int day = days.getFirst().day();
              writeRun(layout, new BatchSource(day, layout.keys().size(), groups), days);
            })
        .writeRuns()
        .forEach(this::addError);
  }

  private void addError(int projectionId, WriteProtocol.RollupError error) {
    runs.add(new RunSummary(projectionId, 0, List.of(), List.of(), List.of(), error));
  }

  private void sortInput(InputSplit split, Map<Long, BlockChecksums> uploads) throws IOException {
    Path path = session.resolvePath("split", request.splitId());
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(path, StandardOpenOption.DELETE_ON_CLOSE)) {
      SplitBytes data =
          new UploadedSplit(
              channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena), uploads);
      switch (split) {
        case ParquetSplit parquet ->
            sortRanges(parquet.openRows(data, this::addFindings), this::sortNewRows);
        case RecordSplit records -> {
          RecordSource rows = new RecordSource(records, data, session::checkOpen);
          addFindings(rows.getFindings());
          sortNewRows(split.input().addPartitionColumns(rows));
        }
      }
    }
  }

  /** The load numbers stay NULL, since another connection's write may commit the rows. */
  private void sortNewRows(ColumnSource rows) {
    CachingSource source = new CachingSource(rows);
    VectorBuffer buffer = new VectorBuffer();
    for (Column column : schema.columns()) {
      if (column.rejectsNulls()) {
        schema.checkNotNull(column, rows.readColumn(column, buffer), rows.getRowCount());
      }
      if (column.fractionDigits() != null) {
        source.putColumn(column, roundTimes(column, column.fractionDigits(), source));
      }
    }
    sortTableRows(source);
  }

  private static Vector roundTimes(Column column, long digitCount, ColumnSource source) {
    var rounding =
        new Expression.Call(
            "round_timestamp",
            List.of(column.toReference(), new Expression.Constant(digitCount, DataType.INTEGER)),
            column.type());
    Vector times = source.copyColumn(column);
    return ExpressionEvaluator.evaluate(rounding, _ -> times, source.getRowCount());
  }

  /** The runs of a range that turns out too large stay unused until the session ends. */
  private void sortRanges(RangedRows rows, Consumer<ColumnSource> sorter) {
    rows.forEachRange(
        maxRangeRowCount,
        source -> {
          int runCount = runs.size();
          try {
            sorter.accept(source);
          } catch (ColumnLimit.ExceededException exceeded) {
            runs.subList(runCount, runs.size()).clear();
            throw exceeded;
          }
        });
  }

  private void addFindings(DecodeFindings added) {
    findings = findings.merge(added);
  }

  private void sortSegment(SegmentRows rows, CachingSource source) {
    ProjectionLayout layout = ProjectionLayout.of(schema, rows.projectionId());
    if (layout.rollup() == null) {
      sortTableRows(source);
    } else {
      source.putColumn(
          TimeSlots.COLUMN, TimeSlots.fillDay(rows.days().day(), source.getRowCount()));
      writeRun(layout, source, List.of(rows.days()));
    }
  }

  /** Writes the runs of rows whose columns are those of the table. */
  private void sortTableRows(CachingSource source) {
    int count = source.getRowCount();
    if (count == 0) {
      return;
    }

    Column timeColumn =
        schema.timeColumnId() == null ? null : schema.getColumn(schema.timeColumnId());
    LongVector times =
        timeColumn == null
            ? LongVector.of(new long[count])
            : (LongVector) source.copyColumn(timeColumn);
    int sourceDay = request.source() instanceof SegmentRows rows ? rows.days().day() : Part.NO_DAY;
    boolean isStored = request.source() instanceof SegmentRows;
    LongVector hours =
        timeColumn == null
                || Part.isStrayDay(sourceDay)
                || (isStored && !request.projectionIds().contains(Projection.BASE_ID))
            ? TimeSlots.fillDay(sourceDay, count)
            : TimeSlots.computeSlots(times, timeColumn.type());
    LongVector daySlots =
        isStored ? TimeSlots.fillDay(sourceDay, count) : TimeSlots.truncateToDays(hours);
    List<DayRange> days = findDayRanges(daySlots, times);
    // The base layout comes last, when the columns that the others need are already cached.
    for (int projectionId :
        request.projectionIds().stream().sorted(Comparator.reverseOrder()).toList()) {
      ProjectionLayout layout = ProjectionLayout.of(schema, projectionId);
      source.putColumn(TimeSlots.COLUMN, projectionId == Projection.BASE_ID ? hours : daySlots);
      if (layout.isIndex()) {
        source.putColumn(
            ProjectionLayout.HASH_COLUMN,
            KeyHash.hashRows(source.copyColumn(layout.keys().getFirst())));
      }
      try {
        if (layout.rollup() == null) {
          writeRun(layout, source, days);
        } else {
          session
              .getCancellation()
              .callBound(() -> {
                RollupAggregation.aggregateRows(
                    layout, schema, source, groups -> writeRun(layout, groups, days));
                return null;
              });
        }
      } catch (RollupAggregation.EvaluationException failure) {
        addError(projectionId, failure.getError());
      }
    }
    rowCount += count;
  }

  private static List<DayRange> findDayRanges(LongVector daySlots, LongVector times) {
    Map<Integer, long[]> boundsByDay = new HashMap<>();
    long[] slots = daySlots.values();
    long[] values = times.values();
    for (int row = 0; row < daySlots.size(); ) {
      long slot = slots[row];
      long[] bounds =
          boundsByDay.computeIfAbsent(
              TimeSlots.toDay(slot), _ -> new long[] {Long.MAX_VALUE, Long.MIN_VALUE, 0});
      long minTime = bounds[0];
      long maxTime = bounds[1];
      int firstRow = row;
      for (; row < daySlots.size() && slots[row] == slot; row++) {
        minTime = Math.min(minTime, values[row]);
        maxTime = Math.max(maxTime, values[row]);
      }
      bounds[0] = minTime;
      bounds[1] = maxTime;
      bounds[2] += row - firstRow;
    }
    RunSet.checkDayCount(boundsByDay.size());
    return boundsByDay.entrySet().stream()
        .map(day ->
            new DayRange(day.getKey(), day.getValue()[0], day.getValue()[1], day.getValue()[2]))
        .toList();
  }

  private void writeRun(ProjectionLayout layout, ColumnSource source, List<DayRange> days) {
    int[] order = layout.sortRunRows(source);
    CodeSelection selection = new CodeSelection(order);
    long runId = ((long) request.splitId() << Integer.SIZE) | nextRunIndex++;
    List<Column> columns = layout.listRunColumns();
    BlockChecksums checksums = new BlockChecksums();
    long[] columnOffsets = new long[columns.size()];
    RunFile runFile = session.acquireRunFile();
    try (FileChannel channel = runFile.openAtEnd()) {
      OutputStream file = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16);
      for (int index = 0; index < columnOffsets.length; index++) {
        session.checkOpen();
        output.clear();
        packer.packColumn(source, columns.get(index), selection, output);
        RunColumn.appendCheckpoints(output, order.length);
        int length = output.alignToByte();
        file.write(output.getBytes(), 0, length);
        columnOffsets[index] = checksums.getByteCount();
        checksums.appendBytes(ByteBuffer.wrap(output.getBytes(), 0, length));
      }
      file.write(new byte[PackedBits.PADDING_BYTES]);
      checksums.appendBytes(ByteBuffer.allocate(PackedBits.PADDING_BYTES));
      file.flush();
      CheckedRange data = checksums.openRange(session.finishRun(runFile, channel), 0);
      Run run = new Run(runId, layout, order.length, data, columnOffsets);
      session.addRun(runId, run);
      runs.add(
          new RunSummary(
              layout.id(),
              order.length,
              List.of(run.createLocation(request.writeId(), address)),
              days,
              run.takeSamples(),
              null));
    } catch (ColumnLimit.ExceededException exceeded) {
      session.abandonRun(runFile);
      throw exceeded;
    } catch (IOException failure) {
      throw SqlException.from(failure);
    }
    session.addDiskBytes(checksums.getByteCount());
  }
}
