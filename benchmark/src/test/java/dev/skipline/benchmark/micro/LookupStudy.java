package dev.skipline.benchmark.micro;

import dev.skipline.benchmark.data.CallFields;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.storage.encoding.ColumnChunk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Compares, on real segments of one load, chunk sizes and three ways to fetch every column of one
 * subscriber's rows. Arguments: column count, rows per load.
 */
public final class LookupStudy {
  private static final Column TIME = SampleRows.findColumn("start_time");
  private static final Column TOWER = SampleRows.findColumn("tower_id");
  private static final Column SUBSCRIBER = SampleRows.findColumn("subscriber_id");
  private static final int WARM_QUERY_COUNT = 2000;
  private static final int COLD_QUERY_COUNT = 20;

  private final List<Column> columns;
  private final SampleRows byTower;
  private final SampleRows bySubscriber;
  private final long[] subscribers;

  private LookupStudy(int columnCount, int rowCount) {
    columns = IntStream.range(0, columnCount).mapToObj(SampleRows::getColumn).toList();
    byTower = new SampleRows(CallFields.TOWER_ID, columnCount, rowCount, rowCount);
    bySubscriber = new SampleRows(CallFields.SUBSCRIBER_ID, columnCount, rowCount, rowCount);
    long[] distinct =
        bySubscriber.createChunks(SUBSCRIBER, ColumnChunk.MAX_ROWS).stream()
            .flatMapToLong(chunk -> Arrays.stream(((LongVector) chunk).values()).distinct())
            .toArray();
    subscribers =
        new SplittableRandom(1)
            .ints(WARM_QUERY_COUNT, 0, distinct.length)
            .mapToLong(i -> distinct[i])
            .toArray();
  }

  public static void main(String[] arguments) throws Exception {
    LookupStudy study =
        new LookupStudy(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
    study.compareChunkSizes();
    study.compareAccessPaths();
  }

  private void compareChunkSizes() throws Exception {
    // The largest size runs twice, first to compile the code.
    for (int chunkRowCount : new int[] {65_536, 8192, 16_384, 65_536}) {
      try (SamplePart part = new SamplePart(byTower, columns, chunkRowCount, _ -> false)) {
        printSize("chunks of " + chunkRowCount, part);
        List<ColumnOperations> scans =
            part.getSegments().stream()
                .map(segment ->
                    new ColumnOperations(segment, SampleRows.findColumn("handset_model")))
                .toList();
        System.out.printf(
            "  handset filter %.3f ns/row%n",
            EncodingStudy.timeFastest(
                    300, () -> scans.stream().mapToLong(ColumnOperations::filterRows).sum())
                / byTower.getRowCount());
      }
    }
  }

  private void compareAccessPaths() throws Exception {
    try (SamplePart base =
            new SamplePart(byTower, columns, ColumnChunk.MAX_ROWS, id -> id == SUBSCRIBER.id());
        SamplePart index =
            new SamplePart(
                bySubscriber, List.of(SUBSCRIBER, TIME, TOWER), ColumnChunk.MAX_ROWS, _ -> false);
        SamplePart copy = new SamplePart(bySubscriber, columns, ColumnChunk.MAX_ROWS, _ -> false)) {
      printSize("base and filter", base);
      printSize("thin index", index);
      printSize("full copy", copy);
      measureQuery(
          "filter alone",
          List.of(base),
          key -> base.findRows(List.of(matchKeys(SUBSCRIBER, key)), columns));
      measureQuery(
          "thin index",
          List.of(index, base),
          key -> {
            long[] towers =
                index.findRows(List.of(matchKeys(SUBSCRIBER, key)), List.of(TOWER)).stream()
                    .flatMapToLong(
                        batch -> Arrays.stream(((LongVector) batch.getColumn(0)).values()))
                    .toArray();
            return base.findRows(
                List.of(matchKeys(TOWER, towers), matchKeys(SUBSCRIBER, key)), columns);
          });
      measureQuery(
          "full copy",
          List.of(copy),
          key -> copy.findRows(List.of(matchKeys(SUBSCRIBER, key)), columns));
      measureQuery(
          "81 towers",
          List.of(base),
          key -> {
            long tower = key % CallFields.TOWER_COUNT;
            return base.findRows(
                List.of(
                    new Filter.InDomain(
                        TOWER.toReference(), LongDomain.ofRange(tower, tower + 80))),
                columns.subList(0, 8));
          });
    }
  }

  private static Filter.InDomain matchKeys(Column column, long... keys) {
    return new Filter.InDomain(column.toReference(), LongDomain.ofKeys(keys));
  }

  private void printSize(String name, SamplePart part) {
    double rowCount = byTower.getRowCount();
    System.out.printf(
        "%-16s %.2f B/row, manifest %.4f B/row, encoding %.0f ns/row%n",
        name,
        (double) part.segmentBytes / rowCount,
        (double) part.manifestBytes / rowCount,
        (double) part.encodingNanos / rowCount);
  }

  private void measureQuery(String name, List<SamplePart> parts, LongFunction<List<Batch>> query)
      throws Exception {
    Callable<Integer> allQueries =
        () ->
            Arrays.stream(subscribers)
                .mapToObj(query)
                .flatMap(List::stream)
                .mapToInt(Batch::rowCount)
                .sum();
    parts.forEach(part -> part.pagesRead = 0);
    double matchCount = allQueries.call();
    double pageCount = (double) parts.stream().mapToLong(part -> part.pagesRead).sum();
    System.out.printf(
        "%-12s %.2f rows, %.1f pages, warm %.1f us",
        name,
        matchCount / WARM_QUERY_COUNT,
        pageCount / WARM_QUERY_COUNT,
        EncodingStudy.timeFastest(10, allQueries) / WARM_QUERY_COUNT / 1000);
    for (boolean evictsPages : new boolean[] {false, true}) {
      double nanos = 0;
      long byteCount = 0;
      long readCount = 0;
      for (long key : Arrays.copyOf(subscribers, COLD_QUERY_COUNT)) {
        for (SamplePart part : parts) {
          part.reopenSegments(evictsPages);
        }
        byteCount -= readIoCounter("read_bytes");
        readCount -= readIoCounter("syscr");
        nanos += EncodingStudy.timeFastest(1, () -> query.apply(key));
        readCount += readIoCounter("syscr");
        byteCount += readIoCounter("read_bytes");
      }
      System.out.printf(
          "; %s %.0f us, %d read calls, %d KiB from disk",
          evictsPages ? "cold" : "unverified",
          nanos / COLD_QUERY_COUNT / 1000,
          readCount / COLD_QUERY_COUNT,
          byteCount / COLD_QUERY_COUNT / 1024);
    }
    System.out.println();
  }

  private static long readIoCounter(String name) throws IOException {
    Properties counters = new Properties();
    try (InputStream input = Files.newInputStream(Path.of("/proc/thread-self/io"))) {
      counters.load(input);
    }
    return Long.parseLong(counters.getProperty(name));
  }
}
