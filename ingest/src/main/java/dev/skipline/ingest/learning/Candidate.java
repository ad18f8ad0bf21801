package dev.skipline.ingest.learning;

import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.planner.access.workload.Template;
import org.jspecify.annotations.Nullable;

/**
 * A projection that is worth building, or more days of one that exists. The figures are then those
 * of the additional days.
 *
 * @param extended null for a new projection
 * @param classCount the number of age classes to cover
 * @param savedNanos what it would have saved the logged queries, beyond the existing projections
 * @param baseRowNanos see {@link LearnedProjection#baseRowNanos}
 */
record Candidate(
    Template template,
    @Nullable LearnedProjection extended,
    int classCount,
    double byteCount,
    double buildNanos,
    double savedNanos,
    double baseRowNanos) {
  int getDayCount() {
    return AgeClasses.DAY_COUNTS.get(classCount - 1);
  }
}
