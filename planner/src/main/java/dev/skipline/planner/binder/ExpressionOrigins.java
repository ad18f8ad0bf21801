package dev.skipline.planner.binder;

import static dev.skipline.planner.binder.SpellingRewriter.mapArguments;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.sql.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Records what binding drops from an expression, because of two expressions with one value only one
 * may be a key of grouping sets, and thus NULL in subtotals. In a SELECT with several sets, each
 * subexpression that reads an input column is wrapped in a marker, a call that names its {@link
 * Origin}. {@link GroupKeys} removes the markers. See journal/group-key-identity.md.
 */
final class ExpressionOrigins {
  private static final String MARKER = "origin_marker";

  /** A call of this, inside a marker, keeps the position of a COLLATE clause in an expression. */
  private static final String COLLATION_MARKER = "collation_marker";

  /** Binding replaces these by an operand if the other operands are constant. */
  private static final Set<String> CONDITIONALS = Set.of("case", "coalesce", "and", "or");

  /** PostgreSQL has a form of these with one more argument, to which it expands the shorter one. */
  private static final Set<String> EXPANDED_FUNCTIONS =
      Set.of("round", "trunc", "log", "log10", "lpad", "rpad", "like", "ilike");

  /** Distinguishes {@code x > ANY (ARRAY[1, 2])} from {@code x > 1 OR x > 2}. */
  private static final String QUANTIFIER = "quantifier";

  /** Distinguishes {@code (x, y) < (1, 2)} from the comparisons of its fields. */
  static final String ROW_COMPARISON = "row comparison";

  /** Distinguishes {@code IS UNKNOWN} from {@code IS NULL}. */
  private static final String UNKNOWN_TEST = "unknown test";

  /** Distinguishes {@code CASE x WHEN 1} from {@code CASE WHEN x = 1}. */
  private static final String SIMPLE_CASE = "simple case";

  /**
   * What the bound value of an expression omits. The two together identify the expression.
   *
   * @param retained what PostgreSQL still distinguishes after it has folded constants: function
   *     names, conversions between string types, and the syntax IDs of subqueries and outer columns
   * @param folded the rest: conditionals, constant expressions, parameters, USING columns and the
   *     spellings that its planner rewrites
   */
  record Origin(Set<Object> retained, Set<Object> folded) {
    static final Origin NONE = new Origin(Set.of(), Set.of());

    /**
     * PostgreSQL expands USING columns after it has chosen the keys, but before it matches them.
     */
    boolean equalsAfterExpansion(Origin other) {
      return retained.equals(other.retained)
          && Sets.symmetricDifference(folded, other.folded).stream()
              .allMatch(Expression.class::isInstance);
    }
  }

  private final CanonicalSyntax syntax;
  private final WrittenForms writtenForms;
  private final List<Origin> origins = new ArrayList<>();
  private final Map<Origin, Long> indexesByOrigin = new HashMap<>();

  /** A value that reads no input column has no marker, so that it can be folded. */
  private final IdentityHashMap<Node, Origin> unmarkedOrigins = new IdentityHashMap<>(2);

  private final SetMultimap<Integer, Integer> subqueryIdsByCastlessId = HashMultimap.create(0, 1);

  ExpressionOrigins(CanonicalSyntax syntax) {
    this.syntax = syntax;
    writtenForms = new WrittenForms(syntax);
  }

  Expression markColumn(Expression value) {
    return createMarker(
        value, value instanceof Call ? new Origin(Set.of(), Set.of(value)) : Origin.NONE);
  }

  /**
   * Marks {@code converted}, which is {@code value} as another string type, if that has a marker.
   */
  Expression markConversion(
      Expression value, Expression converted, StringType source, StringType target) {
    Origin origin = findOrigin(value);
    if (origin == null || source == target || source == StringType.NONE) {
      return converted;
    }
    Set<Object> retained = new HashSet<>(origin.retained);
    retained.add(List.of(source, target));
    return createMarker(converted, new Origin(retained, origin.folded));
  }

