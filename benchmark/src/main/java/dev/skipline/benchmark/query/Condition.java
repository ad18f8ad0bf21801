package dev.skipline.benchmark.query;

import dev.skipline.benchmark.data.Field;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A predicate on generated fields. Literals are codes; see {@link ValueType}. */
public sealed interface Condition {
  record In(Field field, List<Long> codes) implements Condition {}

  record NotEqual(Field field, long code) implements Condition {}

  /** Inclusive bounds on a numeric field; null is unbounded. */
  record Range(Field field, @Nullable Long minimum, @Nullable Long maximum) implements Condition {}

  /** LIKE 'fragment%' if {@code isPrefix}, otherwise LIKE '%fragment%'. Has no wildcard inside. */
  record Like(Field field, String fragment, boolean isPrefix) implements Condition {}

  record NotNull(Field field) implements Condition {}

  record Or(Condition left, Condition right) implements Condition {}

  static Condition ofEqual(Field field, long code) {
    return new In(field, List.of(code));
  }

  default Stream<Field> listFields() {
    return switch (this) {
      case In in -> Stream.of(in.field());
      case NotEqual notEqual -> Stream.of(notEqual.field());
      case Range range -> Stream.of(range.field());
      case Like like -> Stream.of(like.field());
      case NotNull notNull -> Stream.of(notNull.field());
      case Or or -> Stream.concat(or.left().listFields(), or.right().listFields());
    };
  }
}
