package dev.skipline.core.expression;

import static dev.skipline.core.type.TypeKind.BOOLEAN;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expression.Parameter;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TextTruncation;
import dev.skipline.core.vector.ObjectVector;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Traversal, rewriting and display of expressions. */
public final class Expressions {
  private static final int MAX_DISPLAYED_ARGUMENTS = 20;
  private static final int MAX_DISPLAYED_LENGTH = 4096;

  private Expressions() {}

  /** Returns the columns that {@code expression} reads, in order of first use. */
  public static Set<ColumnReference> collectColumns(Expression expression) {
    Set<ColumnReference> columns = new LinkedHashSet<>();
    addColumns(expression, columns);
    return columns;
  }

  /** Returns the columns that a grouping reads. */
  public static Set<ColumnReference> collectColumns(
      List<Expression> keys, List<AggregateCall> aggregates) {
    List<Expression> expressions = new ArrayList<>(keys);
    for (AggregateCall call : aggregates) {
      expressions.addAll(call.arguments());
      expressions.add(call.filter());
    }
    Set<ColumnReference> columns = new LinkedHashSet<>();
    expressions.forEach(expression -> columns.addAll(collectColumns(expression)));
    return columns;
  }

  /** Replaces the outermost nodes for which {@code replacer} returns an expression. */
  public static Expression rewrite(
      Expression expression, Function<Expression, @Nullable Expression> replacer) {
    Cancellation.checkCurrent();
    Expression replacement = replacer.apply(expression);
    if (replacement != null) {
      return replacement;
    }
    if (!(expression instanceof Call call)) {
      return expression;
    }
    List<Expression> arguments = new ArrayList<>(call.arguments().size());
    for (Expression argument : call.arguments()) {
      arguments.add(rewrite(argument, replacer));
    }
    return new Call(call.function(), arguments, call.type());
  }

  /**
   * Returns {@code call}, or its value if every argument is constant. A call that fails is kept, so
   * that the error arises only if a row reaches it.
   */
  public static Expression foldCall(Call call) {
    for (Expression argument : call.arguments()) {
      if (!(argument instanceof Constant)) {
        return call;
      }
    }
    Object value;
    try {
      value = ExpressionEvaluator.evaluateConstant(call);
    } catch (SqlException _) {
      Cancellation.checkCurrent();
      return call;
    }
    // The plan, its evaluator and a request to a storage node each have a copy.
    TaskMemory.retainBytes(3 * ObjectVector.estimateValueBytes(value));
    return new Constant(value, call.type());
  }

  /** Charges the task for one more use of a text constant, which filters and kernels copy. */
  public static Expression chargeReference(Expression expression) {
    if (expression instanceof Constant(String text, _)) {
      TaskMemory.retainBytes(text.length());
    }
    return expression;
  }

  /** Returns the operands of nested ANDs; none for TRUE. */
  public static List<Expression> splitConjuncts(Expression predicate) {
    if (predicate instanceof Call call && call.function().equals("and")) {
      return call.arguments().stream()
          .flatMap(argument -> splitConjuncts(argument).stream())
          .toList();
    }
    return predicate.equals(Expression.TRUE) ? List.of() : List.of(predicate);
  }

  public static Expression combineConjuncts(List<Expression> conjuncts) {
    return switch (conjuncts.size()) {
      case 0 -> Expression.TRUE;
      case 1 -> conjuncts.getFirst();
      default -> new Call("and", List.copyOf(conjuncts), DataType.BOOLEAN);
    };
  }

  /** Returns SQL-like text for plans. Long argument lists are shortened. */
  public static String toSql(Expression expression, IntFunction<String> columnNames) {
    return switch (expression) {
      case ColumnReference column -> columnNames.apply(column.column());
      case Parameter parameter -> "$" + parameter.number();
      case Constant constant -> formatConstant(constant.value(), constant.type());
      case Call call -> formatCall(call, columnNames);
    };
  }

  /** Whether {@code function} is written as a symbol. */
  public static boolean isOperator(String function) {
    return function.chars().noneMatch(Character::isLetter);
  }

  private static void addColumns(Expression expression, Set<ColumnReference> columns) {
    if (expression instanceof ColumnReference column) {
      columns.add(column);
    } else if (expression instanceof Call call) {
      Cancellation.checkCurrent();
      call.arguments().forEach(argument -> addColumns(argument, columns));
    }
  }

  private static String formatConstant(@Nullable Object value, DataType type) {
    if (value == null) {
      return "NULL";
    }
    if (type.kind() == BOOLEAN) {
      return value.equals(1L) ? "TRUE" : "FALSE";
    }
    if (value instanceof List<?> elements && elements.size() > MAX_DISPLAYED_ARGUMENTS) {
      return "ARRAY[" + elements.size() + " elements]";
    }
    String text =
        TextTruncation.truncateText(
            TextFormat.UTC.formatValue(type, value), MAX_DISPLAYED_LENGTH, "...");
    return type.kind().isNumeric() ? text : "'" + text.replace("'", "''") + "'";
  }

  private static String formatCall(Call call, IntFunction<String> columnNames) {
    List<String> arguments = new ArrayList<>();
    call.arguments().stream()
        .limit(MAX_DISPLAYED_ARGUMENTS)
        .forEach(argument -> arguments.add(toSql(argument, columnNames)));
    if (arguments.size() < call.arguments().size()) {
      arguments.add("...");
    }
    String name = call.function();
    if (isOperator(name)) {
      return "("
          + (arguments.size() == 1
              ? name + " " + arguments.get(0)
              : arguments.get(0) + " " + name + " " + arguments.get(1))
          + ")";
    }
    String keyword = name.toUpperCase(Locale.ROOT).replace('_', ' ');
    return switch (name) {
      case "and", "or", "like", "ilike" -> "(" + String.join(" " + keyword + " ", arguments) + ")";
      case "is_null", "is_true", "is_false" -> "(" + arguments.getFirst() + " " + keyword + ")";
      case "not" -> "(NOT " + arguments.getFirst() + ")";
      case "cast" -> arguments.getFirst() + "::" + call.type();
      case "in" ->
          "("
              + arguments.getFirst()
              + " IN ("
              + String.join(", ", arguments.subList(1, arguments.size()))
              + "))";
      default -> name + "(" + String.join(", ", arguments) + ")";
    };
  }
}
