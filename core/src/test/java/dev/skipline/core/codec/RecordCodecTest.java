package dev.skipline.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import com.sun.management.ThreadMXBean;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Interval;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.core.vector.VectorList;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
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
  void encodesManyShortVectorsWithoutCopyingBuffers() {
    Vector column = LongVector.of(new Random(1).longs(4000).toArray());
    Batch batch = new Batch(column.size(), Collections.nCopies(400, column));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var _ = RecordCodec.encodeMessage(Batch.class, batch);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    long messageBytes = RecordCodec.encodeMessage(Batch.class, batch).byteCount();
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(messageBytes * 5 / 4);
  }

  @Test
  void preservesValueListsInACompactForm() {
    List<String> values =
        Stream.iterate(0, i -> i + 1).limit(1000).map("%020d"::formatted).toList();
    Domain domain =
        Domain.ofValues(DataType.TEXT, values)
            .union(Domain.ofValues(DataType.TEXT, List.of("", "a", "a\0")));
    assertThat(roundTrip(Domain.class, domain)).isEqualTo(domain);
    assertThat(roundTrip(Domain.class, domain.complement())).isEqualTo(domain.complement());
    assertThat(RecordCodec.encode(Domain.class, domain).remaining()).isLessThan(30_000);

    List<Expression> arguments =
        new ArrayList<>(List.of(new Expression.ColumnReference(0, DataType.TEXT)));
    values.forEach(value -> arguments.add(new Expression.Constant(value, DataType.TEXT)));
    Expression list = new Expression.Call("in", List.copyOf(arguments), DataType.BOOLEAN);
    assertThat(roundTrip(Expression.class, list)).isEqualTo(list);
    assertThat(RecordCodec.encode(Expression.class, list).remaining()).isLessThan(30_000);

    arguments.add(new Expression.Constant(1L, DataType.INTEGER));
    Expression mixedList = new Expression.Call("in", arguments, DataType.BOOLEAN);
    assertThat(roundTrip(Expression.class, mixedList)).isEqualTo(mixedList);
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

  record Original(long id, String name, Expression first, Expression second) {}

  record Renamed(long key, @Tag(3) Expression left, Expression right, @Tag(2) String label) {}

  record WithHint(
      long id,
      String name,
      @Tag(Tag.FIRST_HINT) List<Expression> hint,
      @Tag(3) Expression first,
      Expression second) {}

  record WithField(long id, String name, Expression first, Expression second, int limit) {}

  private static <T> T convertMessage(Record message, Class<T> type) {
    @SuppressWarnings("unchecked")
    Class<Record> messageType = (Class<Record>) message.getClass();
    return RecordCodec.decode(
        type, RecordCodec.encodeMessage(messageType, message).buffers().getFirst());
  }

  @Test
  void readsMessagesOfOtherDeclarations() {
    Expression shared = new Expression.ColumnReference(1, DataType.TEXT);
    Expression other = new Expression.ColumnReference(2, DataType.TEXT);
    var original = new Original(7, "a", shared, shared);
    var withHint = new WithHint(7, "a", List.of(other, shared, other), shared, shared);

    assertThat(convertMessage(original, Renamed.class))
        .isEqualTo(new Renamed(7, shared, shared, "a"));
    assertThat(convertMessage(withHint, Original.class)).isEqualTo(original);
    assertThat(convertMessage(withHint, WithHint.class)).isEqualTo(withHint);
    assertThat(convertMessage(original, WithField.class).limit()).isZero();
    assertThat(convertMessage(new WithField(7, "a", shared, shared, 0), Original.class))
        .isEqualTo(original);
    assertThatThrownBy(
            () -> convertMessage(new WithField(7, "a", shared, shared, 1), Original.class))
        .hasMessageContaining("tag 5 in Original");
  }

  @Test
  void refusesEveryTruncation() {
    ByteBuffer bytes = RecordCodec.encode(Golden.class, createGoldenMessage());
    for (int length = 0; length < bytes.remaining(); length++) {
      ByteBuffer prefix = bytes.slice(0, length);
      assertThatThrownBy(() -> RecordCodec.decode(Golden.class, prefix))
          .isInstanceOf(UncheckedIOException.class);
    }
  }

  record Golden(
      int count,
      double ratio,
      Map<String, Boolean> flags,
      List<Object> values,
      Expression list,
      Domain domain,
      ByteBuffer buffer) {}

  /** Has a value of each type whose form does not follow from its declaration. */
  private static Golden createGoldenMessage() {
    return new Golden(
        -2,
        -0.0,
        Map.of("a", true),
        Arrays.asList(
            300L,
            0.5,
            "é",
            null,
            new BigDecimal("-1.50"),
            new Interval(1, 2, 3),
            new VectorList(LongVector.of(new long[] {1})),
            List.of(1L),
            new byte[] {1},
            new long[] {2},
            new double[] {3},
            new int[] {4},
            VectorBuilder.buildVector(DataType.BIGINT, Arrays.asList(1000L, 1002L, null)),
            VectorBuilder.buildVector(DataType.DOUBLE, List.of(1.0)),
            VectorBuilder.buildVector(DataType.TEXT, List.of("ab", "c")),
            new ObjectVector(1, new Object[] {1L}, null),
            new Batch(2, List.of())),
        new Expression.Call(
            "in",
            List.of(
                new Expression.ColumnReference(0, DataType.BIGINT),
                new Expression.Constant(5L, DataType.BIGINT)),
            DataType.BOOLEAN),
        Domain.ofValues(DataType.TEXT, List.of("a")),
        ByteBuffer.wrap(new byte[] {9}));
  }

  /** Nodes of different releases exchange these bytes, so they must not change. */
  @Test
  void writesTheReleasedBytes() throws Exception {
    ByteBuffer bytes = RecordCodec.encode(Golden.class, createGoldenMessage());
    byte[] encoded = new byte[bytes.limit()];
    bytes.get(0, encoded);

    assertThat(Base64.getMimeEncoder().encodeToString(encoded))
        .isEqualToIgnoringWhitespace(
            """
            CwgDEQAAAAAAAACAGwoBYRABHCMLCNgEDAsRAAAAAAAA4D8MCxoCw6kMEAELIwoC/2oQBCQMCysI
            AhAEGAYsDAszCo6AgIAAAQAAAAEAAAAAAAAAAAA0DAs7CwgCDDwMC0IBAQwLSoyAgIAAAQAAAAIA
            AAAAAAAADAtSjICAgAABAAAAAAAAAAAACEAMC1qIgICAAAEAAAAEAAAADAtjCpeAgIAAAwAAAAAA
            AAAAAAAAAugD6gMAAAEAAAFkDAtjEo2AgIAAAQAAAAAAAAAAAPA/AGQMC2Mam4CAgAACAAAAAQAA
            AAAAAAABAQAAAAAAAwAAAGFiYwBkDAtjIwgCEwsIAgwUJGQMC2sIBBMUbAwkKyMKAmluEwsLEwgE
            FAwMFBsIARwjCAQkKwsICgwsJCwzEoyAgIAAAgAAAAABAAAAYQEANDqBgICAAAkM
            """);
    assertThat(RecordCodec.encode(Golden.class, RecordCodec.decode(Golden.class, bytes)))
        .isEqualTo(bytes);
    assertThat(UnknownFieldSet.parseFrom(encoded).getField(1).getGroupList()).hasSize(1);
  }
}
