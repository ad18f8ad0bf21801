package dev.skipline.catalog;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.storage.part.Table;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The cached state, and a linearizable read that shows whether queries may be answered from it.
 *
 * @param lease its {@link CatalogLease#getCommittedState} is the result of the read
 * @param isCurrent fails if the read does
 */
public record OptimisticRead(CatalogLease lease, CompletableFuture<Boolean> isCurrent) {
  /**
   * Returns whether every query of tables has the same outcome in both states. Compaction, repair,
   * learned parts, open writes and membership make no difference.
   */
  @SuppressWarnings("ReferenceEquality") // An entry keeps the objects that it does not change.
  static boolean areEquivalent(CatalogState earlier, CatalogState later) {
    return earlier == later
        || (earlier.loadVersion() == later.loadVersion()
            && earlier.featureLevel() == later.featureLevel()
            && earlier.getIncarnationId().equals(later.getIncarnationId())
            && earlier.users() == later.users()
            && earlier.namespace() == later.namespace()
            && earlier.workloads() == later.workloads()
            && earlier.learning() == later.learning()
            && earlier.erasures() == later.erasures()
            && (earlier.tables() == later.tables()
                || haveSameDefinitions(earlier.tables(), later.tables())));
  }

  private static boolean haveSameDefinitions(Map<String, Table> earlier, Map<String, Table> later) {
    return earlier.size() == later.size()
        && earlier.entrySet().stream()
            .allMatch(entry -> {
              Table table = later.get(entry.getKey());
              return table != null
                  && table.schema().equals(entry.getValue().schema())
                  && table.learnedProjections().equals(entry.getValue().learnedProjections());
            });
  }
}
