package dev.skipline.planner.binder;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import java.util.List;
import java.util.Objects;

/**
 * The type that PostgreSQL gives a string, or the elements of an array of strings. It decides
 * whether trailing spaces count. It is tracked beside the bound expression, whose own type is
 * mostly TEXT, because casts in the expression would prevent pruning and the matching of rollups.
 */
enum StringType {
  TEXT(DataType.TEXT),
  VARCHAR(DataType.UNLIMITED_VARCHAR),
  BPCHAR(DataType.UNLIMITED_CHAR),
  NAME(DataType.NAME),
  /** An untyped literal or parameter, or a value that is no string. */
  NONE(DataType.TEXT);

  @SuppressWarnings("ImmutableEnumChecker") // Every DataType is an immutable value.
  private final DataType dataType;

  StringType(DataType dataType) {
    this.dataType = dataType;
  }

  static StringType of(DataType type) {
    DataType scalarType = Objects.requireNonNullElse(type.elementType(), type);
    if (scalarType.kind() != TypeKind.TEXT) {
      return NONE;
    }
    if (scalarType.equals(NAME.dataType)) {
      return NAME;
    }
    if (scalarType.hasBlankPadding()) {
      return BPCHAR;
    }
    return scalarType.precision() > 0 || scalarType.equals(VARCHAR.dataType) ? VARCHAR : TEXT;
  }

  /**
   * The first of {@code types} wins, unless another does not convert to it implicitly, as NAME does
   * not to VARCHAR or BPCHAR.
   */
  static StringType findCommonType(List<StringType> types) {
    StringType first = types.stream().filter(type -> type != NONE).findFirst().orElse(TEXT);
    return first != TEXT && types.contains(NAME) ? NAME : first;
  }

  /** Returns the operand type of the comparison operator for this type and {@code other}. */
  StringType findComparisonType(StringType other) {
    return (this == BPCHAR || other == BPCHAR) && yieldsToBpchar() && other.yieldsToBpchar()
        ? BPCHAR
        : TEXT;
  }

  private boolean yieldsToBpchar() {
    return this != TEXT && this != NAME;
  }

  /** Returns {@code type} with this type in place of its string type, if it has one. */
  DataType applyTo(DataType type) {
    if (of(type) == NONE) {
      return type;
    }
    return type.elementType() == null ? dataType : DataType.ofArray(dataType);
  }
}
