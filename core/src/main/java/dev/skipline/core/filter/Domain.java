package dev.skipline.core.filter;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.SortKeys;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A set of values of one column: ascending ranges that neither overlap nor touch, and optionally
 * NULL. Equal sets are thus equal objects. Binary operations take two domains of the same class.
 */
public sealed interface Domain permits LongDomain, TextDomain {
  boolean includesNull();

  /** Returns the same ranges, with or without NULL. */
  Domain withNull(boolean includesNull);

  /** Returns every value that this domain lacks, counting NULL as a value. */
  Domain complement();

  Domain intersect(Domain other);

  Domain union(Domain other);

  int getRangeCount();

  /** Whether the domain has exactly one value besides, possibly, NULL. */
  boolean isSingleValue();

  default boolean isEmpty() {
    return !includesNull() && getRangeCount() == 0;
  }

  /** Whether the domain has every value and NULL. */
  default boolean isAll() {
    return includesNull() && getRangeCount() == 1 && complement().isEmpty();
  }

  default boolean contains(Domain other) {
    return intersect(other).equals(other);
  }

  /** Returns the set of boxed {@code values} of a type whose representation is not OBJECT. */
  static Domain ofValues(DataType type, Collection<? extends @Nullable Object> values) {
    boolean includesNull = values.stream().anyMatch(Objects::isNull);
    Stream<?> present = values.stream().filter(Objects::nonNull);
    Domain domain =
        switch (type.getRepresentation()) {
          case LONG -> LongDomain.ofKeys(present.mapToLong(value -> (Long) value).toArray());
          case DOUBLE ->
              LongDomain.ofKeys(
                  present.mapToLong(value -> SortKeys.fromDouble((Double) value)).toArray());
          case TEXT ->
              TextDomain.ofStrings(present.map(value -> ((String) value).getBytes(UTF_8)).toList());
          case OBJECT -> throw new IllegalArgumentException("type " + type + " has no domain");
        };
    return domain.withNull(includesNull);
  }

  /** Combines one or more domains in a balanced tree, which takes O(n log n) time for n ranges. */
  static Domain reduceDomains(List<? extends Domain> domains, BinaryOperator<Domain> operator) {
    int middle = domains.size() / 2;
    return middle == 0
        ? domains.getFirst()
        : operator.apply(
            reduceDomains(domains.subList(0, middle), operator),
            reduceDomains(domains.subList(middle, domains.size()), operator));
  }
}
