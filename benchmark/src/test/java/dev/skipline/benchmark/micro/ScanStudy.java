package dev.skipline.benchmark.micro;

import com.sun.management.OperatingSystemMXBean;
import dev.skipline.benchmark.data.CallFields;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOptions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.scan.ScanExecutor;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.segment.Segment;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints the process CPU time per row of each of the {@link ScanShapes}: six scans, as on six
 * storage nodes, and the broker's merge. Unlike in JMH, all shapes share one JVM, so kernels are
 * compiled with the mixed profiles that they have in a running node.
 *
 * <p>Arguments: a directory in which the segments are kept, and optionally a regular expression
 * that selects shapes.
 */
public final class ScanStudy {
  private static final int SCAN_COUNT = 6;
  private static final int SEGMENT_COUNT = 12;
  private static final int SEGMENT_CHUNKS = 8;
  private static final int ROW_COUNT = SEGMENT_COUNT * SEGMENT_CHUNKS * ColumnChunk.MAX_ROWS;
  private static final long WARMUP_NANOS =
      1_000_000_000L * Integer.getInteger("warmup.seconds", 40);
  private static final int MEASURED_ROUNDS = 5;
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private final ScanExecutor executor = new ScanExecutor(1);
  private final List<Segment> segments = new ArrayList<>();

  private ScanStudy(Path directory) throws IOException {
    if (!Files.exists(directory.resolve("0"))) {
      writeSegments(Files.createDirectories(directory));
    }
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      segments.add(Segment.open(directory.resolve(Integer.toString(index))));
    }
  }

  public static void main(String[] arguments) throws IOException {
    ScanStudy study = new ScanStudy(Path.of(arguments[0]));
    Predicate<String> isSelected =
        Pattern.compile(arguments.length > 1 ? arguments[1] : "").asPredicate();
    List<ScanShapes.Shape> shapes =
        ScanShapes.listShapes().stream().filter(shape -> isSelected.test(shape.name())).toList();
    double[][][] times = new double[shapes.size()][MEASURED_ROUNDS][];
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < WARMUP_NANOS) {
      shapes.forEach(study::runShape);
    }
    for (int round = 0; round < MEASURED_ROUNDS; round++) {
      for (int shape = 0; shape < shapes.size(); shape++) {
        times[shape][round] = study.measureShape(shapes.get(shape));
      }
    }
    System.out.println("shape (CPU ns/row)     median    best   worst  merge share of median");
    for (int shape = 0; shape < shapes.size(); shape++) {
      double[][] rounds = times[shape];
      Arrays.sort(rounds, Comparator.comparingDouble(round -> round[0]));
      double[] median = rounds[MEASURED_ROUNDS / 2];
      System.out.printf(
          "%-21s %7.2f %7.2f %7.2f %7.2f%n",
          shapes.get(shape).name(),
          median[0],
          rounds[0][0],
          rounds[MEASURED_ROUNDS - 1][0],
          median[1]);
    }
  }

  private static void writeSegments(Path directory) throws IOException {
    SampleRows rows =
        new SampleRows(CallFields.TOWER_ID, 40, ROW_COUNT + ROW_COUNT / 20, ROW_COUNT);
    List<Column> columns = IntStream.range(0, 40).mapToObj(SampleRows::getColumn).toList();
    List<List<Vector>> chunks =
        columns.stream().map(column -> rows.createChunks(column, ColumnChunk.MAX_ROWS)).toList();
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      int firstChunk = index * SEGMENT_CHUNKS;
      SampleRows.writeSegment(
          directory.resolve(Integer.toString(index)),
          columns,
          column -> chunks.get(column).subList(firstChunk, firstChunk + SEGMENT_CHUNKS),
          true);
    }
  }

  /** Returns the total and the merge time per row, over enough runs for the 10 ms CPU clock. */
  private double[] measureShape(ScanShapes.Shape shape) throws IOException {
    long startNanos = readCpuNanos();
    long deadlineNanos = System.nanoTime() + 250_000_000;
    double mergeNanos = 0;
    double rowCount = 0;
    while (System.nanoTime() - deadlineNanos < 0) {
      mergeNanos += runShape(shape);
      rowCount += ROW_COUNT;
    }
    return new double[] {(readCpuNanos() - startNanos) / rowCount, mergeNanos / rowCount};
  }

  /** Returns the CPU time of all threads, garbage collectors included, except the JIT compilers. */
  private static long readCpuNanos() throws IOException {
    long nanos = 0;
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        try {
          if (!Files.readString(thread.resolve("comm")).contains("Compiler")) {
            nanos += Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
          }
        } catch (IOException _) {
          // An idle compiler thread has exited.
        }
      }
    }
    return nanos;
  }

  /** Returns the CPU time of the merge. */
  private long runShape(ScanShapes.Shape shape) {
    Filter filter = FilterTranslator.translate(shape.predicate());
    MemoryBudget memory = new MemoryBudget("study", Long.MAX_VALUE, null);
    List<Batch> partials = new ArrayList<>();
    for (int node = 0; node < SCAN_COUNT; node++) {
      List<SegmentScan> scans = new ArrayList<>();
      for (int index = node; index < SEGMENT_COUNT; index += SCAN_COUNT) {
        scans.add(
            new SegmentScan(
                new FileId(0, index), Vectors.createSequence(0, SEGMENT_CHUNKS), filter));
      }
      ScanOptions options = new ScanOptions(true, Long.MAX_VALUE, memory);
      partials.addAll(
          executor
              .submitScan(List.of(scans), shape.output(), options, id -> segments.get(id.index()))
              .join()
              .partials()
              .getFirst());
    }
    long scannedNanos = SYSTEM.getProcessCpuTime();
    if (shape.output() instanceof ScanOutput.Groups groups) {
      try (PartialMerger merger = new PartialMerger(groups, memory)) {
        partials.forEach(merger::addPartial);
        merger.buildFinalBatches(
            new GroupSelection(
                List.of(), List.of(new SortKey(groups.keys().size(), true, true)), 100),
            () -> {});
      }
    }
    return SYSTEM.getProcessCpuTime() - scannedNanos;
  }
}
