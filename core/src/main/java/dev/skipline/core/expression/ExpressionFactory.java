package dev.skipline.core.expression;

import static dev.skipline.core.expression.CastBinder.foldCall;
import static dev.skipline.core.type.TypeKind.ARRAY;
import static dev.skipline.core.type.TypeKind.BOOLEAN;
import static dev.skipline.core.type.TypeKind.DATE;
import static dev.skipline.core.type.TypeKind.DECIMAL;
import static dev.skipline.core.type.TypeKind.INTERVAL;
import static dev.skipline.core.type.TypeKind.TEXT;
import static dev.skipline.core.type.TypeKind.TIMESTAMPTZ;
import static dev.skipline.core.type.TypeKind.UNKNOWN;
import static java.util.Map.entry;

import com.google.common.base.Ascii;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.function.DateTimeField;
import dev.skipline.core.function.FunctionDefinition;
import dev.skipline.core.function.FunctionRegistry;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.DateTimeUnit;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.ZoneOffsets;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates typed expressions for one statement: resolves overloads, inserts implicit casts and folds
 * constants. An untyped {@link Parameter} becomes a parameter of the type that its context implies.
 * Arguments other than constants and untyped parameters remain subtrees of the result.
 */
public final class ExpressionFactory {
  private static final Map<String, String> ALIASES =
      Map.ofEntries(
          entry("!=", "<>"),
          entry("^", "power"),
          entry("~~", "like"),
          entry("~~*", "ilike"),
          entry("ceiling", "ceil"),
          entry("char_length", "length"),
          entry("character_length", "length"),
          entry("current_timestamp", "now"),
          entry("log10", "log"),
          entry("mod", "%"),
          entry("position", "strpos"),
          entry("pow", "power"),
          entry("substr", "substring"),
          entry("transaction_timestamp", "now"),
          entry("trim", "btrim"));

  private static final Pattern LITERAL_REGEX = Pattern.compile("(\\^?)([a-zA-Z0-9 /-]*)(\\$?)");

  private final CastBinder casts;
  private final OperatorBinder operators;

  public ExpressionFactory(ZoneOffset offset, long nowMicros) {
    this(ZoneOffsets.of(offset), nowMicros);
  }

  public ExpressionFactory(ZoneOffsets zone, long nowMicros) {
    this(new CastBinder(zone, zone, nowMicros));
  }

  private ExpressionFactory(CastBinder casts) {
    this.casts = casts;
    operators = new OperatorBinder(casts);
  }

  /** Returns a factory that differs only in the zone of timestamp literals without an offset. */
  public ExpressionFactory withLiteralZone(ZoneOffsets literalZone) {
    return new ExpressionFactory(casts.withLiteralZone(literalZone));
  }

  /**
   * Returns a factory that passes each untyped literal and its coerced type to {@code listener}.
   */
  public ExpressionFactory withLiteralListener(BiConsumer<Expression, DataType> listener) {
    return new ExpressionFactory(casts.withLiteralListener(listener));
  }

  public ZoneOffsets getZone() {
    return casts.getZone();
  }

  /** Whether any expression created so far has the current time folded into it. */
  public boolean hasReadCurrentTime() {
    return casts.hasReadCurrentTime();
  }

  public Expression createCall(String name, Expression... arguments) {
    return createCall(name, List.of(arguments));
  }

  /**
   * Creates a call of a function, named in lower case, or of an operator, named by its symbol. SQL
   * syntax has the names {@code and}, {@code or}, {@code not}, {@code is_null}, {@code is_true},
   * {@code is_false}, {@code is_distinct}, {@code in(value, items...)}, {@code any(value, array)},
   * {@code like(value, pattern[, escape])}, {@code case(when, then, ..., else)}, {@code
   * array(items...)}, {@code subscript}, {@code extract(field, value)} and {@code timezone(zone,
   * value)}.
   */
  public Expression createCall(String name, List<Expression> arguments) {
    if (name.equals("substr")
        && arguments.size() == 2
        && arguments.get(1).type().kind() == UNKNOWN) {
      // Unlike substring, substr reads an untyped argument as a position, not as a pattern.
      return createCall(
          "substring", arguments.get(0), createCast(arguments.get(1), DataType.INTEGER));
    }
    String function = ALIASES.getOrDefault(name, name);
    Expression call =
        switch (arguments.size()) {
          case 0 -> createNullaryForm(function);
          case 1 -> createUnaryForm(function, arguments.getFirst());
          case 2 -> createBinaryForm(function, arguments);
          default -> null;
        };
    if (call == null && !arguments.isEmpty()) {
      call = createVariadicForm(function, arguments);
    }
    return call != null ? call : resolveOverload(function, arguments);
  }

  /** Creates {@code CAST(operand AS type)}. */
  public Expression createCast(Expression operand, DataType type) {
    return casts.createCast(operand, type);
  }

