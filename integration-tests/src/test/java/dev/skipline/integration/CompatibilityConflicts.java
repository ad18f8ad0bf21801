package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.ConflictPair.Change;
import java.util.List;

/** Conflicts at feature level 5, where only brokers can apply the whole rule. */
final class CompatibilityConflicts {
  private CompatibilityConflicts() {}

  static void assertConflictsAreDetected(TestCluster cluster) throws Exception {
    long seed = 0;
    for (List<Change> pair :
        List.of(
            List.of(Change.CORRECT_LOAD, Change.ERASE),
            List.of(Change.MOVE_BY_DROP_LOAD, Change.MOVE_BY_DROP_LOAD),
            List.of(Change.MOVE_BY_TRUNCATE, Change.COPY),
            List.of(Change.OVERWRITE, Change.RESTORE_EXPIRED),
            List.of(Change.RESTORE_AND_ERASE, Change.RESTORE_EXPIRED))) {
      assertThat(new ConflictPair(cluster, pair.get(0), pair.get(1), seed++).listViolations())
          .isEmpty();
    }
  }
}
