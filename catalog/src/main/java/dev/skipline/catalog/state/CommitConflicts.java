package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;

/**
 * Distinguishes a conflict from a violated invariant. The catalog cannot, since it does not have
 * the state from which a commit was prepared.
 */
public final class CommitConflicts {
  private CommitConflicts() {}

  /**
   * Returns if {@code commit} failed because of a concurrent change, so that its writer may prepare
   * it again. Throws INTERNAL_ERROR if it is invalid even in {@code preparationState}, and
   * otherwise {@code failure}.
   */
  public static void checkRetryable(
      SqlException failure, Commit commit, CatalogState preparationState) {
    if (failure.getState() != SqlState.SERIALIZATION_FAILURE
        || failure instanceof TransactionConflictException
        || RangeOverwrite.isConflict(failure.getMessage())) {
      throw failure;
    }
    StateEditor editor = new StateEditor(preparationState, new CatalogEntry("", 0, commit));
    // The write may have begun after that state.
    editor.openWrites = editor.openWrites.plus(commit.writeId(), commit.tableId());
    try {
      var _ =
          TransactionRules.applyStep(
              editor.buildIntermediate(), commit.withoutConfirmation(), System.currentTimeMillis());
    } catch (StaleCommitException violation) {
      throw new SqlException(
          SqlState.INTERNAL_ERROR,
          "a commit violates an invariant of the catalog: " + violation.getMessage(),
          violation);
    } catch (SqlException _) {
      // The next attempt reports a rejection that persists.
    }
  }
}