  /** Marks {@code value}, the bound {@code node}, whose operands have been marked. */
  Expression markNode(Node node, Expression value, StringOperands strings) {
    Origin origin = new Origin(new HashSet<>(), new HashSet<>());
    boolean readsColumn = collectOrigins(value, origin);
    writtenForms.recordOperand(node, value.type(), readsColumn);
    for (Node operand : listOperands(node)) {
      addAll(unmarkedOrigins.getOrDefault(operand, Origin.NONE), origin);
    }
    switch (node) {
      case Node.Subquery _ -> {
        origin.retained.add(syntax.getId(node));
        subqueryIdsByCastlessId.put(syntax.withoutCasts().getId(node), syntax.getId(node));
      }
      case Node.ColumnName _ when !readsColumn -> origin.retained.add(syntax.getId(node));
      case Node.Placeholder _ -> origin.folded.add(node);
      case Node.Collate(Node operand, String collation, List<String> overridden) -> {
        if (!overridden.isEmpty()) {
          origin.folded.add(syntax.getId(node));
        }
        // PostgreSQL's planner removes the collation that the operand's type has anyway.
        if (collation.equals(strings.getType(operand) == StringType.NAME ? "C" : "default")) {
          origin.folded.add(syntax.getId(node));
        } else if (readsColumn) {
          Expression name = new Constant(collation, DataType.TEXT);
          return createMarker(
              new Call(COLLATION_MARKER, List.of(value, name), value.type()), origin);
        } else {
          origin.retained.add(syntax.getId(node));
        }
      }
      case Node.Cast(Node.Literal _, _) -> {}
      case Node.Cast cast when readsColumn -> {
        if (cast.target().name().equals("varchar") && dropsVarcharLength(value)) {
          origin.retained.add(cast.target());
        }
      }
      case Node.Cast _ -> origin.folded.add(syntax.getId(node));
      case Node.Operation operation when readsColumn -> addOperation(operation, value, origin);
      // PostgreSQL's parser builds this array for an IN list too.
      case Node.Operation(String name, _) when name.equals("array") -> {}
      case Node.FunctionCall call when readsColumn -> addCall(node, call.name(), value, origin);
      case Node.Operation _, Node.FunctionCall _ -> origin.folded.add(syntax.getId(node));
      case Node.Quantified(String operator, boolean all, _, _)
          when !operator.equals(all ? "<>" : "=") ->
          origin.retained.add(QUANTIFIER);
      default -> {}
    }
    if (readsColumn) {
      writtenForms.addForms(node, listOperands(node), origin);
    } else {
      unmarkedOrigins.put(node, origin);
    }
    Expression body = readsColumn ? adjustImpliedTests(node, value, origin) : value;
    return !readsColumn || origin.equals(findOrigin(body)) ? body : createMarker(body, origin);
  }

  /**
   * Leaves a marker on exactly those tests in {@code value} that are subexpressions of {@code node}
   * in PostgreSQL, and so may read a key: {@code x = y} in {@code x IN (y, z)}, but neither {@code
   * x = 1} in {@code CASE x WHEN 1} nor {@code x < 1} in {@code (x, y) < (1, 2)}.
   */
  private Expression adjustImpliedTests(Node node, Expression value, Origin origin) {
    if (!(unwrapMarkers(value) instanceof Call call)) {
      return value;
    }
    if (node instanceof Node.Operation(String name, _) && name.equals("in")) {
      return markAlternatives(value);
    }
    if (node instanceof Node.Shorthand(_, Node.Operation(String name, List<Node> operands))
        && name.equals("or")
        && operands.getFirst() instanceof Node.Operation(String operator, _)
        && (operator.equals("<") || operator.equals(">"))) {
      origin.retained.add(ROW_COMPARISON);
      return unmarkTests(call);
    }
    if (node instanceof Node.Shorthand(_, Node.Operation(String name, _))
        && name.equals("case")
        && call.function().equals("case")) {
      origin.retained.add(SIMPLE_CASE);
      List<Expression> arguments = new ArrayList<>(call.arguments());
      for (int index = 0; index < arguments.size() - 1; index += 2) {
        arguments.set(index, unwrapMarkers(arguments.get(index)));
      }
      return new Call(call.function(), arguments, call.type());
    }
    return value;
  }

  /** A constant alternative is a NULL item, which PostgreSQL keeps in the list. */
  private Expression markAlternatives(Expression test) {
    Expression body =
        test instanceof Call call
                && call.function().equals("or")
                && call.arguments().stream().noneMatch(Constant.class::isInstance)
            ? mapArguments(call, this::markAlternatives)
            : test;
    Origin origin = new Origin(new HashSet<>(), new HashSet<>());
    return collectOrigins(body, origin) ? createMarker(body, origin) : body;
  }

  private static Expression unmarkTests(Expression test) {
    Expression body = unwrapMarkers(test);
    return body instanceof Call call && SpellingRewriter.isConnective(call.function())
        ? mapArguments(call, ExpressionOrigins::unmarkTests)
        : body;
  }

  static Expression unwrapMarkers(Expression value) {
    return value instanceof Call call && call.function().equals(MARKER)
        ? unwrapMarkers(call.arguments().getFirst())
        : value;
  }

  private static boolean dropsVarcharLength(Expression value) {
    return value instanceof Call(String name, List<Expression> arguments, _)
        && name.equals("cast")
        && arguments.getFirst().type().precision() > 0;
  }

