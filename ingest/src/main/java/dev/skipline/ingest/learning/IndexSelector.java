package dev.skipline.ingest.learning;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.planner.access.LookupPolicy;
import dev.skipline.planner.access.workload.LookupTemplate;
import dev.skipline.planner.access.workload.WorkloadLog;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Proposes an index for each column whose lookups have cost enough and find few rows. */
record IndexSelector(
    Table table, Appraiser appraiser, Function<Collection<Expression>, RowSample> sampler) {
  private static final int MIN_QUERY_COUNT = 4;

  /** A more frequent key has a hit in most pages. */
  private static final double MAX_KEY_FREQUENCY = 0.25 / LookupPolicy.ROWS_PER_HIT;

  List<Candidate> selectIndexes(List<WorkloadLog.TemplateUsage> usages) {
    List<Candidate> candidates = new ArrayList<>();
    for (WorkloadLog.TemplateUsage usage : usages) {
      if (usage.template() instanceof LookupTemplate template
          && usage.queryCount() >= MIN_QUERY_COUNT) {
        Candidate candidate = appraiseIndex(template, usage);
        if (candidate != null && (candidate.extended() != null || hasRareValues(template.key()))) {
          candidates.add(candidate);
        }
      }
    }
    return candidates;
  }

  private @Nullable Candidate appraiseIndex(
      LookupTemplate template, WorkloadLog.TemplateUsage usage) {
    Projection existing =
        table
            .streamProjections()
            .filter(projection ->
                projection instanceof Projection.Index index
                    && index.keyColumnIds().getFirst() == template.key().column())
            .findFirst()
            .orElse(null);
    LearnedProjection learned =
        existing == null ? null : table.findLearnedProjection(existing.id());
    if (existing != null && (learned == null || learned.isBanned())) {
      return null;
    }
    return appraiser.appraiseTemplate(
        template,
        learned,
        usage.dayNanos(),
        new Appraiser.RowCosts(
            LearningCosts.estimateBytes(template),
            LearningCosts.INDEX_BUILD_NANOS,
            usage.getRowNanos()));
  }

  private boolean hasRareValues(Expression key) {
    RowSample sample = sampler.apply(List.of(key));
    return sample.hasValues(key) && sample.estimateMedianFrequency(key) <= MAX_KEY_FREQUENCY;
  }
}
