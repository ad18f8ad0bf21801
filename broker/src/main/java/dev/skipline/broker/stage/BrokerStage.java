package dev.skipline.broker.stage;

import dev.skipline.broker.dispatch.StageOutput;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.exchange.OutputWriter;
import dev.skipline.engine.exchange.Partitioning;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Rows that the broker computes and partitions. They cannot be lost. */
final class BrokerStage implements Stage {
  private final StageContext context;
  private final Supplier<BatchCursor> rows;
  private final List<ColumnReference> columns;
  private final Partitioning partitioning;
  private StageOutput.@Nullable OnBroker output;

  BrokerStage(
      StageContext context,
      Supplier<BatchCursor> rows,
      List<ColumnReference> columns,
      Partitioning partitioning) {
    this.context = context;
    this.rows = rows;
    this.columns = columns;
    this.partitioning = partitioning;
  }

  @Override
  public void completeOutputs() {
    if (output == null) {
      output =
          context.writeOutput(target -> {
            try (OutputWriter writer =
                new OutputWriter(target, columns, partitioning, context.operators())) {
              writer.writeAll(rows.get());
            }
          });
    }
  }

  @Override
  public List<StageOutput> listOutputs() {
    return output == null ? List.of() : List.of(output);
  }

  @Override
  public void discardOutputs(Set<UUID> resultIds) {}

  @Override
  public int getEpoch() {
    return 0;
  }

  @Override
  public void close() {
    if (output != null) {
      output.rows().close();
    }
  }
}
