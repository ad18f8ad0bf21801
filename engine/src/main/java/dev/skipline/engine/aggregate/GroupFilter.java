package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.List;

/** Applies a HAVING clause to final batches. Thread-safe. */
public final class GroupFilter {
  private final List<ExpressionEvaluator> conjuncts;

  /** Each of the {@code conjuncts} is evaluated only on the groups that pass the earlier ones. */
  public GroupFilter(List<Expression> conjuncts) {
    this.conjuncts = conjuncts.stream().map(ExpressionEvaluator::compile).toList();
  }

  boolean acceptsAll() {
    return conjuncts.isEmpty();
  }

  /** Returns the matching groups, which retain no memory of the others. */
  public List<Batch> selectGroups(List<Batch> batches) {
    if (acceptsAll()) {
      return batches;
    }
    List<Batch> results = new ArrayList<>();
    for (Batch batch : batches) {
      addMatches(batch, results);
    }
    return results;
  }

  /** Returns the matching ones of the final groups of {@code groups}. */
  List<Batch> buildMatches(Aggregator groups) {
    if (acceptsAll()) {
      return groups.buildFinalBatches();
    }
    List<Batch> results = new ArrayList<>();
    groups.visitFinalBatches(batch -> addMatches(batch, results));
    return results;
  }

  /**
   * Returns the matching ones of the final groups of {@code groups}.
   *
   * @param isTransient whether a batch need only be valid until the next read, and the cursor only
   *     until {@code groups} changes
   */
  public BatchCursor openMatches(Aggregator groups, boolean isTransient) {
    return isTransient && acceptsAll()
        ? groups.openTransientResults()
        : BatchCursor.of(buildMatches(groups));
  }

  private void addMatches(Batch batch, List<Batch> results) {
    Batch matches = batch;
    for (int index = 0; index < conjuncts.size() && matches.rowCount() > 0; index++) {
      matches = selectMatches(matches, conjuncts.get(index));
    }
    if (matches.rowCount() > 0) {
      results.add(Vectors.compactText(matches));
    }
  }

  private static Batch selectMatches(Batch batch, ExpressionEvaluator predicate) {
    LongVector matches = (LongVector) predicate.evaluate(batch::getColumn, batch.rowCount());
    int[] rows = ScratchArrays.takeUninitializedInts(batch.rowCount());
    int count = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      rows[count] = row;
      count += matches.isNull(row) ? 0 : (int) matches.values()[row];
    }
    return batch.selectRows(rows, count);
  }
}
