package dev.skipline.core.filter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expression.Parameter;
import dev.skipline.core.expression.TypeRules;
import dev.skipline.core.filter.Filter.InDomain;
import dev.skipline.core.filter.Filter.Residual;
import dev.skipline.core.function.LikePattern;
import dev.skipline.core.join.KeySet;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.type.TypeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Translates a predicate into an equivalent {@link Filter}. Every domain is exact, except that one
 * which only narrows a pattern, a key set or a case-insensitive test stays conjoined with that. In
 * each conjunction and disjunction there is one domain per column; these come first, in column
 * order, and the other operands keep their order.
 *
 * <p>The rows for which an inverted function overflows are left to a residual, which raises the
 * error.
 */
public final class FilterTranslator {
  /** Bounds planning time, since inverting a function takes up to 128 evaluations per range. */
  private static final int MAX_INVERTED_RANGES = 1000;

  /** Bounds the depth of the filter of a CASE, and the ranges of a case-insensitive IN. */
  private static final int MAX_EXPANDED_OPERANDS = 64;

  private static final Set<String> CONNECTIVES = Set.of("and", "or", "not", "is_true", "is_false");

  private final Function<ColumnReference, LongDomain> columnBounds;

  /** The rows for which each inverted call of the current test overflows; null outside a test. */
  private @Nullable Map<Call, Filter> overflowingRows;

  private FilterTranslator(Function<ColumnReference, LongDomain> columnBounds) {
    this.columnBounds = columnBounds;
  }

  /** Returns the rows for which {@code predicate} is TRUE. */
  public static Filter translate(Expression predicate) {
    return translate(predicate, _ -> LongDomain.NOT_NULL);
  }

  /**
   * Like {@link #translate(Expression)}, but checks for overflow only within {@code columnBounds},
   * which returns a superset of the values of a LONG column.
   */
  public static Filter translate(
      Expression predicate, Function<ColumnReference, LongDomain> columnBounds) {
    return new FilterTranslator(columnBounds).selectRows(predicate, true);
  }

  /** Returns the rows for which {@code predicate} is {@code expected}, and so not NULL. */
  private Filter selectRows(Expression predicate, boolean expected) {
    if (overflowingRows == null
        && predicate instanceof Call test
        && !CONNECTIVES.contains(test.function())) {
      return translateTest(test, expected);
    }
    Filter filter =
        switch (predicate) {
          case Constant constant ->
              constant.equals(expected ? Expression.TRUE : Expression.FALSE)
                  ? Filter.ALL
                  : Filter.NONE;
          case ColumnReference column -> new InDomain(column, LongDomain.ofKeys(expected ? 1 : 0));
          case Parameter _ -> null;
          case Call call -> translateCall(call, expected);
        };
    if (filter != null) {
      return filter;
    }
    return expected && predicate instanceof Call call
        ? Filter.allOf(List.of(narrowIgnoringCase(call), new Residual(predicate)))
        : new Residual(expected ? predicate : createTest("not", predicate));
  }

  /**
   * Evaluates all of {@code test} where a call in it overflows, since a CASE may guard the call.
   */
  private Filter translateTest(Call test, boolean expected) {
    Cancellation.checkCurrent();
    Map<Call, Filter> rowsByCall = new LinkedHashMap<>();
    overflowingRows = rowsByCall;
    Filter filter = selectRows(test, expected);
    overflowingRows = null;
    if (filter instanceof Residual || rowsByCall.values().stream().allMatch(Filter.NONE::equals)) {
      return filter;
    }
    Filter overflowing = combineFilters(List.copyOf(rowsByCall.values()), false);
    Filter residual = new Residual(expected ? test : createTest("not", test));
    return combineFilters(
        List.of(
            combineFilters(List.of(filter, overflowing), false),
            combineFilters(List.of(complementFilter(overflowing), residual), false)),
        true);
  }

  private void recordOverflowingRows(Call call, MonotonicFunction function) {
    Map<Call, Filter> rowsByCall = requireNonNull(overflowingRows);
    if (!rowsByCall.containsKey(call)) {
      LongDomain inputs = function.findOverflowingInputs(findBounds(function.getOperand()));
      rowsByCall.put(
          call,
          inputs.isEmpty()
              ? Filter.NONE
              : requireNonNullElse(constrainValue(function.getOperand(), inputs), Filter.ALL));
    }
  }

  /** Returns a superset of the non-NULL values of a LONG expression. */
  private LongDomain findBounds(Expression value) {
    if (value instanceof ColumnReference column) {
      return columnBounds.apply(column);
    }
    MonotonicFunction function = MonotonicFunction.of(value);
    return function == null
        ? LongDomain.NOT_NULL
        : function.findImage(findBounds(function.getOperand()));
  }

