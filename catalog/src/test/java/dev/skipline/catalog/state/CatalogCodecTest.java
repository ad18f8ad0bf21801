package dev.skipline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Interval;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CatalogCodecTest {
  @Test
  void constantsKeepTheirClassAndEveryBit() {
    List<Object> values =
        Arrays.asList(
            null,
            0L,
            Long.MIN_VALUE,
            1.0,
            -0.0,
            Double.NaN,
            Double.MIN_VALUE,
            Double.NEGATIVE_INFINITY,
            "",
            "1",
            "é😀\0",
            new BigDecimal("1.500"),
            new BigDecimal("-1E+400"),
            new Interval(1, -2, 3),
            List.of(),
            Arrays.asList(1L, null, List.of("nested")));
    List<Expression> constants =
        values.stream()
            .<Expression>map(value -> new Expression.Constant(value, DataType.UNKNOWN))
            .toList();
    Expression key =
        new Expression.Call("coalesce", constants, DataType.ofArray(DataType.ofDecimal(10, 2)));
    Projection.Rollup rollup =
        new Projection.Rollup(
            1,
            "rollup",
            true,
            List.of(key),
            List.of(
                new AggregateCall(
                    AggregateFunction.SUM,
                    List.of(Column.LOAD_NUMBER.toReference()),
                    true,
                    Expression.TRUE,
                    DataType.NUMERIC)),
            "SELECT 1",
            "Europe/Dublin",
            7,
            List.of(Column.LOAD_NUMBER));

    assertThat(
            CatalogCodec.decodeRecord(Projection.Rollup.class, CatalogCodec.encodeRecord(rollup)))
        .isEqualTo(rollup);
  }

  @Test
  void encodesDeepExpressionsAndLongMapKeys() {
    record Document(Map<String, Expression> expressionsByName) {}
    Expression expression = Expression.TRUE;
    for (int depth = 0; depth < 300; depth++) {
      expression = new Expression.Call("not", List.of(expression), DataType.BOOLEAN);
    }
    Document document = new Document(Map.of("k".repeat(100_000), expression));

    assertThat(CatalogCodec.decodeRecord(Document.class, CatalogCodec.encodeRecord(document)))
        .isEqualTo(document);
  }

  @Test
  void everySealedVariantHasItsOwnStoredName() {
    assertThat(CatalogCodec.TYPE_NAMES.keySet())
        .containsExactlyInAnyOrderElementsOf(
            CatalogCodec.SEALED_TYPES.stream()
                .flatMap(type -> Stream.of(type.getPermittedSubclasses()))
                .toList());
    assertThat(CatalogCodec.TYPE_NAMES.values()).doesNotHaveDuplicates();
  }

  @Test
  void detectsEveryFlippedByteAndTruncation() {
    byte[] bytes = CatalogCodec.encodeRecord(CatalogSnapshot.of(new TestCatalog(1, 1).getState()));
    for (int index = 0; index < bytes.length; index++) {
      byte[] flipped = bytes.clone();
      flipped[index] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(bytes, index))) {
        assertThatThrownBy(() -> CatalogCodec.decodeRecord(CatalogSnapshot.class, damaged))
            .hasMessageContaining("checksum");
      }
    }
  }

  @Test
  void addedFieldDecodesAsZeroAndUnknownFieldIsRefused() {
    record Older(String name) {}
    record Newer(String name, int count) {}

    assertThat(CatalogCodec.decodeRecord(Newer.class, CatalogCodec.encodeRecord(new Older("a"))))
        .isEqualTo(new Newer("a", 0));
    assertThatThrownBy(() ->
            CatalogCodec.decodeRecord(Older.class, CatalogCodec.encodeRecord(new Newer("a", 1))))
        .hasMessageContaining("cannot read");
  }
}