  /** Converts a value for storage in a column. Unlike a cast, it never truncates text. */
  public Expression createAssignmentCast(Expression operand, DataType type) {
    if (!TypeRules.isAssignable(operand.type(), type)) {
      throw SqlException.of(
          SqlState.DATATYPE_MISMATCH,
          "expected type %s but expression is of type %s",
          type,
          operand.type());
    }
    return type.kind() == TEXT && type.precision() > 0
        ? foldCall("check_length", List.of(createCast(operand, DataType.TEXT)), type)
        : createCast(operand, type);
  }

  public Expression coerceToBoolean(Expression operand) {
    return operators.coerceToBoolean(operand);
  }

  /** Returns the type of a UNION or VALUES column whose inputs have {@code types}. */
  public DataType findCommonType(List<DataType> types) {
    return OperatorBinder.findCommonType(types);
  }

  /** Parses a numeric literal, which may have a sign. */
  public Constant createNumericLiteral(String text) {
    BigDecimal value = (BigDecimal) TextFormat.UTC.parseValue(DataType.NUMERIC, text);
    int bitLength = value.unscaledValue().bitLength();
    if (bitLength > 63 || text.contains(".") || text.contains("e") || text.contains("E")) {
      return CastBinder.createNumeric(value);
    }
    return new Constant(value.longValue(), bitLength > 31 ? DataType.BIGINT : DataType.INTEGER);
  }

  public boolean isAggregate(String name) {
    return AggregateFunction.findByName(name) != null;
  }

  /** Creates an aggregate; {@code filter} is {@link Expression#TRUE} without a FILTER clause. */
  public AggregateCall createAggregate(
      String name, List<Expression> arguments, boolean distinct, Expression filter) {
    AggregateFunction function = AggregateFunction.findByName(name);
    if (function == null) {
      throw TypeRules.createUndefinedError(name, arguments);
    }
    List<DataType> types =
        function.resolveArgumentTypes(arguments.stream().map(Expression::type).toList());
    List<Expression> coerced =
        IntStream.range(0, types.size())
            .mapToObj(i -> createCast(arguments.get(i), types.get(i)))
            .toList();
    if (function == AggregateFunction.REGR_COUNT) {
      // A comparison is NULL exactly if an operand is, and cannot overflow as regression sums can.
      return createAggregate("count", List.of(createCall("=", coerced)), distinct, filter);
    }
    return new AggregateCall(
        function, coerced, distinct, coerceToBoolean(filter), function.resolveResultType(types));
  }

  private @Nullable Expression createNullaryForm(String name) {
    return switch (name) {
      case "now" -> casts.getNow();
      case "current_date" -> createCast(casts.getNow(), DataType.DATE);
      case "localtimestamp" -> createCast(casts.getNow(), DataType.TIMESTAMP);
      case "array" -> new Constant(List.of(), DataType.ofArray(DataType.TEXT));
      default -> null;
    };
  }

  private @Nullable Expression createUnaryForm(String name, Expression operand) {
    return switch (name) {
      case "not", "is_true", "is_false" ->
          foldCall(name, List.of(coerceToBoolean(operand)), DataType.BOOLEAN);
      case "is_null" -> foldCall(name, List.of(operand), DataType.BOOLEAN);
      case "+" -> operand.type().kind().isNumeric() ? operand : null;
      case "date" -> createCast(operand, DataType.DATE);
      case "age" -> createCall(name, createCall("current_date"), operand);
      default -> null;
    };
  }

  private @Nullable Expression createBinaryForm(String name, List<Expression> arguments) {
    Expression first = arguments.get(0);
    Expression second = arguments.get(1);
    return switch (name) {
      case "=", "<>", "<", "<=", ">", ">=" -> {
        Expression bounded = InfiniteBounds.rewriteComparison(name, first, second);
        yield bounded != null ? bounded : operators.createComparison(name, arguments);
      }
      case "is_distinct" -> operators.createComparison(name, arguments);
      case "+", "-", "*", "/", "%" -> createArithmetic(name, arguments);
      case "~", "~*" -> createLiteralSearch(name.equals("~") ? "like" : "ilike", first, second);
      case "!~", "!~*", "!~~", "!~~*" ->
          createCall("not", createCall(name.substring(1), arguments));
      case "||" ->
          arguments.stream()
                      .anyMatch(argument ->
                          argument.type().kind() == TEXT || argument.type().kind() == UNKNOWN)
                  && arguments.stream().noneMatch(argument -> argument.type().kind() == ARRAY)
              ? resolveOverload(
                  name,
                  List.of(createCast(first, DataType.TEXT), createCast(second, DataType.TEXT)))
              : null;
      case "nullif" -> operators.createNullIf(arguments);
      case "any" -> operators.createArraySearch(name, first, second);
      case "array_position" -> operators.createArraySearch(name, second, first);
      case "subscript" ->
          foldCall(
              name,
              List.of(first, createAssignmentCast(second, DataType.INTEGER)),
              OperatorBinder.getElementType(first));
      case "extract" -> createExtract(first, second);
      case "date_part" -> createDatePart(first, second);
      default -> null;
    };
  }

