package dev.skipline.broker.stage;

import dev.skipline.broker.read.GroupQuery;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.ChargedCursor;
import dev.skipline.engine.aggregate.GroupFilter;
import dev.skipline.engine.aggregate.PartialPartitioner;
import dev.skipline.engine.aggregate.ValueShares;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Combines the distinct counts that its input has for each bucket of values, and applies HAVING. It
 * holds only the groups that were divided, and returns them after the others.
 */
final class CountAddingCursor implements BatchCursor {
  private final BatchCursor input;
  private final GroupQuery query;
  private final GroupFilter filter;
  private final MemoryBudget budget;
  private final MemoryReservation dividedMemory;
  private final List<Batch> dividedRows = new ArrayList<>();

  /** Null if every group was divided. */
  private final @Nullable ValueShares shares;

  private @Nullable BatchCursor combinedGroups;

  CountAddingCursor(
      BatchCursor input, GroupQuery query, @Nullable ValueShares shares, MemoryBudget budget) {
    this.input = input;
    this.query = query;
    this.shares = shares;
    this.budget = budget;
    filter = new GroupFilter(query.selection().conjuncts());
    dividedMemory = new MemoryReservation(budget);
  }

  @Override
  public @Nullable Batch readBatch() {
    while (combinedGroups == null) {
      Batch batch = input.readBatch();
      if (batch == null) {
        combinedGroups = combineDividedGroups();
      } else if (shares == null) {
        retainRows(batch);
      } else {
        Batch whole =
            shares.selectWholeGroups(
                query.groups(), batch, (_, rows) -> retainRows(Vectors.compactText(rows)));
        List<Batch> matches = whole == null ? List.of() : filter.selectGroups(List.of(whole));
        if (!matches.isEmpty()) {
          return matches.getFirst();
        }
      }
    }
    return combinedGroups.readBatch();
  }

  private void retainRows(Batch rows) {
    dividedMemory.addBytes(rows.estimateBytes());
    dividedRows.add(rows);
  }

  private BatchCursor combineDividedGroups() {
    input.close();
    dividedMemory.setBytes(0);
    List<Batch> groups = PartialPartitioner.addCounts(query.groups(), dividedRows, budget);
    dividedRows.clear();
    return new ChargedCursor(filter.selectGroups(groups), budget);
  }

  @Override
  public void close() {
    if (combinedGroups == null) {
      input.close();
    } else {
      combinedGroups.close();
    }
    dividedMemory.close();
  }
}
