package dev.skipline.core.function;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One overload of a function or operator.
 *
 * @param parameters the parameter kinds; empty for a generic function
 * @param usesZone whether binding appends the session time zone as a TEXT argument
 * @param constantIndexes the arguments, such as units and patterns, that must be non-NULL constants
 *     when the kernel is created. If they vary, the evaluator creates a kernel per distinct value.
 */
public record FunctionDefinition(
    String name,
    List<TypeKind> parameters,
    boolean usesZone,
    List<Integer> constantIndexes,
    ResultTypeRule resultTypeRule,
    Function<Call, Kernel> kernelFactory) {

  /** Derives the result type from the coerced arguments. */
  public interface ResultTypeRule {
    /** Returns null if the overload does not apply to {@code arguments}. */
    @Nullable DataType findResultType(List<Expression> arguments);
  }

  boolean matchesExactly(List<Expression> arguments) {
    boolean matches = arguments.size() == parameters.size() + (usesZone ? 1 : 0);
    for (int i = 0; matches && i < parameters.size(); i++) {
      matches = arguments.get(i).type().kind() == parameters.get(i);
    }
    return matches;
  }
}
