package dev.skipline.core.function;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The built-in scalar functions. An overload has fixed parameter kinds. A generic function, such as
 * a comparison or a cast, has typing rules in {@code ExpressionFactory} and only its kernel here.
 */
public final class FunctionRegistry {
  private static final FunctionRegistry BUILT_IN = new FunctionRegistry();

  static {
    ArithmeticKernels.registerFunctions(BUILT_IN);
    ArrayFunctions.registerFunctions(BUILT_IN);
    CastKernels.registerFunctions(BUILT_IN);
    ComparisonKernels.registerFunctions(BUILT_IN);
    DateTimeArithmetic.registerFunctions(BUILT_IN);
    DateTimeFunctions.registerFunctions(BUILT_IN);
    FormattingFunctions.registerFunctions(BUILT_IN);
    MathFunctions.registerFunctions(BUILT_IN);
    NetworkFunctions.registerFunctions(BUILT_IN);
    NumericFunctions.registerFunctions(BUILT_IN);
    PatternFunctions.registerFunctions(BUILT_IN);
    RegexFunctions.registerFunctions(BUILT_IN);
    RowKeys.registerFunctions(BUILT_IN);
    StringFunctions.registerFunctions(BUILT_IN);
    TextKernels.registerFunctions(BUILT_IN);
    TimeFunctions.registerFunctions(BUILT_IN);
  }

  private final Map<String, List<FunctionDefinition>> overloads = new HashMap<>();
  private final Map<String, FunctionDefinition> genericFunctions = new HashMap<>();

  private FunctionRegistry() {}

  public static List<FunctionDefinition> findOverloads(String name) {
    return Collections.unmodifiableList(BUILT_IN.overloads.getOrDefault(name, List.of()));
  }

  /** Whether binding appended the session time zone to the arguments of {@code call}. */
  public static boolean usesSessionZone(Call call) {
    return findOverloads(call.function()).stream()
        .anyMatch(overload -> overload.usesZone() && overload.matchesExactly(call.arguments()));
  }

  /** Returns every overload, ordered by name. */
  public static List<FunctionDefinition> listOverloads() {
    return BUILT_IN.overloads.values().stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparing(FunctionDefinition::name))
        .toList();
  }

  /** Returns the definition to which {@code call} was bound. */
  public static FunctionDefinition getDefinition(Call call) {
    for (FunctionDefinition overload : findOverloads(call.function())) {
      if (overload.matchesExactly(call.arguments())) {
        return overload;
      }
    }
    FunctionDefinition generic = BUILT_IN.genericFunctions.get(call.function());
    if (generic == null) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "function %s is not supported in this context",
          call.function());
    }
    return generic;
  }

  void defineGeneric(String name, Function<Call, Kernel> kernelFactory) {
    genericFunctions.put(
        name, new FunctionDefinition(name, List.of(), false, List.of(), _ -> null, kernelFactory));
  }

  Builder define(String name, TypeKind... parameters) {
    return new Builder(name, List.of(parameters));
  }

  /** Describes an overload; each {@code as} method registers it. */
  final class Builder {
    private final String name;
    private final List<TypeKind> parameters;
    private final List<Integer> constantIndexes = new ArrayList<>();
    private boolean usesZone;

    /** By default the result has the kind of the first parameter. */
    private FunctionDefinition.ResultTypeRule resultTypeRule;

    private Builder(String name, List<TypeKind> parameters) {
      this.name = name;
      this.parameters = parameters;
      resultTypeRule = _ -> DataType.of(parameters.getFirst());
    }

    Builder withZone() {
      usesZone = true;
      return withConstants(parameters.size());
    }

    Builder withConstants(Integer... indexes) {
      Collections.addAll(constantIndexes, indexes);
      return this;
    }

    Builder withResult(TypeKind kind) {
      return withResult(_ -> DataType.of(kind));
    }

    Builder withResult(FunctionDefinition.ResultTypeRule rule) {
      resultTypeRule = rule;
      return this;
    }

    void asKernel(Kernel kernel) {
      asKernelFactory(_ -> kernel);
    }

    void asRowFunction(RowArguments.RowFunction function) {
      asRowFunctionFactory(_ -> function);
    }

    void asRowFunctionFactory(Function<Call, RowArguments.RowFunction> factory) {
      asKernelFactory(call -> Kernels.mapRows(call.type(), factory.apply(call)));
    }

    void asKernelFactory(Function<Call, Kernel> factory) {
      overloads
          .computeIfAbsent(name, _ -> new ArrayList<>())
          .add(
              new FunctionDefinition(
                  name,
                  parameters,
                  usesZone,
                  List.copyOf(constantIndexes),
                  resultTypeRule,
                  factory));
    }
  }
}
