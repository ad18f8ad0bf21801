package dev.skipline.planner.access;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.math.LongMath;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.function.FloorQuotient;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Integers;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps a column's values to fewer: a number or timestamp to the start of its bin, a text to its
 * prefix. Each result lies in its own bin, so an expression that is constant within every bin has
 * the same value for the result as for the column.
 *
 * @param size the characters of a prefix, or the width of a bin in the column's stored unit, with a
 *     bin starting at 0. A width of 0 tells only negative values from the others.
 */
public record Coarsening(ColumnReference column, long size) {
  public static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);

  /** Keeps the arithmetic of a bin within BIGINT. */
  private static final long MAX_WIDTH = 1L << 60;

  private static final int MAX_PREFIX_LENGTH = 1024;
  private static final ExpressionFactory FACTORY = new ExpressionFactory(ZoneOffset.UTC, 0);

  /** Each query asks again about the same keys of the catalog's rollups. */
  private static final LoadingCache<Expression, Optional<Coarsening>> PARSED_KEYS =
      Caffeine.newBuilder().weakKeys().build(Coarsening::searchSizes);

  public boolean isPrefix() {
    return column.type().getRepresentation() == Representation.TEXT;
  }

  /** Whether each of its bins lies within one of {@code other}. */
  public boolean refines(Coarsening other) {
    return column.equals(other.column)
        && (isPrefix() ? size >= other.size : size > 0 && other.size % size == 0);
  }

  /** Returns the coarsest one that refines both, which have the same column. */
  public Coarsening combine(Coarsening other) {
    return new Coarsening(
        column, isPrefix() ? Math.max(size, other.size) : LongMath.gcd(size, other.size));
  }

  /** Returns an expression of the column's type, or null if no useful one exists. */
  public @Nullable Expression toExpression() {
    DataType type = column.type();
    if (isPrefix()) {
      return size > MAX_PREFIX_LENGTH
          ? null
          : FACTORY.createCast(
              FACTORY.createCall("left", column, new Constant(size, DataType.INTEGER)), type);
    }
    if (size <= 1) {
      return null;
    }
    return switch (type.kind()) {
      case TIMESTAMP, TIMESTAMPTZ -> createTimeBin();
      case SMALLINT, INTEGER, BIGINT ->
          createNumberBin(DataType.BIGINT, ~Integers.getMaxValue(type.kind()));
      case DECIMAL -> {
        long limit = Decimals.getPowerOfTen(type.precision());
        yield size < limit ? createNumberBin(type, 1 - limit) : null;
      }
      default -> null;
    };
  }

  private Expression createTimeBin() {
    if (size == HOUR_MICROS || size == Timestamps.MICROS_PER_DAY) {
      return FACTORY.createCall(
          "date_trunc", new Constant(size == HOUR_MICROS ? "hour" : "day", DataType.TEXT), column);
    }
    return FACTORY.createCall(
        "date_bin",
        new Constant(new Interval(0, 0, size), DataType.INTERVAL),
        column,
        new Constant(0L, column.type()));
  }

  /** The lowest bin may begin below {@code minValue}, which then stands for it. */
  private Expression createNumberBin(DataType wideType, long minValue) {
    Expression value = FACTORY.createCast(column, wideType);
    Expression width = new Constant(size, wideType);
    Expression offset =
        FACTORY.createCall(
            "%", FACTORY.createCall("+", FACTORY.createCall("%", value, width), width), width);
    Expression isInLowestBin =
        FACTORY.createCall("<", value, new Constant(minValue / size * size, wideType));
    return FACTORY.createCast(
        FACTORY.createCall(
            "case",
            isInLowestBin,
            new Constant(minValue, wideType),
            FACTORY.createCall("-", value, offset)),
        column.type());
  }

  /** Returns the coarsening whose {@link #toExpression} has the values of {@code key}, or null. */
  public static @Nullable Coarsening parseKey(Expression key) {
    return requireNonNull(PARSED_KEYS.get(key)).orElse(null);
  }

  private static Optional<Coarsening> searchSizes(Expression key) {
    if (key instanceof Call call
        && (call.function().equals("left")
            || (call.function().equals("substring")
                && call.arguments().get(1) instanceof Constant(Long position, _)
                && position == 1))) {
      return Optional.ofNullable(matchCall(call)).filter(Coarsening::isPrefix);
    }
    Set<ColumnReference> columns = Expressions.collectColumns(key);
    if (columns.size() != 1 || !columns.iterator().next().type().equals(key.type())) {
      return Optional.empty();
    }
    return streamSizes(key)
        .filter(size -> size >= 0 && size <= MAX_WIDTH)
        .map(size -> new Coarsening(columns.iterator().next(), size))
        .filter(parsed -> key.equals(parsed.toExpression()))
        .findFirst();
  }

  /** Returns the size that each constant could stand for. */
  private static Stream<Long> streamSizes(Expression node) {
    return switch (node) {
      case Constant(Long size, _) -> Stream.of(size);
      case Constant(BigDecimal size, _) -> Stream.of(size.unscaledValue().longValue());
      case Constant(Interval width, _) -> Stream.of(width.microseconds());
      case Constant(String _, _) -> Stream.of(HOUR_MICROS, Timestamps.MICROS_PER_DAY);
      case Call call -> call.arguments().stream().flatMap(Coarsening::streamSizes);
      default -> Stream.empty();
    };
  }

  /**
   * Returns the coarsest one within whose bins {@code expression}, which reads one column, is known
   * to be constant; null if there is none.
   */
  public static @Nullable Coarsening findCoarsest(Expression expression) {
    if (!(expression instanceof Call call)) {
      return null;
    }
    Coarsening coarsest = matchCall(call);
    if (coarsest != null) {
      return coarsest;
    }
    for (Expression argument : call.arguments()) {
      if (!Expressions.collectColumns(argument).isEmpty()) {
        Coarsening required = findCoarsest(argument);
        if (required == null) {
          return null;
        }
        coarsest = coarsest == null ? required : coarsest.combine(required);
      }
    }
    return coarsest;
  }

  /** Does the same for a call that is applied to the column itself. */
  static @Nullable Coarsening matchCall(Call call) {
    FloorQuotient quotient = FloorQuotient.matchCall(call);
    if (quotient != null) {
      // With more digits, the quotient is rounded before its floor is taken.
      return quotient.dividend() instanceof ColumnReference column
              && column.type().getIntegerDigits() + column.type().scale()
                  <= FloorQuotient.EXACT_DIGITS
          ? createBins(column, quotient.unscaledDivisor())
          : null;
    }
    List<Expression> variables =
        call.arguments().stream().filter(argument -> !(argument instanceof Constant)).toList();
    Expression operand = variables.size() == 1 ? variables.getFirst() : null;
    while (operand instanceof Call cast
        && cast.function().equals("cast")
        && (cast.type().equals(DataType.TEXT)
            == (cast.arguments().getFirst().type().kind() == TypeKind.TEXT))
        && !FunctionProperties.canFail(cast)
        && (cast.type().kind() != TypeKind.TEXT || cast.type().equals(DataType.TEXT))) {
      operand = cast.arguments().getFirst();
    }
    if (!(operand instanceof ColumnReference column)) {
      return null;
    }
    return switch (column.type().getRepresentation()) {
      // As a CHAR(n), a prefix would lose its trailing spaces.
      case TEXT ->
          call.arguments().getFirst().equals(variables.getFirst())
                  && !column.type().hasBlankPadding()
                  && !column.type().kind().isEncodedAsString()
              ? matchPrefix(call, column)
              : null;
      case LONG -> matchThreshold(call, column);
      default -> null;
    };
  }

  private static @Nullable Coarsening matchThreshold(Call call, ColumnReference column) {
    return switch (call.function()) {
      case "is_null" -> createBins(column, 0);
      case "<", "<=", ">", ">=", "=", "<>" -> {
        // A strict comparison is FALSE for every other value that is not NULL.
        if (!(FilterTranslator.translate(call) instanceof Filter.InDomain(_, LongDomain domain))) {
          yield null;
        }
        long width = 0;
        for (int index = 0; index < domain.bounds().length; index++) {
          long bound = domain.bounds()[index];
          if (bound != Long.MIN_VALUE && bound != Long.MAX_VALUE) {
            width = LongMath.gcd(width, Math.abs(bound + index % 2));
          } else if (bound != (index % 2 == 0 ? Long.MIN_VALUE : Long.MAX_VALUE)) {
            yield null;
          }
        }
        yield createBins(column, width);
      }
      default -> null;
    };
  }

  private static @Nullable Coarsening createBins(ColumnReference column, long width) {
    return width > MAX_WIDTH ? null : new Coarsening(column, width);
  }

  private static @Nullable Coarsening matchPrefix(Call call, ColumnReference column) {
    List<@Nullable Object> parameters = new ArrayList<>();
    call.arguments().stream()
        .skip(1)
        .forEach(argument -> parameters.add(((Constant) argument).value()));
    Object first = parameters.isEmpty() ? null : parameters.getFirst();
    long length =
        switch (call.function()) {
          case "is_null" -> 0;
          case "left" -> first instanceof Long count ? count : -1;
          case "starts_with" -> first instanceof String prefix ? countCharacters(prefix) : -1;
          case "like" ->
              parameters.size() == 1
                      && first instanceof String pattern
                      && !pattern.contains("\\")
                      && pattern.indexOf('%') == pattern.length() - 1
                  ? countCharacters(pattern) - 1
                  : -1;
          case "substring" ->
              parameters.size() == 2
                      && first instanceof Long position
                      && parameters.get(1) instanceof Long count
                      && position >= 1
                      && count >= 0
                  ? position - 1 + count
                  : -1;
          default -> -1;
        };
    return length < 0 || length > MAX_PREFIX_LENGTH ? null : new Coarsening(column, length);
  }

  private static int countCharacters(String text) {
    return text.codePointCount(0, text.length());
  }
}
