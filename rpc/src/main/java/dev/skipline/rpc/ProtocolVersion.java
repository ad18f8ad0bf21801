package dev.skipline.rpc;

import dev.skipline.core.task.SemanticsVersion;
import dev.skipline.core.type.ZoneDatabase;
import org.jspecify.annotations.Nullable;

/**
 * The range of protocol versions that a node speaks. Two nodes communicate if their ranges overlap.
 *
 * <p>A release that adds a call, a catalog command or a field other than a hint increments {@link
 * #LATEST}, and uses the addition only once the catalog's feature level has reached that version.
 */
public record ProtocolVersion(int oldest, int latest) {
  /** The first version with tagged messages. */
  public static final int OLDEST = 4;

  public static final int LATEST = 6;

  /** Not a constant, so that callers see the range of the loaded class. */
  public static final ProtocolVersion SUPPORTED = new ProtocolVersion(OLDEST, LATEST);

  /** Release 0.1.0, which sends no HELLO frame. */
  private static final ProtocolVersion WITHOUT_HELLO = new ProtocolVersion(1, 1);

  private static final int SEMANTICS_SHIFT = 16;

  /** Returns this range without the versions below {@code featureLevel}; it may be empty. */
  ProtocolVersion restrictTo(int featureLevel) {
    return new ProtocolVersion(Math.max(oldest, featureLevel), latest);
  }

  /**
   * Returns the call ID of a HELLO frame: the {@link SemanticsVersion}, a signed byte with {@code
   * latest - oldest}, and a byte with {@code latest}.
   */
  long encodeVersions() {
    return SemanticsVersion.CURRENT << SEMANTICS_SHIFT
        | ((latest - oldest) & 0xFF) << Byte.SIZE
        | latest;
  }

  /** Returns the range of the peer whose first frame is {@code frame}. */
  static ProtocolVersion decodeVersions(Frame frame) {
    int peerLatest = (int) frame.callId() & 0xFF;
    return frame.type() == Frame.HELLO
        ? new ProtocolVersion(peerLatest - (byte) (frame.callId() >> Byte.SIZE), peerLatest)
        : WITHOUT_HELLO;
  }

  /** Returns why the peer whose first frame is {@code frame} is refused, or null if it is not. */
  @Nullable String findMismatch(Frame frame) {
    ProtocolVersion peer = decodeVersions(frame);
    if (Math.max(oldest, peer.oldest) > Math.min(latest, peer.latest)) {
      return "nodes with the protocol versions %s and %s cannot communicate; upgrade the older one"
          .formatted(peer, this);
    }
    long peerSemantics = frame.callId() >>> SEMANTICS_SHIFT;
    return peerSemantics == SemanticsVersion.CURRENT
        ? null
        : "nodes with the semantics versions %x and %x (time zone rules %s) cannot communicate, because their functions or time zone rules differ; run the same build on all nodes"
            .formatted(peerSemantics, SemanticsVersion.CURRENT, ZoneDatabase.getVersion());
  }

  @Override
  public String toString() {
    return oldest == latest
        ? Integer.toString(latest)
        : oldest < latest
            ? oldest + " to " + latest
            : latest + " (below the cluster's feature level " + oldest + ")";
  }
}
