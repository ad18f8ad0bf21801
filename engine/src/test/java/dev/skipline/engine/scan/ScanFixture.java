package dev.skipline.engine.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multisets;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.schema.Column;
import dev.skipline.core.task.ResourceAccount;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.TestRows;
import dev.skipline.engine.aggregate.PartialPartitioner;
import dev.skipline.engine.aggregate.ValueShares;
import dev.skipline.engine.exchange.TestMerges;
import dev.skipline.engine.plan.ChunkClaims;
import dev.skipline.engine.plan.ScanOptions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.segment.Segment;
import dev.skipline.storage.segment.SegmentWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Writes segments and scans them. */
abstract class ScanFixture {
  static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.INTEGER,
          DataType.DOUBLE,
          DataType.TEXT,
          DataType.TIMESTAMPTZ,
          DataType.BOOLEAN,
          DataType.TEXT);
  static final List<Expression> COLUMNS =
      IntStream.range(0, TYPES.size())
          .<Expression>mapToObj(id -> new Expression.ColumnReference(id, TYPES.get(id)))
          .toList();
  static final Expression NUMBER = COLUMNS.getFirst();
  static final Expression TIME = COLUMNS.get(4);

  @TempDir Path directory;
  final ScanExecutor executor = new ScanExecutor(4);
  final Map<FileId, Segment> segments = new LinkedHashMap<>();
  final List<Batch> chunks = new ArrayList<>();
  private int fileCount;

  @AfterEach
  void closeResources() {
    executor.close();
    segments.values().forEach(Segment::close);
  }

  void addSegment(List<Batch> batches) throws IOException {
    FileId id = new FileId(1, fileCount++);
    Path path = directory.resolve(id.toString());
    List<Column> columns =
        IntStream.range(0, batches.getFirst().columns().size())
            .mapToObj(column -> new Column(column, "c", TYPES.get(column)))
            .toList();
    SegmentWriter.writeSegment(path, columns, batches);
    segments.put(id, Segment.open(path));
    chunks.addAll(batches);
  }

  void clearSegments() {
    segments.values().forEach(Segment::close);
    segments.clear();
    chunks.clear();
  }

  static Batch filterRows(Batch all, Expression predicate) {
    Vector matches = ExpressionEvaluator.evaluate(predicate, all::getColumn, all.rowCount());
    int[] rows =
        IntStream.range(0, all.rowCount())
            .filter(row -> Objects.equals(matches.getValue(row), 1L))
            .toArray();
    return all.selectRows(rows, rows.length);
  }

  List<SegmentScan> listScans(Expression predicate) {
    Filter filter = FilterTranslator.translate(predicate);
    return segments.keySet().stream()
        .map(id ->
            new SegmentScan(
                id, Vectors.createSequence(0, segments.get(id).getChunkCount()), filter))
        .toList();
  }

  static ScanOptions createOptions(boolean pruning) {
    return new ScanOptions(
        pruning,
        Long.MAX_VALUE,
        TestRows.createBudget(),
        new ResourceAccount(WorkloadGroup.DEFAULT),
        false,
        pruning ? ValueShares.FEATURE_LEVEL : 0,
        ChunkClaims.ALL);
  }

  ScanResult scanAll(Expression predicate, ScanOutput output, boolean pruning) {
    return executor
        .submitScan(List.of(listScans(predicate)), output, createOptions(pruning), segments::get)
        .join();
  }

  static List<List<Object>> listRows(ScanResult result) {
    return TestRows.listRows(result.partials().stream().flatMap(List::stream).toList());
  }

  static List<List<Object>> mergeGroups(ScanOutput.Groups output, ScanResult result) {
    if (ValueShares.canSplit(output) && result.statistics().rowsRead() % 3 != 0) {
      return TestRows.listRows(
          TestMerges.mergeByShare(
              output, result.partials().getFirst(), 40, TestRows.createBudget()));
    }
    boolean byValue = PartialPartitioner.canSplitByStripe(output) && output.keys().size() != 1;
    return TestRows.listRows(
        TestMerges.mergeByBucket(
            output, result.partials().getFirst(), byValue, TestRows.createBudget()));
  }

  /** Scans each segment {@code repeatCount} times in a row, on one worker. */
  ScanResult scanRepeatedly(
      Expression predicate, ScanOutput output, boolean pruning, int repeatCount) {
    List<SegmentScan> scans =
        listScans(predicate).stream()
            .flatMap(scan -> Collections.nCopies(repeatCount, scan).stream())
            .toList();
    try (ScanExecutor sequential = new ScanExecutor(1)) {
      return sequential
          .submitScan(List.of(scans), output, createOptions(pruning), segments::get)
          .join();
    }
  }

  static void assertSameRows(
      List<List<Object>> actual, List<List<Object>> expected, String description) {
    assertSubset(actual, expected, description);
    assertThat(actual.size()).as(description).isEqualTo(expected.size());
  }

  static void assertSubset(
      List<List<Object>> actual, List<List<Object>> expected, String description) {
    assertThat(
            Multisets.difference(HashMultiset.create(actual), HashMultiset.create(expected))
                .stream()
                .limit(3))
        .as(description)
        .isEmpty();
  }
}
