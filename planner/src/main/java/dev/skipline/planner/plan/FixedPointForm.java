package dev.skipline.planner.plan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.function.FloorQuotient;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.join.KeyLookup;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.PlanExpressions;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A NUMERIC expression as two expressions that need no arbitrary precision. {@code coalesce(price,
 * 0)} is NUMERIC because its values have different scales, yet each equals a DECIMAL.
 *
 * @param value a DECIMAL that equals the NUMERIC in every row
 * @param varyingScale see {@link #getScale}; null if every value has the scale of {@code value}
 */
public record FixedPointForm(Expression value, @Nullable Expression varyingScale) {
  /** No numeric operation depends on the time zone or the current time. */
  static final ExpressionFactory FACTORY = new ExpressionFactory(ZoneOffset.UTC, 0);

  private static final Constant NULL_SCALE = new Constant(null, DataType.INTEGER);

  /** The scale of {@code greatest} or {@code least} repeats the whole call for each operand. */
  private static final int MAX_COMPARED_OPERANDS = 32;

  /** Replaces the NUMERIC operands of calls whose results do not depend on their scales. */
  public static Expression narrowOperands(Expression expression) {
    if (!(expression instanceof Call original)) {
      return expression;
    }
    List<Expression> arguments =
        PlanExpressions.mapExpressions(original.arguments(), FixedPointForm::narrowOperands);
    Call call = new Call(original.function(), arguments, original.type());
    boolean isCast = call.function().equals("cast");
    if (arguments.stream().noneMatch(FixedPointForm::isNumeric)
        || call.function().equals(KeyLookup.FUNCTION)
        || FunctionProperties.requiresExactArguments(
            call, !(isCast && call.type().kind().isFloatingPoint()))) {
      return call;
    }
    List<Expression> narrowed = new ArrayList<>();
    for (Expression argument : arguments) {
      FixedPointForm form = findForm(argument);
      if (form == null && isNumeric(argument)) {
        return call;
      }
      narrowed.add(form == null ? argument : form.value);
    }
    return FACTORY.createCast(
        isCast ? narrowed.getFirst() : FACTORY.createCall(call.function(), narrowed), call.type());
  }

  /** Returns null unless {@code expression} is a NUMERIC whose values fit one DECIMAL type. */
  public static @Nullable FixedPointForm findForm(Expression expression) {
    if (!isNumeric(expression)) {
      return null;
    }
    FixedPointForm form =
        switch (expression) {
          case Constant constant -> convertConstant((BigDecimal) constant.value());
          case Call call -> convertCall(call);
          default -> null;
        };
    return form != null && form.value.type().kind() == TypeKind.DECIMAL ? form : null;
  }

  /** Returns the scale in each row as an INTEGER, which may be NULL for 0 and is NULL for NULL. */
  Expression getScale() {
    if (varyingScale != null) {
      return varyingScale;
    }
    int scale = value.type().scale();
    return scale == 0 ? NULL_SCALE : selectScale(testNotNull(value), createInteger(scale));
  }

  static Constant createInteger(long value) {
    return new Constant(value, DataType.INTEGER);
  }

  static Expression replaceNullScale(Expression scale) {
    return FACTORY.createCall("coalesce", scale, createInteger(0));
  }

  private static boolean isNumeric(Expression expression) {
    return expression.type().equals(DataType.NUMERIC);
  }

  private static FixedPointForm convertConstant(@Nullable BigDecimal number) {
    return new FixedPointForm(
        number == null ? new Constant(null, DataType.ofDecimal(1, 0)) : createDecimal(number),
        null);
  }

  private static Expression createDecimal(BigDecimal number) {
    int integerDigits = number.signum() == 0 ? 0 : number.precision() - number.scale();
    return FACTORY.createCast(
        new Constant(number, DataType.NUMERIC), Decimals.selectType(integerDigits, number.scale()));
  }

  private static @Nullable FixedPointForm convertCall(Call call) {
    return switch (call.function()) {
      case "cast" -> convertCast(call.arguments().getFirst());
      case "case" -> convertCase(call.arguments());
      case "subscript" -> convertLookup(call.arguments().getFirst(), call.arguments().getLast());
      case "coalesce" -> convertChoice(call);
      case "greatest", "least" ->
          call.arguments().size() > MAX_COMPARED_OPERANDS ? null : convertChoice(call);
      case "+", "-", "*", "abs", "nullif" -> convertArithmetic(call);
      case "floor", "ceil", "round", "trunc", "sign" -> convertRounding(call);
      default -> null;
    };
  }

  private static @Nullable FixedPointForm convertCast(Expression operand) {
    DataType type = operand.type();
    return type.kind() == TypeKind.DECIMAL || type.kind().isInteger()
        ? new FixedPointForm(
            FACTORY.createCast(operand, Decimals.selectType(type.getIntegerDigits(), type.scale())),
            null)
        : null;
  }

  private static @Nullable FixedPointForm convertCase(List<Expression> arguments) {
    List<Expression> conditions = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      (index % 2 == 0 && index + 1 < arguments.size() ? conditions : results)
          .add(arguments.get(index));
    }
    List<FixedPointForm> forms = findForms(results);
    List<Expression> values = forms == null ? null : unifyValues(forms);
    return forms == null || values == null
        ? null
        : new FixedPointForm(createCase(conditions, values), chooseScale(conditions, forms));
  }

  /** The result is the first operand that equals it, as in PostgreSQL. */
  private static @Nullable FixedPointForm convertChoice(Call call) {
    List<FixedPointForm> forms = findForms(call.arguments());
    List<Expression> values = forms == null ? null : unifyValues(forms);
    if (forms == null || values == null) {
      return null;
    }
    Expression value = FACTORY.createCall(call.function(), values);
    List<Expression> conditions =
        PlanExpressions.mapExpressions(
            values.subList(0, values.size() - 1),
            operand ->
                call.function().equals("coalesce")
                    ? testNotNull(operand)
                    : FACTORY.createCall("=", operand, value));
    return new FixedPointForm(value, chooseScale(conditions, forms));
  }

  /** Converts the lookup by which a scan reads a column of a join table. */
  private static @Nullable FixedPointForm convertLookup(Expression array, Expression position) {
    if (!(array instanceof Constant(List<?> elements, _))) {
      return null;
    }
    List<FixedPointForm> forms =
        findForms(
            elements.stream()
                .<Expression>map(element -> new Constant(element, DataType.NUMERIC))
                .toList());
    List<Expression> values = forms == null || forms.isEmpty() ? null : unifyValues(forms);
    if (forms == null || values == null) {
      return null;
    }
    Function<List<Expression>, Expression> lookup =
        constants ->
            FACTORY.createCall(
                "subscript",
                new Constant(
                    constants.stream().map(constant -> ((Constant) constant).value()).toList(),
                    DataType.ofArray(constants.getFirst().type())),
                position);
    return new FixedPointForm(lookup.apply(values), lookup.apply(listScales(forms)));
  }

  private static @Nullable FixedPointForm convertArithmetic(Call call) {
    List<FixedPointForm> forms = findForms(call.arguments());
    if (forms == null) {
      return null;
    }
    Expression value =
        FACTORY.createCall(call.function(), forms.stream().map(FixedPointForm::value).toList());
    if (forms.stream().allMatch(form -> form.varyingScale == null)) {
      return new FixedPointForm(value, null);
    }
    List<Expression> scales = listScales(forms);
    Expression scale =
        switch (call.function()) {
          case "*" ->
              FACTORY.createCall(
                  "+", PlanExpressions.mapExpressions(scales, FixedPointForm::replaceNullScale));
          case "nullif" -> scales.getFirst();
          default -> FACTORY.createCall("greatest", scales);
        };
    return new FixedPointForm(value, selectScale(testNotNull(value), scale));
  }

  private static @Nullable FixedPointForm convertRounding(Call call) {
    List<Expression> arguments = new ArrayList<>(call.arguments());
    FixedPointForm form =
        call.function().equals("floor")
                && arguments.getFirst() instanceof Call operand
                && operand.function().equals("/")
            ? convertFlooredQuotient(operand)
            : findForm(arguments.getFirst());
    if (form == null) {
      return null;
    }
    arguments.set(0, form.value);
    return new FixedPointForm(FACTORY.createCall(call.function(), arguments), null);
  }

  /** Returns a quotient of another scale but with the same floor; see {@link FloorQuotient}. */
  private static @Nullable FixedPointForm convertFlooredQuotient(Call quotient) {
    FixedPointForm dividend = findForm(quotient.arguments().getFirst());
    return dividend == null || dividend.value.type().precision() > FloorQuotient.EXACT_DIGITS
        ? null
        : new FixedPointForm(
            FACTORY.createCall("/", dividend.value, quotient.arguments().getLast()), null);
  }

  private static @Nullable List<FixedPointForm> findForms(List<Expression> expressions) {
    List<FixedPointForm> forms = new ArrayList<>();
    for (Expression expression : expressions) {
      FixedPointForm form = findForm(expression);
      if (form == null) {
        return null;
      }
      forms.add(form);
    }
    return forms;
  }

  /** Casts the values to one DECIMAL type, or returns null if none holds them all. */
  private static @Nullable List<Expression> unifyValues(List<FixedPointForm> forms) {
    int integerDigits = 0;
    int scale = 0;
    for (FixedPointForm form : forms) {
      integerDigits = Math.max(integerDigits, form.value.type().getIntegerDigits());
      scale = Math.max(scale, form.value.type().scale());
    }
    DataType type = Decimals.selectType(integerDigits, scale);
    return type.kind() == TypeKind.DECIMAL
        ? forms.stream().map(form -> FACTORY.createCast(form.value, type)).toList()
        : null;
  }

  private static List<Expression> listScales(List<FixedPointForm> forms) {
    return forms.stream().map(FixedPointForm::getScale).toList();
  }

  private static Expression chooseScale(List<Expression> conditions, List<FixedPointForm> forms) {
    List<Expression> scales = listScales(forms);
    return conditions.size() == 1 && scales.getLast().equals(NULL_SCALE)
        ? selectScale(conditions.getFirst(), scales.getFirst())
        : createCase(conditions, scales);
  }

  /** Creates {@code CASE WHEN condition THEN scale END}, which an aggregate runs as a filter. */
  private static Expression selectScale(Expression condition, Expression scale) {
    if (scale instanceof Call call
        && call.function().equals("case")
        && call.arguments().size() == 3
        && call.arguments().getLast().equals(NULL_SCALE)) {
      return selectScale(
          FACTORY.createCall("and", condition, call.arguments().getFirst()),
          call.arguments().get(1));
    }
    return FACTORY.createCall("case", condition, scale, NULL_SCALE);
  }

  /** {@code results} has one more element than {@code conditions}: the ELSE result. */
  private static Expression createCase(List<Expression> conditions, List<Expression> results) {
    List<Expression> arguments = new ArrayList<>();
    for (int index = 0; index < conditions.size(); index++) {
      Collections.addAll(arguments, conditions.get(index), results.get(index));
    }
    arguments.add(results.getLast());
    return FACTORY.createCall("case", arguments);
  }

  private static Expression testNotNull(Expression value) {
    return FACTORY.createCall("not", FACTORY.createCall("is_null", value));
  }
}
