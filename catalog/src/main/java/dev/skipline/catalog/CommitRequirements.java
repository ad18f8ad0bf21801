package dev.skipline.catalog;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.core.access.AccessControl;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Requirement;
import dev.skipline.core.access.Securable;
import dev.skipline.core.schema.Authorization;
import dev.skipline.storage.part.Table;
import java.util.List;

/** Derives privileges from the effects of a commit, whatever its statements have checked. */
final class CommitRequirements {
  private CommitRequirements() {}

  /** Returns {@code authorizations}, each with DELETE on the table if the commit removes rows. */
  static List<Authorization> addRequirements(
      List<Authorization> authorizations, Commit commit, CatalogState state) {
    Table table = state.findTable(commit.tableId());
    if (state.featureLevel() < AccessControl.FEATURE_LEVEL
        || table == null
        || !removesRows(commit, state)) {
      return authorizations;
    }
    Requirement deletion =
        Requirement.of(Securable.ofTable(table.schema()), ObjectPrivilege.DELETE);
    return authorizations.stream().map(each -> each.withRequirement(deletion)).toList();
  }

  private static boolean removesRows(Commit commit, CatalogState state) {
    return commit.deletion() != null
        || commit.overwrite() != null
        || !commit.removedLoadIds().stream().allMatch(id -> isResend(commit, id, state));
  }

  /** A resend replaces an incomplete load with all of the same rows. */
  private static boolean isResend(Commit commit, String removedLoadId, CatalogState state) {
    Commit.NewLoad load = commit.load();
    LoadRecord removed = state.getLoads(commit.tableId()).get(removedLoadId);
    return load != null
        && removed != null
        && load.loadId().equals(removedLoadId)
        && load.matchesDigest(removed.digest());
  }
}
