package dev.skipline.rpc;

import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.TaskUsage;
import java.nio.ByteBuffer;

/**
 * One message: {@code int payloadLength, int type, long callId, payload}. A payload of over {@link
 * #MAX_INLINE_BYTES} follows in FRAGMENT frames instead, between which smaller frames may pass.
 *
 * @param type a method's frame type for a request, or one of the negative constants
 */
record Frame(int type, long callId, ByteBuffer payload) {
  static final int RESPONSE = -1;
  static final int FAILURE = -2;
  static final int CANCEL = -3;

  /** The first frame in each direction. Its call ID is {@link ProtocolVersion#encodeVersions}. */
  static final int HELLO = -4;

  /** The next bytes of the one large payload that is in transit in this direction. */
  static final int FRAGMENT = -5;

  /** Precedes the request of a task, and holds its {@link TaskHeader}. */
  static final int TASK = -6;

  /** Tells the client that the node has reserved memory for a large task's request. */
  static final int PROCEED = -7;

  /** Names the catalog incarnation for which the client sends its later requests, in UTF-8. */
  static final int INCARNATION = -8;

  /**
   * Holds a {@link UsageReport}, which the server sends while a task runs and before it ends. Its
   * call ID is 0, so that it is not dropped with the frames of a canceled call.
   */
  static final int USAGE = -9;

  /** The first protocol version whose clients accept USAGE frames. */
  static final int USAGE_VERSION = 5;

  static final int HEADER_BYTES = 16;
  static final int MAX_INLINE_BYTES = 256 << 10;

  /** The payload of a FAILURE frame. */
  record Failure(SqlState state, String message) {}

  /** The payload of a USAGE frame. */
  record UsageReport(long callId, TaskUsage usage) {}

  /**
   * The payload of a TASK frame.
   *
   * @param requestBytes the heap that the request takes as a frame and in decoded form
   */
  record TaskHeader(TaskContext context, long requestBytes) {
    /** Whether the client sends the request only after a PROCEED frame. */
    boolean isLarge() {
      return requestBytes > MAX_INLINE_BYTES;
    }
  }

  static Frame createHello(ProtocolVersion version, TrafficClass trafficClass) {
    return new Frame(
        HELLO, version.encodeVersions(), ByteBuffer.allocate(trafficClass.helloLength));
  }

  static Frame createEmpty(int type, long callId) {
    return new Frame(type, callId, ByteBuffer.allocate(0));
  }

  boolean isLarge() {
    return payload.remaining() > MAX_INLINE_BYTES;
  }
}
