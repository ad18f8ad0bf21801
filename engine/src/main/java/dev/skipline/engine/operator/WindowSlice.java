package dev.skipline.engine.operator;

import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.TextVector;
import dev.skipline.engine.aggregate.WindowSlicing;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.sort.WindowSort;
import dev.skipline.engine.vector.Vectors;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One task's share of windows whose sorted rows are divided among tasks, also within a partition.
 * Each task first summarizes its first and last partition. From all summaries follow the {@link
 * Boundary boundaries} with which each then evaluates the windows. No peer group may be divided if
 * a function reads peers.
 *
 * @param top the windows, over any input with their columns
 * @param boundaries null to summarize
 */
public record WindowSlice(Plan.Window top, @Nullable List<Boundary> boundaries) {
  /**
   * The one column of a task that summarizes. Each value is an encoded {@link PartitionSummary}.
   */
  public static final ColumnReference SUMMARY_COLUMN = new ColumnReference(0, DataType.TEXT);

  /**
   * A partition of which other tasks have rows.
   *
   * @param whole has no tail, so its states cover the whole partition
   * @param followingRows as many as a frame reaches
   */
  public record Boundary(PartitionSummary whole, PartitionSummary preceding, Batch followingRows) {}

  /**
   * Returns the summaries or the windows' rows. {@code sortedRows} opens rows of the given types.
   */
  public BatchCursor openCursor(
      Function<List<DataType>, BatchCursor> sortedRows, OperatorContext context) {
    WindowSort sort = WindowSort.of(top);
    BatchCursor rows =
        new LazyCursor(() -> sortedRows.apply(sort.getTypes()), context.cancellation());
    return boundaries != null
        ? new WindowCursor(rows, sort, boundaries, context)
        : BatchCursor.of(
            summarizeRows(rows, sort, context).stream().map(WindowSlice::encodeSummary).toList());
  }

  private static List<PartitionSummary> summarizeRows(
      BatchCursor rows, WindowSort sort, OperatorContext context) {
    List<PartitionSummary> summaries = new ArrayList<>();
    var builder = new PartitionSummary.Builder(sort, context);
    try (rows) {
      Batch current = null;
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        current = current == null ? batch : current;
        int end = sort.findPartitionStart(batch, current, false);
        builder.addRows(batch.sliceRows(0, end));
        if (end < batch.rowCount()) {
          if (summaries.isEmpty()) {
            summaries.add(builder.build(true));
          }
          builder.close();
          builder = new PartitionSummary.Builder(sort, context);
          int start = sort.findPartitionStart(batch, current, true);
          current = batch.sliceRows(start, batch.rowCount() - start);
          builder.addRows(current);
        }
      }
      if (current != null) {
        summaries.add(builder.build(true));
      }
      return summaries;
    } finally {
      builder.close();
    }
  }

  private static Batch encodeSummary(PartitionSummary summary) {
    ByteBuffer encoded = RecordCodec.encode(PartitionSummary.class, summary);
    byte[] bytes = new byte[encoded.remaining()];
    encoded.get(bytes);
    return new Batch(
        1, List.of(new TextVector(1, bytes, new int[1], new int[] {bytes.length}, null)));
  }

  /** Returns the summaries in a batch of {@link #SUMMARY_COLUMN}. */
  public static List<PartitionSummary> decodeSummaries(Batch batch) {
    TextVector values = (TextVector) batch.getColumn(0);
    return IntStream.range(0, batch.rowCount())
        .mapToObj(row ->
            RecordCodec.decode(
                PartitionSummary.class,
                ByteBuffer.wrap(
                    Arrays.copyOfRange(values.bytes(), values.starts()[row], values.ends()[row]))))
        .toList();
  }

  /** Returns the boundaries of each slice, given the summaries of all in their order. */
  public static List<List<Boundary>> computeBoundaries(
      Plan.Window top, List<List<PartitionSummary>> summariesBySlice, OperatorContext context) {
    WindowSort sort = WindowSort.of(top);
    List<List<Boundary>> boundariesBySlice = new ArrayList<>();
    List<PartitionSummary> summaries = new ArrayList<>();
    List<List<Boundary>> owners = new ArrayList<>();
    for (List<PartitionSummary> sliceSummaries : summariesBySlice) {
      boundariesBySlice.add(new ArrayList<>());
      summaries.addAll(sliceSummaries);
      sliceSummaries.forEach(_ -> owners.add(boundariesBySlice.getLast()));
    }
    for (int start = 0, end = 0; start < summaries.size(); start = end) {
      while (end < summaries.size()
          && sort.isSamePartition(summaries.get(start).head(), 0, summaries.get(end).head(), 0)) {
        end++;
      }
      if (end - start == 1) {
        continue;
      }
      PartitionSummary whole = mergeSummaries(sort, summaries.subList(start, end), false, context);
      PartitionSummary preceding = mergeSummaries(sort, List.of(), true, context);
      for (int index = start; index < end; index++) {
        owners
            .get(index)
            .add(
                new Boundary(
                    whole, preceding, collectLeadingRows(sort, summaries.subList(index + 1, end))));
        preceding = mergeSummaries(sort, List.of(preceding, summaries.get(index)), true, context);
      }
    }
    return boundariesBySlice;
  }

  private static Batch collectLeadingRows(WindowSort sort, List<PartitionSummary> summaries) {
    List<Batch> heads = new ArrayList<>();
    int missingCount = (int) WindowSlicing.findMargin(sort.windows());
    for (int index = 0; index < summaries.size() && missingCount > 0; index++) {
      Batch head = summaries.get(index).head();
      heads.add(head.sliceRows(0, Math.min(missingCount, head.rowCount())));
      missingCount -= heads.getLast().rowCount();
    }
    return Vectors.concatenateBatches(sort.getTypes(), heads);
  }

  private static PartitionSummary mergeSummaries(
      WindowSort sort,
      List<PartitionSummary> summaries,
      boolean keepsTail,
      OperatorContext context) {
    try (var builder = new PartitionSummary.Builder(sort, context)) {
      summaries.forEach(builder::addSummary);
      return builder.build(keepsTail);
    }
  }
}
