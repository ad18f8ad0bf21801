package dev.skipline.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.primitives.Primitives;
import dev.skipline.core.type.Interval;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of messages between nodes. Declared types drive it, so input never names a class.
 * It supports records, sealed interfaces, enums, lists, sets, maps, arrays, primitives, strings and
 * boxed SQL values, all nullable. The form follows the declarations and must not be stored.
 */
public final class RecordCodec {
  public static final int MAX_MESSAGE_BYTES = 1 << 30;

  private static final Codec<String> STRING =
      new Codec<>(
          (output, value) -> {
            byte[] bytes = value.getBytes(UTF_8);
            output.reserveBytes(4L + bytes.length).putInt(bytes.length).put(bytes);
          },
          input -> new String(ArrayCodec.BYTES.readArray(input), UTF_8));

  /** Has the form of a byte array, but is decoded as a view of the message instead of a copy. */
  private static final Codec<ByteBuffer> BUFFER =
      new Codec<>(
          (output, value) ->
              output
                  .reserveBytes(4L + value.remaining())
                  .putInt(value.remaining())
                  .put(value.slice()),
          input -> {
            int length = input.getInt();
            ByteBuffer value = input.slice(input.position(), length);
            input.position(input.position() + length);
            return value;
          });

  private static final Map<Type, Codec<?>> CODECS = new ConcurrentHashMap<>();

  static {
    Codec<byte[]> bytes = ArrayCodec.BYTES.toCodec();
    addCodec(
        Boolean.class,
        new Codec<>((output, value) -> output.writeByte(value ? 1 : 0), input -> input.get() != 0));
    addCodec(Byte.class, new Codec<>((output, value) -> output.writeByte(value), ByteBuffer::get));
    addCodec(
        Character.class,
        new Codec<>((output, value) -> output.writeInt(value), input -> (char) input.getInt()));
    addCodec(Integer.class, new Codec<>(MessageWriter::writeInt, ByteBuffer::getInt));
    addCodec(Long.class, new Codec<>(MessageWriter::writeLong, ByteBuffer::getLong));
    addCodec(
        Double.class,
        new Codec<>(
            (output, value) -> output.writeLong(Double.doubleToRawLongBits(value)),
            ByteBuffer::getDouble));
    addCodec(String.class, STRING);
    addCodec(
        UUID.class,
        new Codec<>(
            (output, value) -> STRING.writeValue(output, value.toString()),
            input -> UUID.fromString(STRING.readValue(input))));
    addCodec(
        BigDecimal.class,
        new Codec<>(
            (output, value) -> {
              bytes.writeValue(output, value.unscaledValue().toByteArray());
              output.writeInt(value.scale());
            },
            input -> new BigDecimal(new BigInteger(bytes.readValue(input)), input.getInt())));
    addCodec(byte[].class, bytes);
    addCodec(ByteBuffer.class, BUFFER);
    addCodec(int[].class, ArrayCodec.INTS.toCodec());
    addCodec(long[].class, ArrayCodec.LONGS.toCodec());
    addCodec(double[].class, ArrayCodec.DOUBLES.toCodec());
    addCodec(LongVector.class, VectorCodecs.LONG);
    addCodec(DoubleVector.class, VectorCodecs.DOUBLE);
    addCodec(TextVector.class, VectorCodecs.TEXT);
    CODECS.put(List.class, createCollectionCodec(Object.class, ArrayList::new));
    addCodec(
        Object.class,
        createUnionCodec(
            List.of(
                Long.class,
                Double.class,
                String.class,
                BigDecimal.class,
                Interval.class,
                List.class,
                byte[].class,
                long[].class,
                double[].class,
                int[].class,
                Vector.class,
                Batch.class)));
  }

  private RecordCodec() {}

  public static <T> ByteBuffer encode(Class<T> type, T value) {
    MessageWriter output = new MessageWriter();
    getCodec(type).writeValue(output, value);
    return output.finish();
  }

  public static <T> T decode(Class<T> type, ByteBuffer input) {
    return type.cast(getCodec(type).readValue(input.slice().order(ByteOrder.LITTLE_ENDIAN)));
  }

  private static <T> void addCodec(Class<T> type, Codec<T> codec) {
    CODECS.put(type, codec);
  }

  private static Codec<?> getCodec(Type type) {
    Codec<?> codec = CODECS.get(type);
    return codec != null ? codec : CODECS.computeIfAbsent(type, RecordCodec::createCodec);
  }

  /** Defers creating a member's codec, because types can be recursive. */
  private static Codec<?> getMemberCodec(Type type) {
    Codec<?> existing = CODECS.get(type instanceof Class<?> plain ? Primitives.wrap(plain) : type);
    if (existing != null) {
      return existing;
    }
    Supplier<Codec<?>> codec = Suppliers.memoize(() -> getCodec(type));
    return new Codec<Object>(
        (output, value) -> codec.get().writeValue(output, value),
        input -> codec.get().readValue(input));
  }

