package dev.skipline.engine.operator;

import static dev.skipline.engine.plan.PlanExpressions.concatenate;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.RowLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some columns of a join's two inputs. */
final class JoinColumns {
  private final List<ColumnReference> columns;

  /** By column, its index in a probe batch, or the complement of its index in a build batch. */
  private final int[] indexes;

  JoinColumns(Plan.HashJoin join, List<ColumnReference> columns) {
    this.columns = columns;
    int probeWidth = join.left().outputs().size();
    RowLayout layout = new RowLayout(concatenate(join.left().outputs(), join.right().outputs()));
    indexes =
        columns.stream()
            .mapToInt(column -> layout.getIndex(column.column()))
            .map(index -> index < probeWidth ? index : ~(index - probeWidth))
            .toArray();
  }

  /**
   * Returns the first {@code count} pairs of rows. The columns of an input that is null are NULL.
   */
  Batch gatherRows(
      @Nullable Batch probe, int[] probeRows, @Nullable Batch build, int[] buildRows, int count) {
    List<Vector> vectors = new ArrayList<>(indexes.length);
    for (int index : indexes) {
      Batch source = index >= 0 ? probe : build;
      vectors.add(
          source == null
              ? VectorBuilder.buildVector(
                      columns.get(vectors.size()).type(), Collections.singletonList(null))
                  .selectRows(new int[count], count)
              : source
                  .getColumn(index >= 0 ? index : ~index)
                  .selectRows(index >= 0 ? probeRows : buildRows, count));
    }
    return new Batch(count, vectors);
  }
}
