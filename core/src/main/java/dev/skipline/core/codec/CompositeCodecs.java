package dev.skipline.core.codec;

import static dev.skipline.core.codec.FieldInput.END_OF_GROUP;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Defaults;
import com.google.common.base.Throwables;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The codecs of types that have members. All but an enum are groups. */
final class CompositeCodecs {
  private static final int UNKNOWN = -1;

  /** The fields of a collection: one for each element, in order. */
  private static final int ELEMENT = 1;

  private static final int NULL_ELEMENT = 2;

  /** The fields of a map: each key, followed by its value unless that is null. */
  private static final int KEY = 1;

  private static final int VALUE = 2;

  private CompositeCodecs() {}

  /** An enum is the number of its constant. */
  @SuppressWarnings("EnumOrdinal") // The ordinal only indexes a local table.
  static Codec<Enum<?>> createEnumCodec(Class<?> type) {
    Object[] constants = requireNonNull(type.getEnumConstants());
    List<String> names = Arrays.stream(constants).map(value -> ((Enum<?>) value).name()).toList();
    int[] numbers = new int[constants.length];
    for (TaggedMember member : TaggedMember.listMembers(type)) {
      numbers[names.indexOf(((Field) member.declaration()).getName())] = member.number();
    }
    Int2IntMap ordinals = indexNumbers(numbers);
    return Codec.ofVarint(
        (output, value) -> output.fields.writeUInt32NoTag(numbers[value.ordinal()]),
        input -> (Enum<?>) constants[findIndex(ordinals, input.fields.readUInt32(), type)]);
  }

  /** A union has one field, whose number identifies the variant. */
  static Codec<Object> createUnionCodec(Class<?> type, List<TaggedMember> members) {
    Class<?>[] variants = members.stream().map(TaggedMember::declaration).toArray(Class<?>[]::new);
    Codec<?>[] codecs =
        Arrays.stream(variants).map(RecordCodec::getMemberCodec).toArray(Codec<?>[]::new);
    int[] numbers = members.stream().mapToInt(TaggedMember::number).toArray();
    Int2IntMap indexes = indexNumbers(numbers);
    return Codec.ofGroup(
        (output, value) -> {
          for (int index = 0; index < variants.length; index++) {
            if (variants[index].isInstance(value)) {
              codecs[index].writeField(output, numbers[index], value);
              return;
            }
          }
          throw new IllegalArgumentException("no message codec for value of " + value.getClass());
        },
        input -> {
          Object value = codecs[findIndex(indexes, input.readFieldNumber(), type)].readValue(input);
          if (input.readFieldNumber() != END_OF_GROUP) {
            throw new IOException("a " + type.getSimpleName() + " has two variants");
          }
          return value;
        });
  }

  /** A record has a field for each component but those that are null or a primitive's zero. */
  static <T> Codec<T> createRecordCodec(Class<T> type) {
    RecordComponent[] components = type.getRecordComponents();
    int[] numbers =
        TaggedMember.listMembers(type).stream().mapToInt(TaggedMember::number).toArray();
    Int2IntMap indexes = indexNumbers(numbers);
    Method[] accessors = new Method[components.length];
    Class<?>[] componentTypes = new Class<?>[components.length];
    @Nullable Object[] defaults = new Object[components.length];
    Codec<?>[] codecs = new Codec<?>[components.length];
    for (int i = 0; i < components.length; i++) {
      accessors[i] = components[i].getAccessor();
      accessors[i].setAccessible(true);
      componentTypes[i] = components[i].getType();
      defaults[i] = Defaults.defaultValue(componentTypes[i]);
      codecs[i] = RecordCodec.getMemberCodec(components[i].getGenericType());
    }
    Constructor<T> constructor =
        callReflectively(() -> type.getDeclaredConstructor(componentTypes));
    constructor.setAccessible(true);
    return Codec.ofGroup(
        (output, record) -> {
          for (int i = 0; i < codecs.length; i++) {
            Method accessor = accessors[i];
            Object value = callReflectively(() -> accessor.invoke(record));
            if (value != null && (defaults[i] == null || !value.equals(defaults[i]))) {
              int hintCount = numbers[i] < Tag.FIRST_HINT ? 0 : 1;
              output.hintDepth += hintCount;
              codecs[i].writeField(output, numbers[i], value);
              output.hintDepth -= hintCount;
            }
          }
        },
        input -> {
          @Nullable Object[] arguments = defaults.clone();
          for (int number; (number = input.readFieldNumber()) != END_OF_GROUP; ) {
            int hintCount = number < Tag.FIRST_HINT ? 0 : 1;
            if (hintCount > 0 && !indexes.containsKey(number)) {
              input.fields.skipField(input.fields.getLastTag());
              continue;
            }
            int index = findIndex(indexes, number, type);
            input.hintDepth += hintCount;
            arguments[index] = codecs[index].readValue(input);
            input.hintDepth -= hintCount;
          }
          return callReflectively(() -> constructor.newInstance(arguments));
        });
  }

