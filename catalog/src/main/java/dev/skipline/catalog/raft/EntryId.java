package dev.skipline.catalog.raft;

import dev.skipline.catalog.state.CatalogState;

/**
 * Names the entry that produced a state. After a rollback of most members, two entries can share a
 * term and an index, so Raft may keep a member's diverged state.
 */
public record EntryId(long position, String requestId) {
  public static EntryId of(CatalogState state) {
    return new EntryId(state.position(), state.getRequestId(state.position()));
  }

  public boolean isInHistoryOf(CatalogState state) {
    return state.getRequestId(position).equals(requestId);
  }
}
