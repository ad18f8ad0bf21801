package dev.skipline.catalog;

import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.core.schema.Authorization;
import dev.skipline.core.schema.SchemaChange;
import java.util.List;

/** The catalog as a writer sees it. Methods block and throw {@code SqlException}. */
public interface Catalog {
  /** Leases a state that includes every commit acknowledged, or read, before this call began. */
  CatalogLease readState();

  /** Returns the latest state read, which may be stale and whose files are not leased. */
  CatalogState getCachedState();

  default void changeSchema(SchemaChange change) {
    changeSchema(change, List.of());
  }

  void changeSchema(SchemaChange change, List<Authorization> authorizations);

  /** Opens a write, which stays open until it commits or {@link #abortWrite} is called. */
  OpenWrite beginWrite(long tableId);

  /**
   * Returns the load version that first held the commit's rows. After STATEMENT_COMPLETION_UNKNOWN
   * the commit may have taken effect; aborting the write is still safe.
   */
  long commitWrite(Commit commit, List<Authorization> authorizations);

  /** Submits a command that changes no table, so that an unknown outcome is a plain failure. */
  void prepareWrite(CatalogCommand command);

  /**
   * Aborts a write unless it has committed, without blocking or failing. The leader collects every
   * file of a closed write that its commit, if any, does not list.
   */
  void abortWrite(long writeId);

  /** Commits {@code command} exactly once and returns its result's value. It is never staged. */
  long submitCommand(CatalogCommand command);

  /** Whether this session's transaction has staged a commit that replaces parts of the table. */
  default boolean hasStagedRemoval(long tableId) {
    return false;
  }

  /** Whether a change of the table would now be visible to one session only. */
  default boolean stagesChanges(long tableId) {
    return false;
  }
}
