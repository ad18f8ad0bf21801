package dev.skipline.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Primitives;
import com.google.protobuf.WireFormat;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.type.Interval;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorList;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The binary form of messages between nodes: the Protocol Buffers encoding, with field numbers from
 * {@link Tag}. Declared types drive it, so input never names a class. It supports records, sealed
 * interfaces, enums, lists, sets, maps, arrays, primitives, strings and boxed SQL values, all
 * nullable. Vectors and primitive arrays are bytes fields. The form must not be stored.
 */
public final class RecordCodec {
  public static final int MAX_MESSAGE_BYTES = 1 << 30;

  private static final int ARRAY_OVERHEAD_BYTES = 16;

  /** The types whose objects a message holds once, however often they occur in it. */
  private static final Set<Class<?>> SHARED_TYPES =
      Set.of(Expression.class, Filter.class, Domain.class);

  /** The variants of a field of type Object, numbered from 1. Add new ones last. */
  private static final List<Class<?>> BOXED_TYPES =
      List.of(
          Long.class,
          Double.class,
          String.class,
          BigDecimal.class,
          Interval.class,
          VectorList.class,
          List.class,
          byte[].class,
          long[].class,
          double[].class,
          int[].class,
          Vector.class,
          Batch.class);

  private static final Map<Type, Codec<?>> CODECS = new ConcurrentHashMap<>();

  private record Decimal(byte[] unscaledValue, int scale) {}

  static {
    Codec<Integer> integer =
        Codec.ofVarint(
            (output, value) -> output.fields.writeSInt32NoTag(value),
            input -> input.fields.readSInt32());
    Codec<byte[]> bytes =
        Codec.of(
            WireFormat.WIRETYPE_LENGTH_DELIMITED,
            (output, value) -> {
              output.fields.writeByteArrayNoTag(value);
              output.addOverhead(ARRAY_OVERHEAD_BYTES);
            },
            input -> input.fields.readByteArray());
    Codec<String> string =
        bytes.adaptType(value -> value.getBytes(UTF_8), value -> new String(value, UTF_8));
    addCodec(Integer.class, integer);
    addCodec(Byte.class, integer.adaptType(Byte::intValue, Integer::byteValue));
    addCodec(
        Character.class, integer.adaptType(value -> (int) value, value -> (char) value.intValue()));
    addCodec(
        Boolean.class,
        Codec.ofVarint(
            (output, value) -> output.fields.writeBoolNoTag(value),
            input -> input.fields.readBool()));
    addCodec(
        Long.class,
        Codec.ofVarint(
            (output, value) -> output.fields.writeSInt64NoTag(value),
            input -> input.fields.readSInt64()));
    addCodec(
        Double.class,
        Codec.of(
            WireFormat.WIRETYPE_FIXED64,
            (output, value) -> output.fields.writeDoubleNoTag(value),
            input -> input.fields.readDouble()));
    addCodec(byte[].class, bytes);
    addCodec(String.class, string);
    addCodec(UUID.class, string.adaptType(UUID::toString, UUID::fromString));
    addCodec(
        BigDecimal.class,
        getTypedCodec(Decimal.class)
            .adaptType(
                value -> new Decimal(value.unscaledValue().toByteArray(), value.scale()),
                value -> new BigDecimal(new BigInteger(value.unscaledValue()), value.scale())));
    // A buffer is decoded as a view of the message instead of a copy.
    addCodec(ByteBuffer.class, Codec.ofLeaf(FieldOutput::writeBuffer, ByteBuffer::slice));
    addCodec(int[].class, ArrayCodec.INTS.toCodec());
    addCodec(long[].class, ArrayCodec.LONGS.toCodec());
    addCodec(double[].class, ArrayCodec.DOUBLES.toCodec());
    addCodec(LongVector.class, VectorCodecs.LONG);
    addCodec(DoubleVector.class, VectorCodecs.DOUBLE);
    addCodec(TextVector.class, VectorCodecs.TEXT);
    addCodec(ObjectVector.class, VectorCodecs.createObjectCodec());
    addCodec(VectorList.class, VectorCodecs.createListCodec());
    CODECS.put(List.class, CompositeCodecs.createCollectionCodec(Object.class, ArrayList::new));
    addCodec(
        Object.class,
        CompositeCodecs.createUnionCodec(
            Object.class,
            BOXED_TYPES.stream()
                .map(type -> new TaggedMember(BOXED_TYPES.indexOf(type) + 1, type))
                .toList()));
    addCodec(TextDomain.class, ValueListCodecs.TEXT_DOMAIN);
    addCodec(Expression.Call.class, ValueListCodecs.createCallCodec());
  }