  private @Nullable Expression createVariadicForm(String name, List<Expression> arguments) {
    return switch (name) {
      case "and", "or" -> operators.createLogical(name, arguments);
      case "case" -> operators.createCase(arguments);
      case "coalesce" -> operators.createCoalesce(arguments);
      case "in" -> operators.createIn(arguments);
      case "greatest", "least", "array" -> {
        List<Expression> operands = operators.unifyOperands(arguments);
        DataType type = operands.getFirst().type();
        if (type.kind() == ARRAY && name.equals("array")) {
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED, "multidimensional arrays are not supported");
        }
        yield foldCall(name, operands, name.equals("array") ? DataType.ofArray(type) : type);
      }
      case "concat", "concat_ws" ->
          foldCall(name, arguments.stream().map(this::createOutputText).toList(), DataType.TEXT);
      case "like", "ilike" ->
          arguments.size() == 3
              ? createCall(
                  name, arguments.getFirst(), createCall("like_escape", arguments.subList(1, 3)))
              : null;
      case "make_timestamptz" ->
          arguments.size() == 7
              ? null
              : createCast(createCall("make_timestamp", arguments), DataType.TIMESTAMPTZ);
      case "date_trunc" -> {
        // One spelling per unit makes equal truncations equal expressions.
        List<Expression> canonical = new ArrayList<>(arguments);
        if (arguments.getFirst() instanceof Constant(String unit, _)) {
          canonical.set(0, new Constant(DateTimeUnit.parseName(unit).getSqlName(), DataType.TEXT));
        }
        yield resolveOverload(name, canonical);
      }
      default -> null;
    };
  }

  private Expression createArithmetic(String name, List<Expression> arguments) {
    List<TypeKind> kinds = arguments.stream().map(argument -> argument.type().kind()).toList();
    if (kinds.stream().allMatch(kind -> kind.isNumeric() || kind == UNKNOWN)) {
      return operators.createArithmetic(name, arguments);
    }
    List<Expression> operands =
        new ArrayList<>(
            name.equals("+") && kinds.get(1).isDateTime() ? arguments.reversed() : arguments);
    if (operands.get(0).type().kind() == DATE && kinds.contains(INTERVAL)) {
      operands.set(0, createCast(operands.get(0), DataType.TIMESTAMP));
    }
    // An untyped operand takes the other's type where the operator exists for two of that type.
    boolean acceptsEqualTypes = name.equals("-") || (name.equals("+") && kinds.contains(INTERVAL));
    return resolveOverload(name, acceptsEqualTypes ? casts.resolveOperands(operands) : operands);
  }

  /**
   * Binds a regular expression that is only an optionally anchored literal as LIKE, which prunes.
   */
  private @Nullable Expression createLiteralSearch(
      String likeName, Expression text, Expression pattern) {
    Matcher matcher =
        pattern instanceof Constant(String regex, _) ? LITERAL_REGEX.matcher(regex) : null;
    if (matcher == null || !matcher.matches() || text.type().kind() != TEXT) {
      return null;
    }
    String likePattern =
        ("".equals(matcher.group(1)) ? "%" : "")
            + matcher.group(2)
            + ("".equals(matcher.group(3)) ? "%" : "");
    return createCall(likeName, text, new Constant(likePattern, DataType.TEXT));
  }

  private static DateTimeField parseField(Expression fieldName) {
    if (!(fieldName instanceof Constant(String name, _))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "the field to extract must be a text constant");
    }
    return DateTimeField.parseName(name);
  }

  private Expression createExtract(Expression fieldName, Expression operand) {
    Expression source =
        operand.type().kind() == UNKNOWN ? createCast(operand, DataType.TIMESTAMPTZ) : operand;
    DateTimeField field = parseField(fieldName);
    Constant canonicalName = new Constant(field.getSqlName(), DataType.TEXT);
    if (source.type().kind() == TypeKind.TIME) {
      return createExtract(fieldName, convertTime(source, field));
    }
    if (source.type().kind() != TIMESTAMPTZ || field == DateTimeField.EPOCH) {
      return resolveOverload("extract", List.of(canonicalName, source));
    }
    return field.isZoneOffset()
        ? resolveOverload("extract_offset", List.of(canonicalName, source))
        : resolveOverload(
            "extract", List.of(canonicalName, createCast(source, DataType.TIMESTAMP)));
  }

  /** Returns a value with the same {@code field} as {@code time}, which may be 24:00:00. */
  private Expression convertTime(Expression time, DateTimeField field) {
    if (field != DateTimeField.EPOCH
        && (field.isZoneOffset() || !field.getResolution().isShorterThanDay())) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "unit \"%s\" not supported for type %s",
          field.getSqlName(),
          time.type());
    }
    return createCast(time, DataType.INTERVAL);
  }

  /** A fractional field is computed in floating point, so it is not the rounded exact value. */
  private Expression createDatePart(Expression fieldName, Expression operand) {
    Expression source =
        switch (operand.type().kind()) {
          case DATE -> createCast(operand, DataType.TIMESTAMP);
          case UNKNOWN -> createCast(operand, DataType.TIMESTAMPTZ);
          default -> operand;
        };
    if (fieldName instanceof Expression.Parameter parameter && parameter.number() > 0) {
      // A statement without parameter values is only described.
      return new Expression.Call(
          "date_part", List.of(createCast(fieldName, DataType.TEXT), source), DataType.DOUBLE);
    }
    DateTimeField field = parseField(fieldName);
    if (source.type().kind() == TypeKind.TIME) {
      return createDatePart(fieldName, convertTime(source, field));
    }
    if (!field.isFractional()) {
      return createCast(createExtract(fieldName, source), DataType.DOUBLE);
    }
    boolean needsLocalTime = source.type().kind() == TIMESTAMPTZ && field != DateTimeField.EPOCH;
    return resolveOverload(
        "date_part",
        List.of(
            new Constant(field.getSqlName(), DataType.TEXT),
            needsLocalTime ? createCast(source, DataType.TIMESTAMP) : source));
  }

  /**
   * Returns a CHAR(n) with the trailing spaces that clients and patterns see, and any other value
   * as it is.
   */
  public Expression padBlanks(Expression value) {
    DataType type = value.type();
    return type.hasBlankPadding()
        ? foldCall(
            "rpad",
            List.of(
                value,
                new Constant((long) type.precision(), DataType.INTEGER),
                new Constant(" ", DataType.TEXT)),
            type)
        : value;
  }

  /** Unlike a cast to TEXT, gives "t" or "f" for a boolean, and pads a CHAR(n). */
  public Expression createOutputText(Expression operand) {
    if (operand.type().equals(DataType.INET)) {
      return createCall("abbrev", operand);
    }
    Expression text = createCast(padBlanks(operand), DataType.TEXT);
    return operand.type().kind() == BOOLEAN
        ? createCall("left", text, new Constant(1L, DataType.INTEGER))
        : text;
  }

  /** The canonical name omits the abbreviation, which only the TZ pattern of to_char prints. */
  private Constant getZoneArgument(String function, Expression lastArgument) {
    boolean mayPrintAbbreviation =
        function.equals("to_char")
            && !(lastArgument instanceof Constant(String template, _)
                && !Ascii.toLowerCase(template).contains("tz"));
    return mayPrintAbbreviation
        ? new Constant(getZone().getId(), DataType.TEXT)
        : casts.getZoneName();
  }

  private Expression resolveOverload(String name, List<Expression> arguments) {
    List<FunctionDefinition> candidates = new ArrayList<>(FunctionRegistry.findOverloads(name));
    candidates.removeIf(candidate -> computeCost(candidate, arguments) < 0);
    candidates.sort(Comparator.comparingInt(candidate -> computeCost(candidate, arguments)));
    for (FunctionDefinition candidate : candidates) {
      List<Expression> coerced = new ArrayList<>(arguments);
      for (int i = 0; i < arguments.size(); i++) {
        TypeKind parameter = candidate.parameters().get(i);
        if (arguments.get(i).type().kind() != parameter) {
          coerced.set(i, createCast(arguments.get(i), DataType.of(parameter)));
        }
      }
      if (candidate.usesZone()) {
        coerced.add(getZoneArgument(name, coerced.getLast()));
      }
      DataType type = candidate.resultTypeRule().findResultType(coerced);
      if (type != null) {
        return foldCall(name, coerced, type);
      }
    }
    throw TypeRules.createUndefinedError(name, arguments);
  }

  /**
   * Returns the cost of converting {@code arguments} to the parameters, or -1 if they cannot be.
   */
  private static int computeCost(FunctionDefinition candidate, List<Expression> arguments) {
    if (candidate.parameters().size() != arguments.size()) {
      return -1;
    }
    int cost = 0;
    for (int i = 0; i < arguments.size(); i++) {
      TypeKind source = arguments.get(i).type().kind();
      TypeKind target = candidate.parameters().get(i);
      // A DECIMAL overload is a fast path beside a NUMERIC one, which takes the other types.
      if (target == DECIMAL ? source != DECIMAL : !TypeRules.isImplicitlyCastable(source, target)) {
        return -1;
      }
      cost += TypeRules.getConversionCost(source, target);
    }
    return cost;
  }
}