  private static Codec<?> createCodec(Type type) {
    return switch (type) {
      case ParameterizedType generic when generic.getRawType().equals(List.class) ->
          createCollectionCodec(generic.getActualTypeArguments()[0], ArrayList::new);
      case ParameterizedType generic when generic.getRawType().equals(Set.class) ->
          createCollectionCodec(generic.getActualTypeArguments()[0], LinkedHashSet::new);
      case ParameterizedType generic when generic.getRawType().equals(Map.class) ->
          createMapCodec(generic.getActualTypeArguments());
      case Class<?> plain when plain.isArray() ->
          createArrayCodec(requireNonNull(plain.getComponentType()));
      case Class<?> plain when plain.isEnum() ->
          createEnumCodec(List.of(requireNonNull(plain.getEnumConstants())));
      case Class<?> plain when plain.isRecord() -> createRecordCodec(plain);
      case Class<?> plain when plain.isSealed() ->
          createUnionCodec(
              Arrays.stream(plain.getPermittedSubclasses())
                  .sorted(Comparator.comparing(Class::getName))
                  .toList());
      default -> throw new IllegalArgumentException("no message codec for type " + type);
    };
  }

  private static Codec<Object> createEnumCodec(List<?> constants) {
    return new Codec<>(
        (output, value) -> output.writeByte(constants.indexOf(value)),
        input -> constants.get(Byte.toUnsignedInt(input.get())));
  }

  private static Codec<Object> createUnionCodec(List<Class<?>> variants) {
    List<Codec<?>> codecs = variants.stream().<Codec<?>>map(RecordCodec::getMemberCodec).toList();
    return new Codec<>(
        (output, value) -> {
          for (int tag = 0; tag < variants.size(); tag++) {
            if (variants.get(tag).isInstance(value)) {
              output.writeByte(tag);
              codecs.get(tag).writeValue(output, value);
              return;
            }
          }
          throw new IllegalArgumentException("no message codec for value of " + value.getClass());
        },
        input -> codecs.get(input.get()).readValue(input));
  }

  private static Codec<Object> createRecordCodec(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Method[] accessors = new Method[components.length];
    Class<?>[] componentTypes = new Class<?>[components.length];
    Codec<?>[] codecs = new Codec<?>[components.length];
    for (int i = 0; i < components.length; i++) {
      accessors[i] = components[i].getAccessor();
      accessors[i].setAccessible(true);
      componentTypes[i] = components[i].getType();
      codecs[i] = getMemberCodec(components[i].getGenericType());
    }
    Constructor<?> constructor;
    try {
      constructor = type.getDeclaredConstructor(componentTypes);
    } catch (NoSuchMethodException failure) {
      throw unwrapFailure(failure);
    }
    constructor.setAccessible(true);
    return new Codec<>(
        (output, value) -> {
          try {
            for (int i = 0; i < codecs.length; i++) {
              codecs[i].writeNullable(output, accessors[i].invoke(value));
            }
          } catch (ReflectiveOperationException failure) {
            throw unwrapFailure(failure);
          }
        },
        input -> {
          Object[] arguments = new Object[codecs.length];
          for (int i = 0; i < codecs.length; i++) {
            arguments[i] = codecs[i].readNullable(input);
          }
          try {
            return constructor.newInstance(arguments);
          } catch (ReflectiveOperationException failure) {
            throw unwrapFailure(failure);
          }
        });
  }

  private static RuntimeException unwrapFailure(ReflectiveOperationException failure) {
    Throwables.throwIfUnchecked(Objects.requireNonNullElse(failure.getCause(), failure));
    return new IllegalStateException(failure);
  }

  private static Codec<Collection<@Nullable Object>> createCollectionCodec(
      Type elementType, Supplier<Collection<@Nullable Object>> factory) {
    Codec<?> elementCodec = getMemberCodec(elementType);
    return new Codec<>(
        (output, elements) -> {
          output.writeInt(elements.size());
          for (Object element : elements) {
            elementCodec.writeNullable(output, element);
          }
        },
        input -> {
          Collection<@Nullable Object> elements = factory.get();
          for (int remaining = input.getInt(); remaining > 0; remaining--) {
            elements.add(elementCodec.readNullable(input));
          }
          return elements;
        });
  }

  private static Codec<Object> createArrayCodec(Class<?> elementType) {
    Codec<?> elementCodec = getMemberCodec(elementType);
    return new Codec<>(
        (output, array) -> {
          output.writeInt(Array.getLength(array));
          for (int i = 0; i < Array.getLength(array); i++) {
            elementCodec.writeNullable(output, Array.get(array, i));
          }
        },
        input -> {
          int length = Objects.checkIndex(input.getInt(), input.remaining() + 1);
          Object array = Array.newInstance(elementType, length);
          for (int i = 0; i < length; i++) {
            Array.set(array, i, elementCodec.readNullable(input));
          }
          return array;
        });
  }

  private static Codec<Map<Object, @Nullable Object>> createMapCodec(Type[] typeArguments) {
    Codec<?> keyCodec = getMemberCodec(typeArguments[0]);
    Codec<?> valueCodec = getMemberCodec(typeArguments[1]);
    return new Codec<>(
        (output, map) -> {
          output.writeInt(map.size());
          map.forEach((key, value) -> {
            keyCodec.writeValue(output, key);
            valueCodec.writeNullable(output, value);
          });
        },
        input -> {
          Map<Object, @Nullable Object> map = new LinkedHashMap<>();
          for (int remaining = input.getInt(); remaining > 0; remaining--) {
            map.put(keyCodec.readValue(input), valueCodec.readNullable(input));
          }
          return map;
        });
  }
}