  private RecordCodec() {}

  /** Returns one buffer, whose bytes are equal for equal values. */
  public static <T> ByteBuffer encode(Class<T> type, T value) {
    FieldOutput output = new FieldOutput(null);
    output.writeRoot(FieldOutput.BODY_FIELD, type, value);
    return output.finish();
  }

  /** Like {@link #encode}, but holds shared objects once and never copies a large buffer. */
  public static <T> EncodedMessage encodeMessage(Class<T> type, T value) {
    return MessagePrefix.NONE.encodeMessage(type, value);
  }

  public static <T> T decode(Class<T> type, ByteBuffer input) {
    return new FieldInput(input).readRoot(type);
  }

  private static <T> void addCodec(Class<T> type, Codec<T> codec) {
    CODECS.put(type, codec);
  }

  static Codec<?> getCodec(Type type) {
    Codec<?> codec = CODECS.get(type);
    return codec != null ? codec : CODECS.computeIfAbsent(type, RecordCodec::createCodec);
  }

  /** Defers creating a member's codec, because types can be recursive. */
  static Codec<?> getMemberCodec(Type type) {
    Codec<?> existing = CODECS.get(type instanceof Class<?> plain ? Primitives.wrap(plain) : type);
    if (existing != null) {
      return existing;
    }
    return deferCodec(type);
  }

  @SuppressWarnings("unchecked") // Callers select the codec by the value's declared type.
  private static Codec<Object> deferCodec(Type type) {
    return Codec.ofDeferred(() -> (Codec<Object>) getCodec(type));
  }

  @SuppressWarnings("unchecked") // The codec of a class handles its instances.
  static <T> Codec<T> getTypedCodec(Class<T> type) {
    return (Codec<T>) getMemberCodec(type);
  }

  private static Codec<?> createCodec(Type type) {
    return switch (type) {
      case ParameterizedType generic when generic.getRawType().equals(List.class) ->
          CompositeCodecs.createCollectionCodec(
              generic.getActualTypeArguments()[0], ArrayList::new);
      case ParameterizedType generic when generic.getRawType().equals(Set.class) ->
          CompositeCodecs.createCollectionCodec(
              generic.getActualTypeArguments()[0], LinkedHashSet::new);
      case ParameterizedType generic when generic.getRawType().equals(Map.class) ->
          CompositeCodecs.createMapCodec(
              generic.getActualTypeArguments()[0], generic.getActualTypeArguments()[1]);
      case Class<?> plain when plain.isArray() ->
          CompositeCodecs.createArrayCodec(requireNonNull(plain.getComponentType()));
      case Class<?> plain when plain.isEnum() -> CompositeCodecs.createEnumCodec(plain);
      case Class<?> plain when plain.isRecord() -> CompositeCodecs.createRecordCodec(plain);
      case Class<?> plain when plain.isSealed() -> {
        Codec<Object> union =
            CompositeCodecs.createUnionCodec(plain, TaggedMember.listMembers(plain));
        yield SHARED_TYPES.contains(plain) ? union.shareValues() : union;
      }
      default -> throw new IllegalArgumentException("no message codec for type " + type);
    };
  }
}
