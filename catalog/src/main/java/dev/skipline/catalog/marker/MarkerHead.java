package dev.skipline.catalog.marker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.skipline.catalog.state.CatalogState;
import java.util.Comparator;

/**
 * Identifies a catalog state. Of two histories, the one with the greater head holds every marked
 * entry of the other.
 *
 * @param fingerprint a hash of the request that produced {@code position}; 0 in the markers of
 *     releases that had no epochs, and if the request is no longer known
 */
public record MarkerHead(long epoch, long position, long fingerprint)
    implements Comparable<MarkerHead> {
  static final MarkerHead NONE = new MarkerHead(0, 0, 0);

  private static final Comparator<MarkerHead> ORDER =
      Comparator.comparingLong(MarkerHead::epoch).thenComparingLong(MarkerHead::position);

  public static MarkerHead of(CatalogState state) {
    return new MarkerHead(
        state.recovery().epoch(),
        state.position(),
        hashRequestId(state.getRequestId(state.position())));
  }

  /** Returns the head at which the recovery information of {@code state} last changed. */
  static MarkerHead ofRecoveryInfo(CatalogState state) {
    long position = state.recovery().position();
    String requestId = state.getRequestId(position);
    return new MarkerHead(
        state.recovery().epoch(), position, requestId.isEmpty() ? 0 : hashRequestId(requestId));
  }

  /** Returns whether {@code state} is known to descend from this head. */
  boolean isInHistoryOf(CatalogState state) {
    String requestId = state.getRequestId(position);
    return !requestId.isEmpty() && (fingerprint == 0 || fingerprint == hashRequestId(requestId));
  }

  /** Returns whether this head may have marked entries that {@code state} lacks. */
  boolean supersedes(CatalogState state) {
    boolean hasDiverged =
        epoch == state.recovery().epoch()
            && !state.getRequestId(position).isEmpty()
            && !isInHistoryOf(state);
    return hasDiverged || compareTo(of(state)) > 0;
  }

  private static long hashRequestId(String requestId) {
    return Hashing.farmHashFingerprint64().hashString(requestId, UTF_8).asLong() | 1;
  }

  @Override
  public int compareTo(MarkerHead other) {
    return ORDER.compare(this, other);
  }
}
