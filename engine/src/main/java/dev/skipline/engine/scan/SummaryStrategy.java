package dev.skipline.engine.scan;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.StateType;
import dev.skipline.engine.vector.Vectors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates one input over the rows of one group without reading them: from their number or, for a
 * whole chunk, from its synopsis.
 */
record SummaryStrategy(Aggregator aggregator, ChunkReader reader) implements AggregationStrategy {
  @Override
  public boolean addRows(AggregationPass pass) {
    if (!pass.isUniform() || pass.inputs().size() != 1) {
      return false;
    }
    ChunkInput input = pass.inputs().getFirst();
    Batch summary =
        input.values().isEmpty()
            ? new Batch(pass.rowCount(), List.of())
            : readSynopsis(input, pass.rowCount());
    if (summary != null) {
      aggregator.addRows(input.index(), pass.group(), summary);
    }
    return summary != null;
  }

  private @Nullable Batch readSynopsis(ChunkInput input, int rowCount) {
    ColumnReader column = input.values().getFirst().findPlainColumn();
    if (column == null || !reader.isPruningEnabled() || rowCount < reader.getRowCount()) {
      return null;
    }
    return switch (input.stateType().kind()) {
      case COUNT ->
          input.mergesStates()
              ? null
              : new Batch(rowCount - column.accessPages(0).getNullCount(), List.of());
      case MIN, MAX -> {
        Vector extremes = column.accessPages(0).getChunkSynopsis().getExtremes(0);
        int row = input.stateType().kind() == StateType.Kind.MIN ? 0 : 1;
        yield extremes == null || Vectors.isFloatingPointZero(extremes, row)
            ? null
            : new Batch(2, List.of(extremes));
      }
      default -> null;
    };
  }
}
