package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.formats.CodeSelection;
import dev.skipline.formats.CodedColumn;
import dev.skipline.formats.ColumnSource;
import dev.skipline.formats.ShortCodes;
import dev.skipline.formats.Validity;
import dev.skipline.formats.VectorBuffer;
import dev.skipline.ingest.worker.WriteProtocol.BuildRequest;
import dev.skipline.ingest.worker.WriteProtocol.BuiltSegment;
import dev.skipline.ingest.worker.WriteProtocol.DayRange;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.segment.ChunkMajorWriter;
import dev.skipline.storage.segment.SegmentSummary;
import dev.skipline.storage.segment.SegmentWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sorts the rows of one BUILD request and encodes a segment per day into temporary files. */
final class SegmentBuilder {
  /** Bounds the text of a chunk's columns that have long values, which a reader decodes at once. */
  private static final int MAX_CHUNK_TEXT_BYTES = 8 << 20;

  /** Bounds the packed size of an index's chunk, which a lookup reads whole from the disk. */
  private static final int INDEX_CHUNK_BYTES = 320 << 10;

  private final WorkerSession session;
  private final List<ShuffledRows> slices;
  private final BuildRequest request;
  private final ProjectionLayout layout;
  private final ColumnSource source;
  private final int @Nullable [] rollupOrder;
  private final VectorBuffer columnBuffer = new VectorBuffer();
  private final VectorBuffer chunkBuffer = new VectorBuffer();

  SegmentBuilder(WorkerSession session, BuildRequest request, List<ShuffledRows> slices) {
    this.session = session;
    this.slices = slices;
    this.request = request;
    layout = ProjectionLayout.of(request.schema(), request.projectionId());
    RollupMerger.SortedRows merged =
        layout.rollup() == null ? null : RollupMerger.mergeSlices(layout, slices);
    source = merged == null ? new PackedSource(layout.listRunColumns(), slices) : merged.source();
    rollupOrder = merged == null ? null : merged.order();
  }

  /** A rollup's rows are held as fetched, decoded at up to twice that weight, and merged. */
  static long estimateMemoryBytes(BuildRequest request) {
    return ProjectionLayout.of(request.schema(), request.projectionId()).rollup() == null
        ? 2 * request.weight()
        : 4 * request.weight() + RollupAggregation.MEMORY_BYTES;
  }

  List<BuiltSegment> buildSegments() throws IOException {
    if (request.strayDay() != null && layout.rollup() != null) {
      return List.of();
    }
    TimeBuckets buckets = assignBuckets();
    int[] order =
        rollupOrder == null ? layout.sortRows(buckets.bucketByRow(), source) : rollupOrder;
    List<TimeBuckets.Day> days = limitChunkBytes(buckets.days(), order);
    return describeSegments(
        layout.isIndex() ? writeChunkMajor(days, order) : writeColumnMajor(days, order),
        days,
        order);
  }

  private Path resolveSegmentPath(int dayIndex) {
    return session.resolvePath("segment", (long) request.firstFileIndex() + dayIndex);
  }

  private List<SegmentSummary> writeChunkMajor(List<TimeBuckets.Day> days, int[] order)
      throws IOException {
    long rowBytes =
        Math.ceilDiv(slices.stream().mapToLong(slice -> slice.bytes().length).sum(), order.length);
    int maxChunkRows =
        Math.clamp(
            Long.highestOneBit(INDEX_CHUNK_BYTES / rowBytes),
            ColumnChunk.PAGE_ROWS,
            ColumnChunk.MAX_ROWS);
    RowMajorTable table = new RowMajorTable(layout.columns(), layout.listRunColumns(), slices);
    long[] loadNumbers = new long[request.isNewLoad() ? maxChunkRows : 0];
    Arrays.fill(loadNumbers, request.writeId());
    List<SegmentSummary> summaries = new ArrayList<>();
    for (TimeBuckets.Day day : days) {
      try (ChunkMajorWriter writer =
          new ChunkMajorWriter(
              resolveSegmentPath(summaries.size()), layout.columns(), maxChunkRows)) {
        int start = day.firstRow();
        for (int rowCount : day.divideChunks(maxChunkRows)) {
          session.checkOpen();
          List<Vector> vectors = new ArrayList<>(table.readRows(order, start, rowCount).columns());
          if (request.isNewLoad()) {
            vectors.set(
                layout.columns().indexOf(Column.LOAD_NUMBER),
                new LongVector(rowCount, loadNumbers, null));
          }
          writer.writeChunk(new Batch(rowCount, vectors));
          start += rowCount;
        }
        summaries.add(writer.finish());
      }
    }
    return summaries;
  }

  private List<SegmentSummary> writeColumnMajor(List<TimeBuckets.Day> days, int[] order)
      throws IOException {
    try (Closer closer = Closer.create()) {
      List<SegmentWriter> writers = new ArrayList<>();
      for (TimeBuckets.Day day : days) {
        Path path = resolveSegmentPath(writers.size());
        SegmentWriter writer =
            new SegmentWriter(
                path, layout.columns(), day.chunkRowCounts(), this::allowsMembershipFilter);
        closer.register(writer::close);
        writers.add(writer);
      }
      CodeSelection selection = new CodeSelection(order);
      for (int column = 0; column < layout.columns().size(); column++) {
        session.checkOpen();
        writeColumn(column, writers, days, selection);
      }
      List<SegmentSummary> summaries = new ArrayList<>();
      for (SegmentWriter writer : writers) {
        summaries.add(writer.finish());
      }
      return summaries;
    }
  }

