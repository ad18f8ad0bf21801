package dev.skipline.ingest.learning;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.planner.access.WorkloadLog;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Map;

/** Proposes one kind of learned projection to the {@link Advisor}. Savings are in base rows. */
interface CandidateSource {
  /**
   * A projection that could be built.
   *
   * @param projection has no ID or name yet, unless it exists and is to cover more days. The
   *     figures are then those of the additional days.
   * @param savedRows what it would have saved the logged queries, beyond the existing projections
   */
  record Candidate(Projection projection, int dayCount, double byteCount, double savedRows) {
    /** Returns the saving per byte. */
    double getDensity() {
      return savedRows / byteCount;
    }
  }

  /**
   * Candidates, and optionally what existing projections are worth.
   *
   * @param savedRowsById what the logged queries would lose without a projection. Without an entry,
   *     a projection is worth what queries have reported as saved.
   */
  record Proposal(List<Candidate> candidates, Map<Integer, Double> savedRowsById) {
    static final Proposal NONE = new Proposal(List.of(), Map.of());
  }

  /**
   * Returns the candidates that are worth building. The caller holds a lease on {@code state}.
   *
   * @param usages the logged templates of {@code table}, of every kind
   * @param budgetBytes the size of all learned projections of the table together
   */
  Proposal proposeCandidates(
      CatalogState state, Table table, List<WorkloadLog.TemplateUsage> usages, double budgetBytes);

  /**
   * Whether an index, or a fully built rollup, has proved useless. False for those of another kind.
   */
  default boolean isUseless(Table table, LearnedProjection learned) {
    return false;
  }

  /** Notes that a projection was dropped for its size, so that it is not proposed again at once. */
  default void rejectProjection(Table table, Projection projection) {}
}