  /** Returns a superset of the rows for which {@code test}, which may ignore case, is TRUE. */
  private Filter narrowIgnoringCase(Call test) {
    int index = Monotonicity.findVariableIndex(test);
    if (index < 0 || test.arguments().size() > MAX_EXPANDED_OPERANDS) {
      return Filter.ALL;
    }
    Expression value = test.arguments().get(index);
    if (value instanceof Call conversion
        && (conversion.function().equals("lower") || conversion.function().equals("upper"))) {
      value = conversion.arguments().getFirst();
    } else if (!test.function().equals("ilike")) {
      return Filter.ALL;
    }
    Domain domain =
        switch (test.function()) {
          case "=", "in" ->
              TextPreimages.findCaseVariants(
                  listTexts(test.arguments().stream().filter(Constant.class::isInstance).toList()));
          case "like", "ilike" -> {
            LikePattern pattern =
                test.arguments().get(1) instanceof Constant(String text, _)
                    ? new LikePattern(text, false)
                    : null;
            yield pattern == null
                ? null
                : TextPreimages.findCaseVariants(pattern.getPrefix(), pattern.hasWildcard());
          }
          default -> null;
        };
    return domain == null || domain.withNull(true).isAll()
        ? Filter.ALL
        : requireNonNullElse(constrainValue(value, domain), Filter.ALL);
  }

  private static List<String> listTexts(List<Expression> constants) {
    return constants.stream()
        .map(constant -> (String) requireNonNull(((Constant) constant).value()))
        .toList();
  }

  private @Nullable Filter translateCall(Call call, boolean expected) {
    List<Expression> arguments = call.arguments();
    String name = call.function();
    return switch (name) {
      case "and", "or" ->
          combineFilters(
              arguments.stream().map(argument -> selectRows(argument, expected)).toList(),
              name.equals("and") == expected);
      case "not" -> selectRows(arguments.getFirst(), !expected);
      case "is_true", "is_false" -> {
        Filter matches = selectRows(arguments.getFirst(), name.equals("is_true"));
        yield expected ? matches : complementFilter(matches);
      }
      case "is_null" -> translateIdentity(arguments.getFirst(), null, expected);
      case "is_distinct" ->
          arguments.get(1) instanceof Constant constant
              ? translateIdentity(arguments.get(0), constant.value(), !expected)
              : arguments.get(0) instanceof Constant constant
                  ? translateIdentity(arguments.get(1), constant.value(), !expected)
                  : null;
      case "=", "<>", "<", "<=", ">", ">=" -> translateComparison(call, expected);
      case "in" ->
          translateIn(arguments.getFirst(), arguments.subList(1, arguments.size()), expected);
      case KeySet.FUNCTION -> translateKeySet(call, expected);
      case "like" ->
          arguments.get(1) instanceof Constant(String pattern, _)
              ? translateLike(call, new LikePattern(pattern, false), expected)
              : null;
      case "~" -> expected ? narrowRegex(call) : null;
      case "<<", "<<=", ">>", ">>=", "&&" -> translateContainment(call, expected);
      case "starts_with" ->
          arguments.get(1) instanceof Constant(String prefix, _)
              ? constrainStrictly(
                  arguments.getFirst(), TextDomain.ofPrefix(prefix.getBytes(UTF_8)), expected)
              : null;
      case "coalesce", "case" -> constrainValue(call, LongDomain.ofKeys(expected ? 1 : 0));
      default -> null;
    };
  }

  private @Nullable Filter translateContainment(Call call, boolean expected) {
    int index = Monotonicity.findVariableIndex(call);
    return index >= 0
            && call.arguments().get(1 - index) instanceof Constant(String network, DataType type)
            && type.kind() == TypeKind.INET
        ? constrainStrictly(
            call.arguments().get(index),
            EncodedPreimages.findRelatedNetworks(call.function(), index == 0, network),
            expected)
        : null;
  }

  /** Translates {@code value IS NOT DISTINCT FROM constant}. */
  private @Nullable Filter translateIdentity(
      Expression value, @Nullable Object constant, boolean expected) {
    if (value.type().getRepresentation() == Representation.OBJECT) {
      return null;
    }
    Domain domain = Domain.ofValues(value.type(), Collections.singleton(constant));
    return constrainValue(value, expected ? domain : domain.complement());
  }