  /** Comparisons and NOT retain nothing, because {@link SpellingRewriter} converts between them. */
  private void addOperation(Node.Operation operation, Expression value, Origin origin) {
    String name = operation.name();
    Node first = operation.operands().getFirst();
    if (name.equals("not")) {
      if (first instanceof Node.Operation(String operator, _)
          && (SpellingRewriter.isComparison(operator)
              || SpellingRewriter.isConnective(operator)
              || operator.equals("not"))) {
        origin.folded.add(syntax.getId(operation));
      }
    } else if (name.equals("in") || SpellingRewriter.isComparison(name)) {
      if (operation.operands().stream()
          .anyMatch(operand -> operand instanceof Node.Literal(Constant(Long _, _)))) {
        origin.folded.add(syntax.getId(operation));
      }
    } else if (name.equals("is_null")
        && first instanceof Node.Operation(String operator, List<Node> operands)
        && operator.equals("and")
        && operands.size() == 1) {
      origin.retained.add(UNKNOWN_TEST);
    } else {
      addCall(operation, name, value, origin);
    }
  }

  private void addCall(Node node, String name, Expression value, Origin origin) {
    List<Object> signature = List.of(name, listOperands(node).size());
    if (CONDITIONALS.contains(name)) {
      origin.folded.add(syntax.getId(node));
    } else if (EXPANDED_FUNCTIONS.contains(name) && !value.type().kind().isFloatingPoint()) {
      origin.retained.add(name.equals("log10") ? "log" : name);
      origin.folded.add(signature);
    } else if (!name.equals("date")) {
      // The function date is the implementation of the cast.
      origin.retained.add(signature);
    }
  }

  /**
   * Adds the outermost origins in {@code value} to {@code target}, and returns whether any exist.
   */
  private boolean collectOrigins(Expression value, Origin target) {
    Origin origin = findOrigin(value);
    boolean hasMarker = origin != null;
    if (origin != null) {
      addAll(origin, target);
    } else if (value instanceof Call call) {
      for (Expression argument : call.arguments()) {
        hasMarker |= collectOrigins(argument, target);
      }
    }
    return hasMarker;
  }

  private static void addAll(Origin source, Origin target) {
    target.retained.addAll(source.retained);
    target.folded.addAll(source.folded);
  }

  private static List<Node> listOperands(Node node) {
    return switch (node) {
      case Node.Operation operation -> operation.operands();
      case Node.FunctionCall call -> call.arguments();
      case Node.Cast cast -> List.of(cast.operand());
      case Node.Collate collate -> List.of(collate.operand());
      case Node.Shorthand shorthand -> List.of(shorthand.expansion());
      case Node.Quantified quantified -> List.of(quantified.left(), quantified.array());
      default -> List.of();
    };
  }

  Expression createMarker(Expression value, Origin origin) {
    long index =
        indexesByOrigin.computeIfAbsent(
            origin,
            _ -> {
              origins.add(origin);
              return origins.size() - 1L;
            });
    return new Call(MARKER, List.of(value, new Constant(index, DataType.BIGINT)), value.type());
  }

  /** Returns null unless {@code value} is a marker. */
  @Nullable Origin findOrigin(Expression value) {
    return value instanceof Call call && call.function().equals(MARKER)
        ? origins.get(
            ((Long) requireNonNull(((Constant) call.arguments().getLast()).value())).intValue())
        : null;
  }

  /**
   * Whether {@code origin} has a subquery that differs from another one only in casts. PostgreSQL
   * equates the two if those casts are implicit in the other, which the syntax does not show.
   */
  boolean hasAmbiguousSubquery(Origin origin) {
    return subqueryIdsByCastlessId.asMap().values().stream()
        .anyMatch(ids -> ids.size() > 1 && !Collections.disjoint(ids, origin.retained));
  }

  boolean hasSubquery(Origin origin) {
    return !Collections.disjoint(subqueryIdsByCastlessId.values(), origin.retained);
  }

  /** See {@link WrittenForms#hasAmbiguousCast}. */
  boolean hasAmbiguousCast(Origin origin) {
    return writtenForms.hasAmbiguousCast(origin);
  }

  /** Returns the operand of {@code value} if that is a marker, and otherwise {@code value}. */
  static Expression unwrapMarker(Expression value) {
    return value instanceof Call call && call.function().equals(MARKER)
        ? call.arguments().getFirst()
        : value;
  }

  /** Returns the operand of {@code value} if that is the marker of a collation, or else null. */
  static @Nullable Expression findCollatedOperand(Expression value) {
    return value instanceof Call call && call.function().equals(COLLATION_MARKER)
        ? call.arguments().getFirst()
        : null;
  }

  static Expression removeMarkers(Expression expression) {
    return Expressions.rewrite(
        expression,
        node ->
            node instanceof Call call
                    && (call.function().equals(MARKER) || call.function().equals(COLLATION_MARKER))
                ? removeMarkers(call.arguments().getFirst())
                : null);
  }
}