  static Codec<Collection<@Nullable Object>> createCollectionCodec(
      Type elementType, Supplier<Collection<@Nullable Object>> factory) {
    Codec<?> elementCodec = RecordCodec.getMemberCodec(elementType);
    return Codec.ofGroup(
        (output, elements) -> {
          for (Object element : elements) {
            if (element == null) {
              output.fields.writeBool(NULL_ELEMENT, true);
            } else {
              elementCodec.writeField(output, ELEMENT, element);
            }
          }
        },
        input -> {
          Collection<@Nullable Object> elements = factory.get();
          for (int number; (number = input.readFieldNumber()) != END_OF_GROUP; ) {
            if (number == ELEMENT) {
              elements.add(elementCodec.readValue(input));
            } else {
              input.fields.readBool();
              elements.add(null);
            }
          }
          return elements;
        });
  }

  static Codec<Object> createArrayCodec(Class<?> elementType) {
    return createCollectionCodec(elementType, ArrayList::new)
        .adaptType(
            array ->
                new AbstractList<@Nullable Object>() {
                  @Override
                  public @Nullable Object get(int index) {
                    return Array.get(array, index);
                  }

                  @Override
                  public int size() {
                    return Array.getLength(array);
                  }
                },
            elements -> {
              Object array = Array.newInstance(elementType, elements.size());
              int index = 0;
              for (Object element : elements) {
                Array.set(array, index++, element);
              }
              return array;
            });
  }

  static Codec<Map<Object, @Nullable Object>> createMapCodec(Type keyType, Type valueType) {
    Codec<?> keyCodec = RecordCodec.getMemberCodec(keyType);
    Codec<?> valueCodec = RecordCodec.getMemberCodec(valueType);
    return Codec.ofGroup(
        (output, map) -> {
          for (Map.Entry<Object, @Nullable Object> entry : map.entrySet()) {
            keyCodec.writeField(output, KEY, entry.getKey());
            Object value = entry.getValue();
            if (value != null) {
              valueCodec.writeField(output, VALUE, value);
            }
          }
        },
        input -> {
          Map<Object, @Nullable Object> map = new LinkedHashMap<>();
          int number = input.readFieldNumber();
          while (number == KEY) {
            Object key = keyCodec.readValue(input);
            Object value = null;
            number = input.readFieldNumber();
            if (number == VALUE) {
              value = valueCodec.readValue(input);
              number = input.readFieldNumber();
            }
            map.put(key, value);
          }
          return map;
        });
  }

  private static Int2IntMap indexNumbers(int[] numbers) {
    Int2IntMap indexes = new Int2IntOpenHashMap();
    for (int index = 0; index < numbers.length; index++) {
      indexes.put(numbers[index], index);
    }
    return indexes;
  }

  private static int findIndex(Int2IntMap indexes, int number, Class<?> type) {
    int index = indexes.getOrDefault(number, UNKNOWN);
    if (index == UNKNOWN) {
      throw FieldInput.createUnknownTagFailure(type, number);
    }
    return index;
  }

  private interface ReflectiveCall<T extends @Nullable Object> {
    T call() throws ReflectiveOperationException;
  }

  private static <T extends @Nullable Object> T callReflectively(ReflectiveCall<T> call) {
    try {
      return call.call();
    } catch (ReflectiveOperationException failure) {
      Throwables.throwIfUnchecked(Objects.requireNonNullElse(failure.getCause(), failure));
      throw new IllegalStateException(failure);
    }
  }
}
