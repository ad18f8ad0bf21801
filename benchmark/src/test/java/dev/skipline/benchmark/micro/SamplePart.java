package dev.skipline.benchmark.micro;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.BitmapKernels;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.manifest.ColumnSynopses;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.segment.Segment;
import dev.skipline.storage.segment.SegmentSummary;
import dev.skipline.storage.segment.SegmentWriter;
import dev.skipline.storage.synopsis.Pruner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Sample rows as segment files with a manifest, and a minimal scanner for them. */
final class SamplePart implements AutoCloseable {
  private static final int SEGMENT_ROWS = 1 << 19;

  private final List<Path> paths = new ArrayList<>();
  private final List<Segment> segments = new ArrayList<>();
  private final Map<Integer, ColumnSynopses> synopses = new HashMap<>();
  private final long[] bitmap = new long[ColumnChunk.MAX_ROWS / Long.SIZE];
  private final int[] matchingRows = new int[ColumnChunk.MAX_ROWS];
  private final Manifest manifest;
  final long segmentBytes;
  final long manifestBytes;
  long encodingNanos;
  long pagesRead;

  SamplePart(SampleRows rows, List<Column> columns, int chunkRowCount, IntPredicate allowsFilter)
      throws IOException {
    int chunksPerSegment = SEGMENT_ROWS / chunkRowCount;
    List<SegmentWriter> writers = new ArrayList<>();
    for (Column column : columns) {
      List<List<Vector>> chunksBySegment =
          Lists.partition(rows.createChunks(column, chunkRowCount), chunksPerSegment);
      encodingNanos -= System.nanoTime();
      for (int segment = 0; segment < chunksBySegment.size(); segment++) {
        List<Vector> chunks = chunksBySegment.get(segment);
        if (segment == writers.size()) {
          paths.add(Files.createTempFile("skipline", ".segment"));
          writers.add(
              new SegmentWriter(
                  paths.getLast(),
                  columns,
                  chunks.stream().mapToInt(Vector::size).toArray(),
                  allowsFilter));
        }
        for (int chunk = 0; chunk < chunks.size(); chunk++) {
          writers.get(segment).writeColumnChunk(columns.indexOf(column), chunk, chunks.get(chunk));
        }
      }
      encodingNanos += System.nanoTime();
    }
    List<SegmentSummary> summaries = new ArrayList<>();
    for (SegmentWriter writer : writers) {
      summaries.add(writer.finish());
      segments.add(Segment.open(paths.get(segments.size())));
    }
    byte[] bytes = Manifest.build(summaries);
    manifest = Manifest.readHeader(bytes);
    for (Column column : columns) {
      synopses.put(
          column.id(),
          manifest.readColumn(column.id(), bytes, manifest.findBlock(column.id()).offset()));
    }
    segmentBytes = summaries.stream().mapToLong(SegmentSummary::byteCount).sum();
    manifestBytes = bytes.length;
  }

  /** Returns the {@code outputs} of the rows that satisfy all {@code predicates}. */
  List<Batch> findRows(List<Filter.InDomain> predicates, List<Column> outputs) {
    Filter filter = Filter.allOf(List.copyOf(predicates));
    List<Batch> batches = new ArrayList<>();
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      if (Pruner.findPossibleMatches(filter, id -> synopses.get(id).segments(), index, 1) == 0) {
        continue;
      }
      long planned =
          Pruner.findPossibleMatches(
              filter,
              id -> synopses.get(id).chunks(),
              manifest.getFirstChunk(index),
              -1L >>> -segment.getChunkCount());
      var _ =
          segment.readGuarded(() -> {
            for (long chunks = planned; chunks != 0; chunks &= chunks - 1) {
              scanChunk(segment, Long.numberOfTrailingZeros(chunks), predicates, outputs, batches);
            }
            return batches;
          });
    }
    return batches;
  }

  /**
   * Reopens the segments, which forgets the verified blocks; optionally evicts them from the page
   * cache.
   */
  void reopenSegments(boolean evictsPages) throws IOException, InterruptedException {
    for (int index = 0; index < paths.size(); index++) {
      segments.get(index).close();
      if (evictsPages) {
        Process dd =
            new ProcessBuilder(
                    "dd",
                    "of=" + paths.get(index),
                    "oflag=nocache",
                    "conv=notrunc,fdatasync",
                    "count=0")
                .start();
        checkState(dd.waitFor() == 0, "dd could not evict %s", paths.get(index));
      }
      segments.set(index, Segment.open(paths.get(index)));
    }
  }

  List<Segment> getSegments() {
    return segments;
  }

  @Override
  public void close() throws IOException {
    segments.forEach(Segment::close);
    for (Path path : paths) {
      Files.delete(path);
    }
  }

  private void scanChunk(
      Segment segment,
      int chunk,
      List<Filter.InDomain> predicates,
      List<Column> outputs,
      List<Batch> batches) {
    int rowCount = segment.getRowCount(chunk);
    long pages = ColumnChunk.getAllPages(rowCount);
    for (Filter.InDomain predicate : predicates) {
      pages =
          segment
              .getMembershipFilter(chunk, predicate.column().column())
              .findPossibleMatches(predicate.domain(), 0, pages);
    }
    if (pages == 0) {
      return;
    }
    ColumnOperations.selectAllRows(rowCount, bitmap);
    long scannedPages = 0;
    for (Filter.InDomain predicate : predicates) {
      ColumnChunk reader =
          segment.openColumn(chunk, predicate.column().column(), predicate.column().type());
      pages = reader.getPageSynopses().findPossibleMatches(predicate.domain(), 0, pages);
      scannedPages |= pages;
      pages = reader.retainMatches(predicate.domain(), pages, bitmap);
    }
    pagesRead += Long.bitCount(scannedPages);
    int count = 0;
    for (; pages != 0; pages &= pages - 1) {
      int firstWord = Long.numberOfTrailingZeros(pages) * ColumnChunk.PAGE_WORDS;
      for (int word = firstWord; word < firstWord + ColumnChunk.PAGE_WORDS; word++) {
        count = BitmapKernels.appendSetBits(bitmap[word], word * Long.SIZE, matchingRows, count);
      }
    }
    if (count > 0) {
      List<Vector> vectors = new ArrayList<>();
      for (Column column : outputs) {
        vectors.add(
            segment.openColumn(chunk, column.id(), column.type()).readVector(matchingRows, count));
      }
      batches.add(new Batch(count, vectors));
    }
  }
}
