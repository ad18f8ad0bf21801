package dev.skipline.catalog;

import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/** Refuses, until an upgrade is finalized, what a node of the earlier release does unsafely. */
public final class UpgradeRules {
  private UpgradeRules() {}

  /**
   * Returns whether {@code request} replaces loads with other content on behalf of a broker that
   * may be of protocol version 4. The retry of a request that has committed is none.
   */
  public static boolean isUncheckedReplacement(
      CatalogState state, CatalogProtocol.SubmitRequest request) {
    if (request.protocolVersion() > 0 || state.featureLevel() >= LoadedFiles.FEATURE_LEVEL) {
      return false;
    }
    Commit commit = findCommit(request.command());
    Commit.NewLoad load = commit == null ? null : commit.load();
    if (commit == null || load == null || !state.openWrites().containsKey(commit.writeId())) {
      return false;
    }
    LoadRecord original = state.getLoads(commit.tableId()).get(load.loadId());
    return !commit.removedLoadIds().isEmpty()
        && (original == null || !load.matchesDigest(original.digest()));
  }

  private static @Nullable Commit findCommit(CatalogCommand command) {
    return switch (command) {
      case Commit commit -> commit;
      case CatalogCommand.PublishCommit publication -> publication.commit();
      case CatalogCommand.Authorized authorized -> findCommit(authorized.command());
      default -> null;
    };
  }

  /** A node of protocol version 4 does not notice that all rows of a replacement are blank. */
  public static SqlException createReplacementError() {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "a node of an earlier release has read this replacement, and cannot tell whether its rows"
            + " are blank; repeat it when every node is upgraded");
  }
}
