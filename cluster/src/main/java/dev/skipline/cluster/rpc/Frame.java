package dev.skipline.cluster.rpc;

import dev.skipline.core.error.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.nio.ByteBuffer;

/**
 * One message: {@code int payloadLength, int type, long callId, payload}.
 *
 * @param type a method's frame type for a request, or one of the negative constants
 */
record Frame(int type, long callId, ByteBuffer payload) {
  static final int RESPONSE = -1;
  static final int FAILURE = -2;
  static final int CANCEL = -3;

  /** The first frame in each direction. Its call ID is the sender's {@link ProtocolVersion}. */
  static final int HELLO = -4;

  static final int HEADER_BYTES = 16;

  /** Larger payloads are encrypted in pieces and decoded off the event loop. */
  private static final int SMALL_PAYLOAD_BYTES = 256 << 10;

  /** The payload of a FAILURE frame. */
  record Failure(SqlState state, String message) {}

  static Frame createHello(TrafficClass trafficClass) {
    return new Frame(HELLO, ProtocolVersion.CURRENT, ByteBuffer.allocate(trafficClass.helloLength));
  }

  boolean isLarge() {
    return payload.remaining() > SMALL_PAYLOAD_BYTES;
  }

  void sendTo(Channel channel) {
    ByteBuf header =
        Unpooled.buffer(HEADER_BYTES)
            .writeInt(payload.remaining())
            .writeInt(type)
            .writeLong(callId);
    ByteBuf bytes = Unpooled.wrappedBuffer(header, Unpooled.wrappedBuffer(payload));
    channel
        .writeAndFlush(isLarge() ? new SlicedInput(bytes) : bytes)
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }
}
