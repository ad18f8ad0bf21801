package dev.skipline.cluster.write;

import dev.skipline.cluster.input.CodeSelection;
import dev.skipline.cluster.input.ColumnSource;
import dev.skipline.cluster.input.PackedBits;
import dev.skipline.cluster.input.ParquetPiece;
import dev.skipline.cluster.input.Piece;
import dev.skipline.cluster.input.RecordPiece;
import dev.skipline.cluster.rpc.Empty;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.store.FileStore;
import dev.skipline.cluster.write.WriteProtocol.DayRange;
import dev.skipline.cluster.write.WriteProtocol.InputRows;
import dev.skipline.cluster.write.WriteProtocol.RunSummary;
import dev.skipline.cluster.write.WriteProtocol.SegmentRows;
import dev.skipline.cluster.write.WriteProtocol.SortRequest;
import dev.skipline.cluster.write.WriteProtocol.SortResult;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.vector.LongVector;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.segment.Segment;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs one SORT request: decodes a piece and writes a sorted {@link Run} per projection. */
final class PieceSorter {
  /** The arrays of one column in flight, the sort, and a few retained key columns. */
  private static final int BYTES_PER_ROW = 160;

  private final NodeAddress address;
  private final WorkerSession session;
  private final FileStore store;
  private final SortRequest request;
  private final TableSchema schema;

  private final ColumnPacker packer = new ColumnPacker();
  private final BitOutput output = new BitOutput();
  private final List<RunSummary> runs = new ArrayList<>();
  private long rowCount;

  PieceSorter(NodeAddress address, WorkerSession session, FileStore store, SortRequest request) {
    this.address = address;
    this.session = session;
    this.store = store;
    this.request = request;
    schema = request.schema();
  }

  static long estimateMemoryBytes(SortRequest request) {
    return switch (request.source()) {
      case InputRows rows -> rows.piece().estimateMemoryBytes(BYTES_PER_ROW);
      case SegmentRows rows -> rows.file().byteCount() + rows.estimatedRowCount() * BYTES_PER_ROW;
    };
  }

  SortResult sortPiece() throws IOException {
    switch (request.source()) {
      case InputRows rows ->
          sortInput(rows.piece(), session.removeUploads(request.pieceId(), rows.byteCount()));
      case SegmentRows rows -> {
        try (Segment segment = Segment.open(store.getPath(store.getFile(rows.file().id())))) {
          var _ =
              segment.readGuarded(() -> {
                sortSegment(rows, new CachingSource(new StoredSource(segment, rows.loadNumbers())));
                return Empty.INSTANCE;
              });
        }
      }
    }
    return new SortResult(rowCount, runs);
  }

  private void sortInput(Piece piece, Collection<CheckedRange> uploads) throws IOException {
    Path path = session.resolvePath("piece", request.pieceId());
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(path, StandardOpenOption.DELETE_ON_CLOSE)) {
      MemorySegment data = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      switch (piece) {
        case ParquetPiece parquet -> parquet.openSources(data).forEach(this::sortNewRows);
        case RecordPiece records ->
            sortNewRows(new RecordSource(records, data, session::checkOpen));
      }
      CheckedRange.verifyRanges(data, uploads);
    }
  }

  /** The load numbers stay NULL, since another connection's write may commit the rows. */
  private void sortNewRows(ColumnSource rows) {
    sortTableRows(new CachingSource(rows));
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
    rowCount += count;
    Column timeColumn =
        schema.timeColumnId() == null ? null : schema.getColumn(schema.timeColumnId());
    LongVector times =
        timeColumn == null
            ? LongVector.of(new long[count])
            : (LongVector) source.copyColumn(timeColumn);
    LongVector hours =
        timeColumn == null
            ? TimeSlots.fillDay(Part.NO_DAY, count)
            : TimeSlots.computeSlots(times, timeColumn.type());
    LongVector daySlots = TimeSlots.truncateToDays(hours);
    List<DayRange> days = findDayRanges(daySlots, times);
    // The base layout comes last, when the columns that the others need are already cached.
    for (int projectionId :
        request.projectionIds().stream().sorted(Comparator.reverseOrder()).toList()) {
      ProjectionLayout layout = ProjectionLayout.of(schema, projectionId);
      source.putColumn(TimeSlots.COLUMN, projectionId == Projection.BASE_ID ? hours : daySlots);
      writeRun(
          layout,
          layout.rollup() == null
              ? source
              : RollupAggregation.aggregateRows(layout, schema, source),
          days);
    }
  }

  private static List<DayRange> findDayRanges(LongVector daySlots, LongVector times) {
    Map<Integer, long[]> boundsByDay = new HashMap<>();
    long[] bounds = {};
    for (int row = 0; row < daySlots.size(); row++) {
      long slot = daySlots.values()[row];
      if (row == 0 || slot != daySlots.values()[row - 1]) {
        bounds =
            boundsByDay.computeIfAbsent(
                TimeSlots.toDay(slot), _ -> new long[] {Long.MAX_VALUE, Long.MIN_VALUE});
      }
      bounds[0] = Math.min(bounds[0], times.values()[row]);
      bounds[1] = Math.max(bounds[1], times.values()[row]);
    }
    RunSet.checkDayCount(boundsByDay.size());
    return boundsByDay.entrySet().stream()
        .map(day -> new DayRange(day.getKey(), day.getValue()[0], day.getValue()[1]))
        .toList();
  }

  private void writeRun(ProjectionLayout layout, ColumnSource source, List<DayRange> days) {
    int[] order = layout.sortRows(source.copyColumn(TimeSlots.COLUMN), source);
    CodeSelection selection = new CodeSelection(order);
    long runId = ((long) request.pieceId() << Integer.SIZE) | runs.size();
    List<Column> columns = layout.listRunColumns();
    List<CheckedRange> ranges = new ArrayList<>();
    try (FileChannel channel =
        FileChannel.open(
            session.resolvePath("run", runId),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      OutputStream file = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16);
      long offset = 0;
      for (Column column : columns) {
        session.checkOpen();
        output.clear();
        packer.packColumn(source, column, selection, output);
        RunColumn.appendCheckpoints(output, order.length);
        int length = output.alignToByte();
        file.write(output.getBytes(), 0, length);
        ranges.add(CheckedRange.of(offset, ByteBuffer.wrap(output.getBytes(), 0, length)));
        offset += length;
      }
      file.write(new byte[PackedBits.PADDING_BYTES]);
      file.flush();
      MemorySegment data = session.mapFile(channel);
      Run run =
          new Run(
              runId,
              layout,
              order.length,
              data,
              ranges.stream().mapToLong(CheckedRange::offset).toArray());
      session.addRun(runId, run, () -> CheckedRange.verifyRanges(data, ranges));
      runs.add(
          new RunSummary(
              layout.id(),
              order.length,
              List.of(run.createLocation(request.writeId(), address)),
              days,
              run.takeSamples()));
    } catch (IOException failure) {
      throw SqlException.from(failure);
    }
  }
}
