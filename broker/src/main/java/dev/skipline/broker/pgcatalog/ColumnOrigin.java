package dev.skipline.broker.pgcatalog;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.engine.plan.Plan;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;

/**
 * The {@code pg_attribute} row of the table column that a result column shows unchanged.
 *
 * @param isComputed whether neither a table nor a cast declares the column's type
 */
public record ColumnOrigin(long tableOid, int columnNumber, boolean isComputed) {
  public static final ColumnOrigin NONE = new ColumnOrigin(0, 0, true);
  private static final ColumnOrigin CAST = new ColumnOrigin(0, 0, false);

  /** Returns the origin of each output of a plan that has not been optimized. */
  public static List<ColumnOrigin> listOrigins(Plan plan) {
    Int2ObjectMap<ColumnOrigin> origins = new Int2ObjectOpenHashMap<>();
    origins.defaultReturnValue(NONE);
    collectOrigins(plan, origins);
    return plan.outputs().stream().map(output -> origins.get(output.column())).toList();
  }

  public boolean isTimeColumn(TableSchema table) {
    return tableOid == CatalogObjects.deriveRelationOid(table.name())
        && columnNumber <= table.columns().size()
        && Objects.equals(table.columns().get(columnNumber - 1).id(), table.timeColumnId());
  }

  private static void collectOrigins(Plan plan, Int2ObjectMap<ColumnOrigin> origins) {
    plan.getInputs().forEach(input -> collectOrigins(input, origins));
    if (plan instanceof Plan.Scan scan) {
      long oid = CatalogObjects.deriveRelationOid(scan.table());
      for (int index = 0; index < scan.outputs().size(); index++) {
        origins.put(scan.outputs().get(index).column(), new ColumnOrigin(oid, index + 1, false));
      }
    } else if (plan instanceof Plan.Project project) {
      copyOrigins(project.expressions(), plan, origins);
    } else if (plan instanceof Plan.Aggregate aggregate) {
      copyOrigins(aggregate.groups().keys(), plan, origins);
    }
  }

  /** The {@code values} are the leading outputs of {@code plan}. */
  private static void copyOrigins(
      List<? extends Expression> values, Plan plan, Int2ObjectMap<ColumnOrigin> origins) {
    for (int index = 0; index < values.size(); index++) {
      origins.put(
          plan.outputs().get(index).column(),
          switch (values.get(index)) {
            case ColumnReference source -> origins.get(source.column());
            case Expression.Call call when call.function().equals("cast") -> CAST;
            default -> NONE;
          });
    }
  }
}
