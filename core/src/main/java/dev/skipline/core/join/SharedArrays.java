package dev.skipline.core.join;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.VectorList;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Replaces the large arrays of expressions by their digests, or the digests by the arrays. The
 * named form is for requests and cache keys, and cannot be evaluated. An object that occurs several
 * times is rewritten once, and one without an array is returned as it is. Not thread-safe.
 */
@SuppressWarnings("ReferenceEquality")
public final class SharedArrays {
  private static final String FUNCTION = "shared_array";

  private final Map<String, VectorList> arrays;
  private final boolean createsNames;
  private final IdentityHashMap<Filter, Filter> filters = new IdentityHashMap<>(4);

  private SharedArrays(Map<String, VectorList> arrays, boolean createsNames) {
    this.arrays = arrays;
    this.createsNames = createsNames;
  }

  /** Returns a rewriter from arrays to digests. */
  public static SharedArrays createNamer() {
    return new SharedArrays(new LinkedHashMap<>(), true);
  }

  /** Returns a rewriter from digests to {@code arraysByDigest}, which must have them all. */
  public static SharedArrays createResolver(Map<String, VectorList> arraysByDigest) {
    return new SharedArrays(arraysByDigest, false);
  }

  /** Returns by digest the arrays that have been named, or that can be resolved. */
  public Map<String, VectorList> getArrays() {
    return arrays;
  }

  public Expression rewriteExpression(Expression expression) {
    if (createsNames
        && expression instanceof Constant(VectorList list, DataType type)
        && list.getVector().estimateBytes() >= JoinPolicy.MIN_SHARED_BYTES) {
      arrays.put(list.getDigest(), list);
      return new Call(FUNCTION, List.of(new Constant(list.getDigest(), DataType.TEXT)), type);
    }
    if (!(expression instanceof Call call)) {
      return expression;
    }
    if (!createsNames && call.function().equals(FUNCTION)) {
      return new Constant(
          requireNonNull(arrays.get((String) ((Constant) call.arguments().getFirst()).value())),
          call.type());
    }
    List<Expression> arguments = rewriteAll(call.arguments(), this::rewriteExpression);
    return arguments == call.arguments() ? call : new Call(call.function(), arguments, call.type());
  }

  public Filter rewriteFilter(Filter filter) {
    Filter rewritten = filter instanceof Filter.InDomain ? filter : filters.get(filter);
    if (rewritten == null) {
      rewritten = rewriteOperands(filter);
      filters.put(filter, rewritten);
    }
    return rewritten;
  }

  private Filter rewriteOperands(Filter filter) {
    return switch (filter) {
      case Filter.InDomain _ -> filter;
      case Filter.Residual(Expression predicate) -> {
        Expression rewritten = rewriteExpression(predicate);
        yield rewritten == predicate ? filter : new Filter.Residual(rewritten);
      }
      case Filter.And(List<Filter> operands) -> {
        List<Filter> rewritten = rewriteAll(operands, this::rewriteFilter);
        yield rewritten == operands ? filter : new Filter.And(rewritten);
      }
      case Filter.Or(List<Filter> operands) -> {
        List<Filter> rewritten = rewriteAll(operands, this::rewriteFilter);
        yield rewritten == operands ? filter : new Filter.Or(rewritten);
      }
    };
  }

  private static <T> List<T> rewriteAll(List<T> elements, UnaryOperator<T> rewriter) {
    List<T> result = elements;
    for (int index = 0; index < elements.size(); index++) {
      T rewritten = rewriter.apply(elements.get(index));
      if (rewritten != elements.get(index)) {
        result = result == elements ? new ArrayList<>(elements) : result;
        result.set(index, rewritten);
      }
    }
    return result;
  }
}
