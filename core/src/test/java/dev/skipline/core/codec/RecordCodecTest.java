package dev.skipline.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Interval;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  record Message(
      Map<String, List<Filter>> filters,
      Set<SqlState> states,
      String missing,
      boolean[] flags,
      UUID id) {}

  private static <T> T roundTrip(Class<T> type, T value) {
    return RecordCodec.decode(type, RecordCodec.encode(type, value));
  }

  @Test
  void preservesRecursiveRecordsAndBoxedValues() {
    var values =
        Arrays.<Object>asList(1L, -0.0, "é", null, new BigDecimal("1.50"), new Interval(1, 2, 3));
    var call =
        new Expression.Call(
            "f",
            List.of(new Expression.Constant(values, DataType.ofArray(DataType.TEXT))),
            DataType.BOOLEAN);
    var domain = new TextDomain(new byte[][] {{}, {1, -1}}, true);
    var filter =
        new Filter.Or(
            List.of(
                Filter.ALL,
                new Filter.Residual(call),
                new Filter.InDomain(new Expression.ColumnReference(3, DataType.TEXT), domain)));
    var message =
        new Message(
            Map.of("a", List.of(filter)),
            Set.of(SqlState.DATA_CORRUPTED),
            null,
            new boolean[] {true, false},
            new UUID(1, 2));
    assertThat(roundTrip(Message.class, message)).usingRecursiveComparison().isEqualTo(message);
    assertThat(roundTrip(Filter.class, filter)).isEqualTo(filter);
  }

  @Test
  void preservesLongsOfEveryWidth() {
    for (int bitCount = 1; bitCount <= 64; bitCount++) {
      for (long min : new long[] {Long.MIN_VALUE, -1, 0}) {
        long[] values = {min + (-1L >>> -bitCount), min, min + 1};
        assertThat(roundTrip(LongVector.class, LongVector.of(values)).values()).isEqualTo(values);
      }
    }
  }

  @Test
  void sendsOnlySelectedRowsOfVectors() {
    Vector text =
        VectorBuilder.buildVector(DataType.TEXT, Arrays.asList("x".repeat(100_000), null, "ab"));
    Vector longs = VectorBuilder.buildVector(DataType.BIGINT, Arrays.asList(1L, 2L, null));
    Batch batch = new Batch(3, List.of(text, longs)).selectRows(new int[] {2, 1}, 2);
    assertThat(RecordCodec.encode(Batch.class, batch).remaining()).isLessThan(200);
    Batch decoded = roundTrip(Batch.class, batch);
    assertThat(
            decoded.columns().stream()
                .flatMap(column -> Stream.of(column.getValue(0), column.getValue(1))))
        .containsExactly("ab", null, null, 2L);
  }
}