  private @Nullable Filter translateComparison(Call call, boolean expected) {
    int index = Monotonicity.findVariableIndex(call);
    if (index < 0) {
      return call.arguments().stream()
              .anyMatch(
                  argument -> argument instanceof Constant constant && constant.value() == null)
          ? Filter.NONE
          : null;
    }
    String operator = call.function();
    Expression value = call.arguments().get(index);
    Constant constant = (Constant) call.arguments().get(1 - index);
    if (operator.equals("=") || operator.equals("<>")) {
      return translateIn(value, List.of(constant), operator.equals("=") == expected);
    }
    Expression wide = EncodedPreimages.findWideDecimal(value);
    if (wide == null && value.type().getRepresentation() == Representation.OBJECT) {
      // A NUMERIC has no sort key, but the comparison as a whole may be a monotonic function.
      return constrainStrictly(call, LongDomain.ofRange(1, Long.MAX_VALUE), expected);
    }
    // Each operator selects the values below some bound, or their complement.
    boolean selectsLower = operator.startsWith("<") == (index == 0);
    boolean inclusive = operator.endsWith("=") == selectsLower;
    Object bound = requireNonNull(constant.value());
    if (wide != null) {
      value = wide;
      bound = EncodedPreimages.convertUpperBound(wide.type(), (BigDecimal) bound, inclusive);
    }
    return constrainStrictly(value, createLowerRange(bound, inclusive), selectsLower == expected);
  }

  private static Domain createLowerRange(Object bound, boolean inclusive) {
    if (bound instanceof String text) {
      byte[] bytes = text.getBytes(UTF_8);
      return TextDomain.ofRange(new byte[0], inclusive ? TextDomain.getSuccessor(bytes) : bytes);
    }
    long key = bound instanceof Double number ? SortKeys.fromDouble(number) : (Long) bound;
    return !inclusive && key == Long.MIN_VALUE
        ? LongDomain.EMPTY
        : LongDomain.ofRange(Long.MIN_VALUE, inclusive ? key : key - 1);
  }

  private @Nullable Filter translateIn(Expression value, List<Expression> items, boolean expected) {
    Domain printed =
        value instanceof Call cast && cast.type().kind() == TypeKind.TEXT
            ? TextPreimages.findPrintedValues(cast, listTexts(items))
            : null;
    if (printed != null) {
      return constrainStrictly(((Call) value).arguments().getFirst(), printed, expected);
    }
    Expression wide = EncodedPreimages.findWideDecimal(value);
    if (wide != null) {
      return constrainStrictly(
          wide, EncodedPreimages.findEqualDecimals(wide.type(), items), expected);
    }
    if (value.type().getRepresentation() != Representation.OBJECT) {
      return constrainStrictly(
          value,
          Domain.ofValues(
              value.type(), items.stream().map(item -> ((Constant) item).value()).toList()),
          expected);
    }
    if (items.size() > MAX_INVERTED_RANGES
        || MonotonicFunction.of(createTest(">=", value, items.getFirst())) == null) {
      return null;
    }
    return combineFilters(
        items.stream()
            .map(item ->
                selectRows(
                    createTest("and", createTest(">=", value, item), createTest("<=", value, item)),
                    expected))
            .toList(),
        !expected);
  }

  /**
   * A set of many ranges stays a residual, so that requests name its keys and do not carry them.
   */
  private @Nullable Filter translateKeySet(Call call, boolean expected) {
    KeySet set = requireNonNull(KeySet.match(call));
    KeySet.Bounds bounds = set.getBounds();
    if (bounds.isExact()) {
      return constrainStrictly(set.value(), bounds.domain(), expected);
    }
    Filter narrowed = expected ? constrainValue(set.value(), bounds.domain()) : null;
    return narrowed == null ? null : Filter.allOf(List.of(narrowed, new Residual(call)));
  }

  private @Nullable Filter narrowRegex(Call call) {
    TextSearch search = TextSearch.match(call);
    byte[] prefix = search == null ? new byte[0] : search.regex().findPrefix();
    Filter narrowed =
        prefix.length == 0
            ? null
            : constrainValue(call.arguments().getFirst(), TextDomain.ofPrefix(prefix));
    return narrowed == null ? null : Filter.allOf(List.of(narrowed, new Residual(call)));
  }

  private @Nullable Filter translateLike(Call call, LikePattern pattern, boolean expected) {
    Domain domain = pattern.getDomain();
    Filter filter = constrainStrictly(call.arguments().getFirst(), domain, expected);
    if (filter == null || pattern.isDomainExact()) {
      return filter;
    }
    return expected && !domain.withNull(true).isAll()
        ? Filter.allOf(List.of(filter, new Residual(call)))
        : null;
  }

  /**
   * Selects the non-NULL values that are in {@code domain} or, unless {@code expected}, outside it.
   */
  private @Nullable Filter constrainStrictly(Expression value, Domain domain, boolean expected) {
    return constrainValue(value, expected ? domain : domain.complement().withNull(false));
  }