  private TimeBuckets assignBuckets() {
    Integer strayDay = request.strayDay();
    if (strayDay == null) {
      return TimeBuckets.assign(
          (LongVector) source.copyColumn(TimeSlots.COLUMN),
          request.partSegmentCount(),
          allowsHourSplit() ? this::readTimes : null);
    }
    Column time = getTimeColumn();
    return TimeBuckets.assignStray(
        layout.id() == Projection.BASE_ID
            ? TimeSlots.computeSlots((LongVector) source.copyColumn(time), time.type())
            : TimeSlots.fillDay(strayDay, source.getRowCount()),
        strayDay);
  }

  private Column getTimeColumn() {
    return request.schema().getColumn(requireNonNull(request.schema().timeColumnId()));
  }

  private List<TimeBuckets.Day> limitChunkBytes(List<TimeBuckets.Day> days, int[] order) {
    List<Column> runColumns = layout.listRunColumns();
    Set<Column> longColumns = new HashSet<>();
    long textBytes = 0;
    for (ShuffledRows slice : slices) {
      for (int index = 0; index < runColumns.size(); index++) {
        PackedColumn header = SliceColumn.of(slice, index).header();
        if (header.hasLongText()) {
          longColumns.add(runColumns.get(index));
          textBytes += header.textLength();
        }
      }
    }
    if (textBytes <= MAX_CHUNK_TEXT_BYTES) {
      return days;
    }
    int[] bytesByRow = new int[order.length];
    for (Column column : longColumns) {
      TextVector text = (TextVector) readColumn(column);
      for (int row = 0; row < bytesByRow.length; row++) {
        bytesByRow[row] += text.getLength(row);
      }
    }
    return days.stream()
        .map(day -> day.limitChunkBytes(index -> bytesByRow[order[index]], MAX_CHUNK_TEXT_BYTES))
        .toList();
  }

  private void writeColumn(
      int columnIndex,
      List<SegmentWriter> writers,
      List<TimeBuckets.Day> days,
      CodeSelection selection)
      throws IOException {
    Column column = layout.columns().get(columnIndex);
    CodedColumn codes = readCodes(column);
    Vector vector = codes == null ? readColumn(column) : codes.entries();
    for (int i = 0; i < days.size(); i++) {
      int[] rowCounts = days.get(i).chunkRowCounts();
      SegmentWriter writer = writers.get(i);
      for (int chunk = 0, start = days.get(i).firstRow();
          chunk < rowCounts.length;
          start += rowCounts[chunk++]) {
        if (codes == null) {
          writer.writeColumnChunk(
              columnIndex,
              chunk,
              chunkBuffer.selectRows(vector, selection.getRows(), start, rowCounts[chunk]));
        } else {
          writer.writeColumnChunk(
              columnIndex, chunk, selection.decodeValues(codes, start, rowCounts[chunk]));
        }
      }
    }
  }

  /** Minimum and maximum already locate a value of the leading sort key. */
  private boolean allowsMembershipFilter(int columnId) {
    return layout.id() == Projection.BASE_ID
        && (layout.keys().isEmpty() || columnId != layout.keys().getFirst().id());
  }

  /** Without cluster keys the rows are in time order already. */
  private boolean allowsHourSplit() {
    Integer timeColumnId = request.schema().timeColumnId();
    return layout.id() == Projection.BASE_ID
        && !request.schema().clusterColumnIds().isEmpty()
        && timeColumnId != null
        && request.schema().getColumn(timeColumnId).type().kind() != TypeKind.DATE;
  }

  private long[] readTimes() {
    return ((LongVector) readColumn(getTimeColumn())).values();
  }

  private @Nullable CodedColumn readCodes(Column column) {
    if (!request.isNewLoad() || !column.equals(Column.LOAD_NUMBER)) {
      return source.readCodes(column, columnBuffer);
    }
    byte[] codes = columnBuffer.getCodes(source.getRowCount());
    ShortCodes.fillCodes(codes, 0, source.getRowCount(), 1);
    Validity validity = new Validity(source.getRowCount());
    validity.appendRows(source.getRowCount(), source.getRowCount(), new byte[0], 0);
    return new CodedColumn(validity, codes, LongVector.of(request.writeId()));
  }

  private Vector readColumn(Column column) {
    return requireNonNull(source.readColumn(column, columnBuffer));
  }

  private List<BuiltSegment> describeSegments(
      List<SegmentSummary> summaries, List<TimeBuckets.Day> days, int[] order) {
    Integer timeColumnId = request.schema().timeColumnId();
    long[] times = timeColumnId == null || layout.id() != Projection.BASE_ID ? null : readTimes();
    List<Integer> replicaIds = request.replicas().stream().map(StorageNodeInfo::id).toList();
    List<BuiltSegment> segments = new ArrayList<>();
    for (int i = 0; i < days.size(); i++) {
      TimeBuckets.Day day = days.get(i);
      DayRange range = new DayRange(day.day(), 0, 0);
      if (times != null && day.day() != Part.NO_DAY) {
        var bounds =
            Arrays.stream(order, day.firstRow(), day.endRow())
                .mapToLong(row -> times[row])
                .summaryStatistics();
        range = new DayRange(day.day(), bounds.getMin(), bounds.getMax());
      }
      SegmentSummary summary = summaries.get(i);
      FileId id = new FileId(request.writeId(), request.firstFileIndex() + i);
      segments.add(
          new BuiltSegment(
              new StoredFile(id, summary.byteCount(), summary.checksum(), replicaIds),
              range,
              summary));
    }
    return segments;
  }
}
