package dev.skipline.catalog.raft;

import java.util.UUID;
import org.apache.ratis.protocol.RaftGroupId;

/**
 * Names one Raft log; it is the Ratis group ID. Members with different IDs exchange no Raft
 * messages and confirm no reads for each other.
 *
 * @param generation greater than that of the founders' earlier logs, and at least the founder's
 *     wall clock in milliseconds. It selects the range of the log's terms, so an entry's term tells
 *     in which generation it was written.
 */
public record LogId(long generation, long nonce) {
  private static final long TERMS_PER_GENERATION = 1 << 16;

  static long getGenerationOfTerm(long term) {
    return term / TERMS_PER_GENERATION;
  }

  /** Returns the least term of a member in this log. */
  public long getFirstTerm() {
    return generation * TERMS_PER_GENERATION;
  }

  static LogId of(UUID uuid) {
    return new LogId(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
  }

  UUID toUuid() {
    return new UUID(generation, nonce);
  }

  RaftGroupId toGroupId() {
    return RaftGroupId.valueOf(toUuid());
  }

  @Override
  public String toString() {
    return toUuid().toString();
  }
}
