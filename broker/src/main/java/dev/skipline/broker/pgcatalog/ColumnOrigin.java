package dev.skipline.broker.pgcatalog;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.engine.plan.Plan;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/** The {@code pg_attribute} row of the table column that a result column shows unchanged. */
public record ColumnOrigin(long tableOid, int columnNumber) {
  public static final ColumnOrigin NONE = new ColumnOrigin(0, 0);

  /** Returns the origin of each output of a plan that has not been optimized. */
  public static List<ColumnOrigin> listOrigins(Plan plan) {
    Int2ObjectMap<ColumnOrigin> origins = new Int2ObjectOpenHashMap<>();
    origins.defaultReturnValue(NONE);
    collectOrigins(plan, origins);
    return plan.outputs().stream().map(output -> origins.get(output.column())).toList();
  }

  private static void collectOrigins(Plan plan, Int2ObjectMap<ColumnOrigin> origins) {
    plan.getInputs().forEach(input -> collectOrigins(input, origins));
    if (plan instanceof Plan.Scan scan) {
      long oid = CatalogObjects.deriveRelationOid(scan.table());
      for (int index = 0; index < scan.outputs().size(); index++) {
        origins.put(scan.outputs().get(index).column(), new ColumnOrigin(oid, index + 1));
      }
    } else if (plan instanceof Plan.Project project) {
      for (int index = 0; index < project.outputs().size(); index++) {
        if (project.expressions().get(index) instanceof ColumnReference source) {
          origins.put(project.outputs().get(index).column(), origins.get(source.column()));
        }
      }
    }
  }
}
