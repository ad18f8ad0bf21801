package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.getConstantText;
import static dev.skipline.core.type.TypeKind.BOOLEAN;
import static dev.skipline.core.type.TypeKind.TEXT;

import java.util.List;

/** LIKE and ILIKE. */
final class PatternFunctions {
  private PatternFunctions() {}

  static void registerFunctions(FunctionRegistry registry) {
    for (String name : List.of("like", "ilike")) {
      registry
          .define(name, TEXT, TEXT)
          .withConstants(1)
          .withResult(BOOLEAN)
          .asKernelFactory(call ->
              new LikePattern(getConstantText(call, 1), name.equals("ilike")).createKernel());
    }
    registry
        .define("like_escape", TEXT, TEXT)
        .asRowFunction(row -> LikePattern.convertEscape(row.getString(0), row.getString(1)));
  }
}
