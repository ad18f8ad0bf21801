package dev.skipline.core.expression;

import static dev.skipline.core.type.TypeKind.DECIMAL;
import static dev.skipline.core.type.TypeKind.NUMERIC;
import static dev.skipline.core.type.TypeKind.TEXT;
import static dev.skipline.core.type.TypeKind.TIMESTAMPTZ;
import static dev.skipline.core.type.TypeKind.UNKNOWN;

import com.google.common.base.CharMatcher;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expression.Parameter;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.ZoneOffsets;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/** Creates casts and resolves untyped literals, for one time zone and statement time. */
final class CastBinder {
  private final ZoneOffsets zone;
  private final Constant zoneName;
  private final Constant now;
  private final AtomicBoolean hasReadCurrentTime;
  private final TextFormat format;
  private final BiConsumer<Expression, DataType> literalListener;

  CastBinder(ZoneOffsets zone, ZoneOffsets literalZone, long nowMicros) {
    this(zone, new TextFormat(literalZone), nowMicros, (_, _) -> {}, new AtomicBoolean());
  }

  private CastBinder(
      ZoneOffsets zone,
      TextFormat format,
      long nowMicros,
      BiConsumer<Expression, DataType> literalListener,
      AtomicBoolean hasReadCurrentTime) {
    this.hasReadCurrentTime = hasReadCurrentTime;
    this.zone = zone;
    zoneName = new Constant(zone.getCanonicalId(), DataType.TEXT);
    now = new Constant(nowMicros, DataType.TIMESTAMPTZ);
    this.format = format;
    this.literalListener = literalListener;
  }

  CastBinder withLiteralListener(BiConsumer<Expression, DataType> listener) {
    return new CastBinder(
        zone,
        format,
        (Long) Objects.requireNonNull(now.value()),
        literalListener.andThen(listener),
        hasReadCurrentTime);
  }

  CastBinder withLiteralZone(ZoneOffsets literalZone) {
    return new CastBinder(zone, literalZone, (Long) Objects.requireNonNull(now.value()));
  }

  static Expression foldCall(String name, List<Expression> arguments, DataType type) {
    return Expressions.foldCall(new Call(name, List.copyOf(arguments), type));
  }

  /** Returns a constant of the narrowest DECIMAL that holds {@code value}, or of NUMERIC. */
  static Constant createNumeric(BigDecimal value) {
    DataType type =
        Decimals.selectType(
            value.signum() == 0 ? 0 : value.precision() - value.scale(), value.scale());
    return new Constant(
        type.kind() == DECIMAL ? (Object) value.unscaledValue().longValue() : value, type);
  }

  ZoneOffsets getZone() {
    return zone;
  }

  Constant getZoneName() {
    return zoneName;
  }

  Constant getNow() {
    hasReadCurrentTime.set(true);
    return now;
  }

  boolean hasReadCurrentTime() {
    return hasReadCurrentTime.get();
  }

  Expression createCast(Expression operand, DataType target) {
    DataType source = operand.type();
    if (source.equals(target)) {
      return operand;
    }
    Expression bound = InfiniteBounds.castBound(operand, target);
    if (bound != null) {
      return bound;
    }
    if (source.kind() == UNKNOWN && !(operand instanceof ColumnReference)) {
      DataType parsedType = target.kind() == TEXT ? DataType.TEXT : target;
      literalListener.accept(operand, parsedType);
      return createCast(resolveUnknown(operand, parsedType), target);
    }
    if (!TypeRules.isCastable(source, target)) {
      throw SqlException.of(SqlState.CANNOT_COERCE, "cannot cast type %s to %s", source, target);
    }
    if (operand instanceof Constant constant && TypeRules.isBinaryCompatible(source, target)) {
      return new Constant(constant.value(), target);
    }
    if (source.kind() == TIMESTAMPTZ
        && (target.kind().isDateTime() || target.kind() == TypeKind.TIME)) {
      return createCast(
          foldCall("timezone", List.of(zoneName, operand), DataType.TIMESTAMP), target);
    }
    if (target.kind() == TIMESTAMPTZ && source.kind().isDateTime()) {
      return foldCall(
          "timezone", List.of(zoneName, createCast(operand, DataType.TIMESTAMP)), target);
    }
    return foldCall(
        "cast",
        dependsOnZone(source) || dependsOnZone(target)
            ? List.of(operand, zoneName)
            : List.of(operand),
        target);
  }

  /** Casts an operand of a kernel that looks at representations only, omitting a no-op cast. */
  Expression coerceOperand(Expression operand, DataType target) {
    return TypeRules.isBinaryCompatible(operand.type(), target)
        ? operand
        : createCast(operand, target);
  }

  /**
   * Gives each untyped operand the type of the others. Beside a DECIMAL, an integer constant
   * becomes a DECIMAL of just its own digits, so that more results fit 18 digits.
   */
  List<Expression> resolveOperands(List<Expression> operands) {
    DataType known = DataType.UNKNOWN;
    for (Expression operand : operands) {
      known = Objects.requireNonNullElse(TypeRules.findCommonType(known, operand.type()), known);
    }
    DataType literalType = TypeRules.removeModifiers(known);
    List<Expression> resolved = new ArrayList<>(operands.size());
    for (Expression operand : operands) {
      Expression typed =
          operand.type().kind() == UNKNOWN ? createCast(operand, literalType) : operand;
      if (known.hasBlankPadding()
          && operand.type().kind() == UNKNOWN
          && typed instanceof Constant(String text, _)) {
        typed = new Constant(CharMatcher.is(' ').trimTrailingFrom(text), literalType);
      }
      resolved.add(
          literalType.kind() == NUMERIC && typed instanceof Constant constant
              ? narrowConstant(constant)
              : typed);
    }
    return resolved;
  }

  private static Constant narrowConstant(Constant constant) {
    return switch (constant.value()) {
      case BigDecimal value -> createNumeric(value);
      case Long value when constant.type().kind().isInteger() ->
          createNumeric(BigDecimal.valueOf(value));
      case null ->
          constant.type().kind().isNumeric()
              ? new Constant(null, DataType.ofDecimal(1, 0))
              : constant;
      default -> constant;
    };
  }

  private Expression resolveUnknown(Expression operand, DataType type) {
    if (operand instanceof Parameter parameter) {
      return new Parameter(parameter.number(), type);
    }
    if (!(ExpressionEvaluator.evaluateConstant(operand) instanceof String text)) {
      return new Constant(null, type);
    }
    if (type.kind().isDateTime()) {
      String word = text.strip().toLowerCase(Locale.ROOT);
      int dayIndex = List.of("yesterday", "today", "tomorrow").indexOf(word);
      if (dayIndex >= 0) {
        return foldCall(
            "+",
            List.of(
                createCast(getNow(), DataType.DATE), new Constant(dayIndex - 1L, DataType.INTEGER)),
            DataType.DATE);
      }
      if (word.equals("now")) {
        return getNow();
      }
    }
    return new Constant(format.parseValue(type, text), type);
  }

  private static boolean dependsOnZone(DataType type) {
    return Objects.requireNonNullElse(type.elementType(), type).kind() == TIMESTAMPTZ;
  }
}
