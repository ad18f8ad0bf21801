package dev.skipline.broker.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.codec.EncodedMessage;
import dev.skipline.core.codec.MessagePrefix;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.ScanTask;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SharedFiltersTest {
  private static final int KEY_COUNT = 500;
  private static final int SEGMENT_COUNT = 1_000;
  private static final Expression.ColumnReference COLUMN =
      new Expression.ColumnReference(0, DataType.BIGINT);

  record Request(List<Filter> filters, ScanOutput output) {}

  /** Returns a new object each time, as pruning does. */
  private static Filter createFilter(int segment) {
    return new Filter.And(
        List.of(
            new Filter.InDomain(
                COLUMN,
                LongDomain.ofKeys(LongStream.range(0, KEY_COUNT).map(key -> 2 * key).toArray())),
            new Filter.InDomain(COLUMN, LongDomain.ofRange(segment % 2, Long.MAX_VALUE))));
  }

  @Test
  void prefixOmitsThePredicatesOfFewNodes() {
    List<ScanTask> tasks =
        IntStream.range(0, 600)
            .mapToObj(segment -> {
              long[] keys =
                  LongStream.range(0, KEY_COUNT).map(key -> 1000 * key + segment / 6).toArray();
              Filter filter = new Filter.InDomain(COLUMN, LongDomain.ofKeys(keys));
              return new ScanTask(1, null, segment, new int[1], filter, 1, 0);
            })
            .toList();
    ScanOutput output = new ScanOutput.Groups(List.of(), List.of(AggregateCall.COUNT_ROWS));
    assertThat(new SharedFilters(tasks, output, 6).getPrefix().getByteCount())
        .isGreaterThan(100 * KEY_COUNT);
    assertThat(new SharedFilters(tasks, output, 30).getPrefix().getByteCount())
        .isLessThan(KEY_COUNT);
  }

  @Test
  void requestHoldsEachKeyListAndJoinTableOnce() {
    Expression table =
        new Expression.Constant(
            LongStream.range(0, 10_000).boxed().toList(), DataType.ofArray(DataType.BIGINT));
    Expression position =
        new Expression.Call("array_position", List.of(table, COLUMN), DataType.INTEGER);
    ScanOutput.Groups output =
        new ScanOutput.Groups(List.of(position, position), List.of(AggregateCall.COUNT_ROWS));
    List<ScanTask> tasks =
        IntStream.range(0, SEGMENT_COUNT)
            .mapToObj(
                segment -> new ScanTask(1, null, segment, new int[1], createFilter(segment), 1, 0))
            .toList();
    SharedFilters filters = new SharedFilters(tasks, output, 3);
    Request request =
        new Request(
            tasks.stream().map(task -> filters.internFilter(task.filter())).toList(), output);

    EncodedMessage message = filters.getPrefix().encodeMessage(Request.class, request);
    assertThat(filters.getPrefix().getByteCount()).isLessThan(16 * KEY_COUNT + 10 * 10_000 + 1_000);
    assertThat(message.byteCount() - filters.getPrefix().getByteCount())
        .isLessThan(8 * SEGMENT_COUNT);

    ByteBuffer bytes = ByteBuffer.allocate((int) message.byteCount());
    message.buffers().forEach(buffer -> bytes.put(buffer.duplicate()));
    Request decoded = MessagePrefix.decodeMessage(Request.class, bytes.flip());
    assertThat(decoded.equals(new Request(tasks.stream().map(ScanTask::filter).toList(), output)))
        .isTrue();
    assertThat(decoded.filters().get(2)).isSameAs(decoded.filters().getFirst());

    assertThat(
            MessagePrefix.EMPTY
                .encodeMessage(ScanOutput.class, MergeLayouts.omitLookupTables(output))
                .byteCount())
        .isLessThan(500);
  }
}
