package dev.skipline.ingest.learning;

import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.planner.access.workload.Template;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a projection pays, and for how many days.
 *
 * @param thresholdNanos the least saving of a candidate
 * @param maxBytes the greatest size of one candidate
 * @param isRejected tells the templates whose projection has proved too large or useless
 * @param byteNanos the saving that a byte must bring, since other projections could use it
 * @param repaidShare the share of its build that a candidate must have been able to save
 */
record Appraiser(
    RowCounts rowCounts,
    double thresholdNanos,
    double maxBytes,
    Predicate<Template> isRejected,
    double byteNanos,
    double repaidShare) {
  Appraiser(
      RowCounts rowCounts, double thresholdNanos, double maxBytes, Predicate<Template> isRejected) {
    this(rowCounts, thresholdNanos, maxBytes, isRejected, 0, LearningCosts.MIN_REPAID_SHARE);
  }

  /** What a projection costs and what its queries have cost, per base row. */
  record RowCosts(double byteCount, double buildNanos, double baseNanos) {}

  Appraiser withPrices(double newByteNanos, double entryNanos) {
    return new Appraiser(
        rowCounts,
        Math.max(thresholdNanos, entryNanos),
        maxBytes,
        isRejected,
        newByteNanos,
        repaidShare);
  }

  Appraiser withHalvedPrices() {
    return new Appraiser(
        rowCounts, thresholdNanos / 2, maxBytes, isRejected, byteNanos / 2, repaidShare / 2);
  }

  Appraiser withRepaidShare(double share) {
    return new Appraiser(rowCounts, thresholdNanos, maxBytes, isRejected, byteNanos, share);
  }

  /** Returns an appraiser whose candidates also take at most {@code byteCount}. */
  Appraiser withMaxBytes(double byteCount) {
    return new Appraiser(
        rowCounts,
        thresholdNanos,
        Math.min(maxBytes, byteCount),
        isRejected,
        byteNanos,
        repaidShare);
  }

  /** Returns the saving that justifies a projection. */
  double computePrice(double buildNanos, double byteCount) {
    return repaidShare * buildNanos + byteNanos * byteCount;
  }

  double computeSurplus(Candidate candidate) {
    return candidate.savedNanos() - computePrice(candidate.buildNanos(), candidate.byteCount());
  }

  /**
   * Returns the extent with the greatest surplus, or null if none repays enough of its build.
   *
   * @param savedNanos by age class
   */
  @Nullable Candidate appraiseTemplate(
      Template template,
      @Nullable LearnedProjection extended,
      double[] savedNanos,
      RowCosts costs) {
    int firstClass = extended == null ? 0 : AgeClasses.countClasses(extended);
    Candidate best = null;
    double sumNanos = 0;
    for (int ageClass = firstClass; ageClass < AgeClasses.COUNT; ageClass++) {
      sumNanos += savedNanos[ageClass];
      long rowCount = rowCounts.countRows(firstClass, ageClass + 1);
      Candidate candidate =
          new Candidate(
              template,
              extended,
              ageClass + 1,
              rowCount * costs.byteCount,
              rowCount * costs.buildNanos,
              sumNanos,
              costs.baseNanos);
      if (rowCount > 0
          && sumNanos >= thresholdNanos
          && candidate.byteCount() <= maxBytes
          && computeSurplus(candidate) > (best == null ? 0 : computeSurplus(best))) {
        best = candidate;
      }
    }
    return best == null || (extended == null && isRejected.test(template)) ? null : best;
  }
}
