package dev.skipline.engine.plan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.type.DataType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A function that only the broker can evaluate, row by row on boxed values, because it reads the
 * session or the catalog, runs a subquery or has a side effect.
 *
 * @param parameterTypes UNKNOWN accepts any type, and an array of UNKNOWN any array
 * @param requiredCount the number of leading parameters that must be given
 * @param strict whether a NULL argument gives NULL without a call of {@code body}
 * @param isVolatile whether each row needs its own call, even with constant arguments
 */
public record BrokerFunction(
    List<DataType> parameterTypes,
    int requiredCount,
    DataType resultType,
    boolean strict,
    boolean isVolatile,
    Body body) {
  /** Computes one result. */
  public interface Body {
    @Nullable Object computeValue(Arguments arguments);
  }

  /** The boxed arguments of one call. The typed getters require a value that is not NULL. */
  public record Arguments(List<@Nullable Object> values) {
    public boolean hasValue(int index) {
      return index < values.size() && values.get(index) != null;
    }

    public long getLong(int index) {
      return (Long) requireNonNull(values.get(index));
    }

    public double getDouble(int index) {
      return (Double) requireNonNull(values.get(index));
    }

    public String getText(int index) {
      return (String) requireNonNull(values.get(index));
    }

    public List<?> getArray(int index) {
      return (List<?>) requireNonNull(values.get(index));
    }
  }

  /** Returns a strict function that is not volatile and requires all its arguments. */
  public static BrokerFunction of(DataType resultType, Body body, DataType... parameterTypes) {
    return new BrokerFunction(
        List.of(parameterTypes), parameterTypes.length, resultType, true, false, body);
  }

  public BrokerFunction withRequiredCount(int count) {
    return new BrokerFunction(parameterTypes, count, resultType, strict, isVolatile, body);
  }

  public BrokerFunction asNonStrict() {
    return new BrokerFunction(parameterTypes, requiredCount, resultType, false, isVolatile, body);
  }

  public BrokerFunction asVolatile() {
    return new BrokerFunction(parameterTypes, requiredCount, resultType, strict, true, body);
  }

  /** Calls the body, which may return a {@link Boolean} or {@link Integer} for a LONG type. */
  public @Nullable Object computeValue(List<@Nullable Object> arguments) {
    return strict && arguments.stream().anyMatch(Objects::isNull)
        ? null
        : boxValue(body.computeValue(new Arguments(arguments)));
  }

  /** Converts a {@link Boolean} or {@link Integer} to the boxed form of its SQL type. */
  public static @Nullable Object boxValue(@Nullable Object value) {
    return switch (value) {
      case Boolean flag -> flag ? 1L : 0L;
      case Integer number -> number.longValue();
      case null, default -> value;
    };
  }
}
