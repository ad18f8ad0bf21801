package dev.skipline.cluster.write;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import dev.skipline.cluster.catalog.state.StorageNodeInfo;
import dev.skipline.cluster.input.CodeSelection;
import dev.skipline.cluster.input.CodedColumn;
import dev.skipline.cluster.input.ColumnSource;
import dev.skipline.cluster.input.ShortCodes;
import dev.skipline.cluster.input.Validity;
import dev.skipline.cluster.input.VectorBuffer;
import dev.skipline.cluster.write.WriteProtocol.BuildRequest;
import dev.skipline.cluster.write.WriteProtocol.BuiltSegment;
import dev.skipline.cluster.write.WriteProtocol.DayRange;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.segment.SegmentSummary;
import dev.skipline.storage.segment.SegmentWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts the rows of one BUILD request and encodes a segment per day into temporary files. */
final class SegmentBuilder {
  private final WorkerSession session;
  private final BuildRequest request;
  private final ProjectionLayout layout;
  private final ColumnSource source;
  private final VectorBuffer columnBuffer = new VectorBuffer();
  private final VectorBuffer chunkBuffer = new VectorBuffer();

  SegmentBuilder(WorkerSession session, BuildRequest request, List<PackedRows> slices) {
    this.session = session;
    this.request = request;
    layout = ProjectionLayout.of(request.schema(), request.projectionId());
    source =
        layout.rollup() == null
            ? new PackedSource(layout.listRunColumns(), slices)
            : RollupAggregation.mergeGroups(layout, slices);
  }

  List<BuiltSegment> buildSegments() throws IOException {
    TimeBuckets buckets =
        TimeBuckets.assign(
            (LongVector) source.copyColumn(TimeSlots.COLUMN),
            request.partSegmentCount(),
            allowsHourSplit() ? this::readTimes : null);
    int[] order = layout.sortRows(buckets.bucketByRow(), source);
    List<TimeBuckets.Day> days = buckets.days();
    try (Closer closer = Closer.create()) {
      List<SegmentWriter> writers = new ArrayList<>();
      for (TimeBuckets.Day day : days) {
        Path path =
            session.resolvePath("segment", (long) request.firstFileIndex() + writers.size());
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
      return finishSegments(writers, days, order);
    }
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
    Column column = request.schema().getColumn(requireNonNull(request.schema().timeColumnId()));
    return ((LongVector) readColumn(column)).values();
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

  private List<BuiltSegment> finishSegments(
      List<SegmentWriter> writers, List<TimeBuckets.Day> days, int[] order) throws IOException {
    Integer timeColumnId = request.schema().timeColumnId();
    long[] times = timeColumnId == null || layout.rollup() != null ? null : readTimes();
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
      SegmentSummary summary = writers.get(i).finish();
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
