package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.engine.vector.Vectors;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The final step of {@code array_agg} and {@code string_agg}. */
final class Concatenations {
  private Concatenations() {}

  /** Returns the result of {@code call} over one group's {@code values}, given in arrival order. */
  static @Nullable Object computeResult(AggregateCall call, Vector values) {
    boolean isArray = call.function() == AggregateFunction.ARRAY_AGG;
    int directionIndex = isArray ? 1 : 2;
    boolean hasDirection = call.arguments().size() > directionIndex;
    boolean descending = hasDirection && ConstantArguments.isTrue(call, directionIndex);
    int count = values.size() - (isArray ? 0 : Vectors.countNulls(values));
    if (count == 0) {
      return null;
    }
    int[] rows =
        RowSorter.sortRows(
            new Batch(values.size(), List.of(values)),
            hasDirection || call.distinct()
                ? List.of(new SortKey(0, descending, isArray && descending))
                : List.of());
    List<@Nullable Object> elements = Vectors.boxValues(values.selectRows(rows, count));
    return isArray
        ? elements
        : elements.stream().map(String::valueOf).collect(Collectors.joining(getSeparator(call)));
  }

  /** Returns the approximate bytes per value that {@link #computeResult} allocates, text aside. */
  static long estimateBytesPerValue(AggregateCall call) {
    return RowSorter.BYTES_PER_ROW
        + 64
        + (call.function() == AggregateFunction.STRING_AGG ? 4L * getSeparator(call).length() : 0);
  }

  private static String getSeparator(AggregateCall call) {
    return ConstantArguments.getValue(call, 1) instanceof String separator ? separator : "";
  }
}
