package dev.skipline.cluster.rpc;

import org.jspecify.annotations.Nullable;

/**
 * What two nodes must agree on before they exchange calls. Increment it in any release that changes
 * a message's layout or meaning, the hash that partitions groups, or a catalog command's effect.
 */
final class ProtocolVersion {
  static final long CURRENT = 2;

  /** Release 0.1.0, which sends no HELLO frame. */
  private static final long WITHOUT_HELLO = 1;

  private ProtocolVersion() {}

  /** Returns why the peer whose first frame is {@code frame} is refused, or null if it is not. */
  static @Nullable String findMismatch(Frame frame) {
    long version = frame.type() == Frame.HELLO ? frame.callId() : WITHOUT_HELLO;
    return version == CURRENT
        ? null
        : "nodes with the protocol versions %d and %d cannot communicate; run the same release on all nodes"
            .formatted(version, CURRENT);
  }
}
