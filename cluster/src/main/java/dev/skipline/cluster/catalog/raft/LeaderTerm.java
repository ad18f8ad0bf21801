package dev.skipline.cluster.catalog.raft;

import static java.util.Objects.requireNonNull;

import dev.skipline.cluster.catalog.state.CatalogCodec;
import dev.skipline.cluster.catalog.state.CatalogCommand;
import dev.skipline.cluster.catalog.state.CatalogEntry;
import dev.skipline.cluster.catalog.state.CatalogSnapshot;
import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.cluster.catalog.state.CommandResult;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** A member's leadership of one term. Once that ends, its methods throw CLUSTER_UNAVAILABLE. */
public record LeaderTerm(RaftMember member, long term) {
  private static final int RESTORE_CHUNK_BYTES = 1 << 20;

  /** Returns false once the member knows that it is deposed, which it may learn late. */
  public boolean isCurrent() {
    return member.isLeader(term);
  }

  public AppliedLog getAppliedLog() {
    AppliedLog applied = member.getAppliedLog();
    if (!isCurrent()) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE, "the leader of catalog term %d has stepped down", term);
    }
    return applied;
  }

  public CatalogState getState() {
    return getAppliedLog().state();
  }

  public List<List<NodeAddress>> getVoterSets() {
    return member.getVoterSets();
  }

  public CommandResult commitRequest(String requestId, CatalogCommand command) {
    if (getState().findResult(requestId) == null) {
      member.commitRecord(
          new LogRecord(new CatalogEntry(requestId, System.currentTimeMillis(), command), null));
    }
    return requireNonNull(member.getAppliedLog().state().findResult(requestId));
  }

  /** Commits a decision of this leader and returns its result's value. */
  public long commitCommand(CatalogCommand command) {
    return commitRequest(UUID.randomUUID().toString(), command).getValueOrThrow();
  }

  /** Replaces the state on all members. No other commit may run meanwhile. */
  public void replaceState(CatalogSnapshot snapshot) {
    byte[] content = CatalogCodec.encodeRecord(snapshot);
    for (int offset = 0; offset < content.length && isCurrent(); offset += RESTORE_CHUNK_BYTES) {
      byte[] chunk =
          Arrays.copyOfRange(
              content, offset, Math.min(content.length, offset + RESTORE_CHUNK_BYTES));
      member.commitRecord(
          new LogRecord(null, new LogRecord.RestoreChunk(offset, content.length, chunk)));
    }
    if (getState().position() != snapshot.position()) {
      throw new SqlException(
          SqlState.CLUSTER_UNAVAILABLE, "another commit interrupted the restore");
    }
  }

  /**
   * Returns whether a leader has checked the log against the commit markers since a member last
   * restarted.
   */
  public boolean isHistoryVerified() {
    return member.getTransport().isHistoryVerified();
  }

  public void markHistoryVerified() {
    member.getTransport().setHistoryVerified(true);
  }

  /** Stops sending heartbeats, so that the other members elect a leader. */
  public void abandonTerm() {
    member.abandonTerm(term);
  }

  /** Changes the membership by joint consensus, once each new member has caught up. */
  public void setMembers(List<NodeAddress> members) {
    member.setMembers(members);
  }
}
