package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * The removal of a table's rows in {@code range} by the commit that adds their replacement.
 *
 * @param snapshotVersion the commit fails if a load with rows in the range has a later version
 */
public record RangeOverwrite(TimeRange range, long snapshotVersion) {
  public static final int FEATURE_LEVEL = 5;

  private static final String CONFLICT_TEXT = "after the snapshot of this overwrite";

  static SqlException createConflictError(String loadId) {
    return SqlException.of(
        SqlState.SERIALIZATION_FAILURE,
        "load \"%s\" added rows to the range %s, so nothing was changed; repeat the overwrite to remove those rows too",
        loadId,
        CONFLICT_TEXT);
  }

  /** Throws if a restore that has not dated its loads may have added rows to the range. */
  public void checkNoUndatedRestore(CatalogState committed, long tableId) {
    if (RowConflicts.hasUndatedRestore(committed, tableId, snapshotVersion)) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "a removal was restored %s and before `skipline admin finalize-upgrade`, so nothing was changed; repeat the overwrite",
          CONFLICT_TEXT);
    }
  }

  /** Returns whether an error message is that of a conflict, which only a new snapshot resolves. */
  public static boolean isConflict(@Nullable String message) {
    return message != null && message.contains(CONFLICT_TEXT);
  }
}
