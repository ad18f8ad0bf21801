package dev.skipline.catalog.state;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.core.type.Interval;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.StdConverter;

/** A boxed SQL value that keeps its class and every bit. At most one field is set; none is NULL. */
record StoredValue(
    @Nullable Long integer,
    @Nullable Long doubleBits,
    @Nullable String text,
    @Nullable String numeric,
    @Nullable Interval interval,
    @Nullable List<StoredValue> array) {
  static StoredValue of(@Nullable Object value) {
    StoredValue stored =
        new StoredValue(
            value instanceof Long integer ? integer : null,
            value instanceof Double real ? Long.valueOf(Double.doubleToRawLongBits(real)) : null,
            value instanceof String text ? text : null,
            value instanceof BigDecimal numeric ? numeric.toString() : null,
            value instanceof Interval interval ? interval : null,
            value instanceof List<?> array ? array.stream().map(StoredValue::of).toList() : null);
    checkArgument(Objects.equals(stored.toBoxed(), value), "constant %s cannot be stored", value);
    return stored;
  }

  @Nullable Object toBoxed() {
    if (doubleBits != null) {
      return Double.longBitsToDouble(doubleBits);
    }
    if (numeric != null) {
      return new BigDecimal(numeric);
    }
    if (array != null) {
      List<@Nullable Object> elements = new ArrayList<>();
      array.forEach(element -> elements.add(element.toBoxed()));
      return elements;
    }
    return Stream.of(integer, text, interval).filter(Objects::nonNull).findFirst().orElse(null);
  }

  static final class Encoder extends StdConverter<Object, StoredValue> {
    @Override
    public StoredValue convert(Object value) {
      return of(value);
    }
  }

  static final class Decoder extends StdConverter<StoredValue, Object> {
    @Override
    public @Nullable Object convert(StoredValue value) {
      return value.toBoxed();
    }
  }
}
