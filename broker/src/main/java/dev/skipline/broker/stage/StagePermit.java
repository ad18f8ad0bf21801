package dev.skipline.broker.stage;

import dev.skipline.broker.admission.Admission;
import dev.skipline.broker.admission.Permit;
import dev.skipline.broker.admission.WorkCost;
import dev.skipline.broker.routing.Router;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import org.jspecify.annotations.Nullable;

/**
 * Admits the stages of one gather by their memory. They run without a permit until the statement's
 * intermediate state is known to be large, since the planner distributes lookups too. One permit
 * then covers all further stages. Only the query's thread uses it. See
 * journal/bugs/K22-lookups-admitted-as-large.md.
 */
final class StagePermit {
  private final Router router;
  private final QueryContext query;
  private @Nullable Permit permit;

  StagePermit(Router router, QueryContext query) {
    this.router = router;
    this.query = query;
  }

  /** Runs {@code stages}, and then releases the permit if they have acquired it. */
  void runStages(Runnable stages) {
    try {
      stages.run();
    } finally {
      if (permit != null) {
        permit.close();
        permit = null;
      }
    }
  }

  /**
   * Waits for the permit if the outputs that the statement has left on storage nodes, and {@code
   * furtherBytes}, are large state. Throws INSUFFICIENT_RESOURCES if it is refused.
   */
  void acquireIfLarge(long furtherBytes) {
    Admission admission = router.getAdmission();
    long usedBytes = query.getStatistics().getCount(Counter.EXCHANGE_BYTES);
    if (permit == null && admission.isLargeState(usedBytes + furtherBytes)) {
      permit = admission.acquirePermit(query, WorkCost.ofState(usedBytes + furtherBytes));
    }
  }
}