  /**
   * Returns the rows for which {@code value} is in {@code domain}, or null if no domain describes
   * them.
   */
  private @Nullable Filter constrainValue(Expression value, Domain domain) {
    if (value instanceof ColumnReference column) {
      return createLeaf(column, domain);
    }
    if (value instanceof Constant constant) {
      return containsConstant(domain, constant) ? Filter.ALL : Filter.NONE;
    }
    if (!(value instanceof Call call) || call.arguments().isEmpty()) {
      return null;
    }
    if (call.function().equals("case")) {
      return constrainCase(call.arguments(), domain);
    }
    Expression operand = call.arguments().getFirst();
    if (call.function().equals("cast")
        && TypeRules.isBinaryCompatible(operand.type(), call.type())) {
      return constrainValue(operand, domain);
    }
    if (call.function().equals("coalesce")
        && call.arguments().size() == 2
        && call.arguments().get(1) instanceof Constant fallback) {
      return constrainValue(operand, domain.withNull(containsConstant(domain, fallback)));
    }
    MonotonicFunction function =
        domain.getRangeCount() > MAX_INVERTED_RANGES ? null : MonotonicFunction.of(call);
    if (function == null) {
      return null;
    }
    Filter filter =
        constrainValue(function.getOperand(), function.findPreimage((LongDomain) domain));
    if (filter != null) {
      recordOverflowingRows(call, function);
    }
    return filter;
  }

  private static boolean containsConstant(Domain domain, Constant constant) {
    return domain.contains(
        Domain.ofValues(constant.type(), Collections.singleton(constant.value())));
  }

  /** Returns null if a condition needs a residual, which would be evaluated twice. */
  private @Nullable Filter constrainCase(List<Expression> operands, Domain domain) {
    Filter rest =
        operands.size() > MAX_EXPANDED_OPERANDS ? null : constrainValue(operands.getLast(), domain);
    for (int when = operands.size() - 3; when >= 0 && rest != null; when -= 2) {
      Filter condition = selectRows(operands.get(when), true);
      Filter result = constrainValue(operands.get(when + 1), domain);
      if (result == null || countDomains(condition) > MAX_EXPANDED_OPERANDS) {
        return null;
      }
      Filter taken = combineFilters(List.of(condition, result), true);
      Filter skipped =
          result.equals(Filter.ALL)
              ? rest
              : combineFilters(List.of(complementFilter(condition), rest), true);
      rest = combineFilters(List.of(taken, skipped), false);
    }
    return rest;
  }

  /** Returns infinity if {@code filter} has a residual. */
  private static double countDomains(Filter filter) {
    return switch (filter) {
      case Filter.And and ->
          and.operands().stream().mapToDouble(FilterTranslator::countDomains).sum();
      case Filter.Or or -> or.operands().stream().mapToDouble(FilterTranslator::countDomains).sum();
      case InDomain _ -> 1;
      case Residual _ -> Double.POSITIVE_INFINITY;
    };
  }

  private static Filter createLeaf(ColumnReference column, Domain domain) {
    return domain.isEmpty()
        ? Filter.NONE
        : domain.isAll() ? Filter.ALL : new InDomain(column, domain);
  }

  /** Returns the rows that {@code filter} does not select. */
  private static Filter complementFilter(Filter filter) {
    return switch (filter) {
      case Filter.And and ->
          combineFilters(
              and.operands().stream().map(FilterTranslator::complementFilter).toList(), false);
      case Filter.Or or ->
          combineFilters(
              or.operands().stream().map(FilterTranslator::complementFilter).toList(), true);
      case InDomain leaf -> createLeaf(leaf.column(), leaf.domain().complement());
      case Residual residual ->
          new Residual(createTest("not", createTest("is_true", residual.predicate())));
    };
  }

  /** Returns the conjunction or disjunction of {@code filters}, with one domain per column. */
  public static Filter combineFilters(List<Filter> filters, boolean isConjunction) {
    Filter flattened = isConjunction ? Filter.allOf(filters) : Filter.anyOf(filters);
    List<Filter> operands =
        switch (flattened) {
          case Filter.And and when isConjunction -> and.operands();
          case Filter.Or or when !isConjunction -> or.operands();
          default -> List.of(flattened);
        };
    Map<ColumnReference, List<Domain>> domains =
        new TreeMap<>(Comparator.comparingInt(ColumnReference::column));
    List<Filter> others = new ArrayList<>();
    for (Filter operand : operands) {
      if (operand instanceof InDomain leaf) {
        domains.computeIfAbsent(leaf.column(), _ -> new ArrayList<>()).add(leaf.domain());
      } else {
        others.add(operand);
      }
    }
    List<Filter> merged = new ArrayList<>();
    domains.forEach((column, columnDomains) ->
        merged.add(
            createLeaf(
                column,
                Domain.reduceDomains(
                    columnDomains, isConjunction ? Domain::intersect : Domain::union))));
    merged.addAll(others);
    return isConjunction ? Filter.allOf(merged) : Filter.anyOf(merged);
  }

  private static Call createTest(String function, Expression... arguments) {
    return new Call(function, List.of(arguments), DataType.BOOLEAN);
  }
}
