package dev.skipline.catalog.raft;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Keeps a member that missed another's restart from counting its earlier vote or acknowledgement.
 *
 * <p>With five members, one may recover without hearing from a paused candidate or leader, which
 * could later complete a quorum that includes the forgotten promise. The recovering member
 * therefore leaves a random token with the members that it did hear from, and they attach it to
 * their replies. The paused member needs one of those replies for a quorum, sees an unknown token
 * and abandons its term.
 */
final class Fences {
  private final LongSupplier currentTerm;
  private Set<Long> tokens = Set.of();
  private long abandonedTerm = -1;

  Fences(LongSupplier currentTerm) {
    this.currentTerm = currentTerm;
  }

  synchronized Set<Long> getTokens() {
    return tokens;
  }

  synchronized void addTokens(Set<Long> added) {
    tokens = Set.copyOf(Sets.union(tokens, added));
  }

  /** Throws if this member must ignore a reply to its request of {@code term}. */
  synchronized void checkReply(long term, Set<Long> replyTokens) throws IOException {
    if (!tokens.containsAll(replyTokens)) {
      addTokens(replyTokens);
      abandonTerm(currentTerm.getAsLong());
    }
    checkTerm(term);
  }

  synchronized void abandonTerm(long term) {
    abandonedTerm = Math.max(abandonedTerm, term);
  }

  synchronized void checkTerm(long term) throws IOException {
    if (term <= abandonedTerm) {
      throw new IOException("this member has abandoned term " + term);
    }
  }
}
