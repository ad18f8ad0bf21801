package dev.skipline.rpc;

import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.task.SharedThreadPool;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** One end of a connection. It copies each payload once, into an array of its final size. */
abstract class FrameHandler extends SimpleChannelInboundHandler<ByteBuf> {
  /** Runs blocking handlers and decodes large frames. */
  static final Executor WORKERS = new SharedThreadPool("rpc-worker");

  private static final String TLS_PROTOCOL = "TLSv1.3";
  private static final List<String> TLS_CIPHERS = List.of("TLS_AES_128_GCM_SHA256");

  /** Keeps a burst of handshakes from delaying established connections, such as Raft's. */
  private static final Executor HANDSHAKES =
      Executors.newFixedThreadPool(
          2, Thread.ofPlatform().name("rpc-handshake-", 0).daemon().factory());

  private static final int NO_PAYLOAD = -1;

  final FrameWriter writer = new FrameWriter();
  private final ByteBuffer header = ByteBuffer.allocate(Frame.HEADER_BYTES);

  /** The frame that receives the payload bytes now arriving; null if they are discarded. */
  private @Nullable Frame target;

  /** The frame that the FRAGMENT frames fill; null if they are discarded. */
  private @Nullable Frame largeFrame;

  private int unreadBytes = NO_PAYLOAD;

  static SslContext buildTlsContext(SslContextBuilder builder, ClusterSecret secret) {
    try {
      return builder
          .sslProvider(SslProvider.JDK)
          .protocols(TLS_PROTOCOL)
          .ciphers(TLS_CIPHERS)
          .trustManager(secret.getTrustManager())
          .build();
    } catch (SSLException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Avoids {@link SslContextBuilder#forServer}, whose first use costs about a second of CPU: Netty
   * probes the JDK by loading a sample key through Bouncy Castle into a PKCS #12 store.
   */
  static SslContext buildServerTlsContext(ClusterSecret secret) {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(
          new KeyManager[] {secret.getKeyManager()},
          new TrustManager[] {secret.getTrustManager()},
          null);
      return new JdkSslContext(
          context,
          /* isClient= */ false,
          TLS_CIPHERS,
          IdentityCipherSuiteFilter.INSTANCE,
          ApplicationProtocolConfig.DISABLED,
          ClientAuth.REQUIRE,
          new String[] {TLS_PROTOCOL},
          /* startTls= */ false);
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("cannot create the TLS context", failure);
    }
  }

  final void installOn(Channel channel, SslContext tls) {
    channel
        .pipeline()
        .addLast(
            tls.newHandler(channel.alloc(), HANDSHAKES),
            new FlushConsolidationHandler(64, true),
            this);
  }

  /** Called on the event loop, in arrival order. */
  abstract void handleFrame(Channel channel, Frame frame);

  /** Returns whether to receive the large payload that a frame announces. */
  abstract boolean beginLargeFrame(int type, long callId);

  /** Returns whether a call still needs the large payload that is arriving. */
  abstract boolean isExpected(long callId);

  /** Runs {@code task}, which decodes {@code frame}, without holding up the event loop. */
  static void runDecoder(Frame frame, Runnable task) {
    if (frame.isLarge()) {
      WORKERS.execute(task);
    } else {
      task.run();
    }
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    while (true) {
      if (unreadBytes == NO_PAYLOAD) {
        copyBytes(input, header, header.remaining());
        if (header.hasRemaining()) {
          return;
        }
        beginFrame(header.getInt(0), header.getInt(4), header.getLong(8));
        header.clear();
        continue;
      }
      if (target == null) {
        int count = Math.min(input.readableBytes(), unreadBytes);
        input.skipBytes(count);
        unreadBytes -= count;
      } else {
        unreadBytes -= copyBytes(input, target.payload(), unreadBytes);
      }
      if (unreadBytes > 0) {
        return;
      }
      unreadBytes = NO_PAYLOAD;
      endFrame(context.channel());
    }
  }

  private static int copyBytes(ByteBuf input, ByteBuffer output, int maxCount) {
    int count = Math.min(input.readableBytes(), maxCount);
    input.readBytes(output.slice(output.position(), count));
    output.position(output.position() + count);
    return count;
  }

  private void beginFrame(int length, int type, long callId) {
    Objects.checkIndex(length, RecordCodec.MAX_MESSAGE_BYTES + 1);
    if (type == Frame.FRAGMENT) {
      largeFrame = largeFrame != null && isExpected(callId) ? largeFrame : null;
      target = largeFrame;
      unreadBytes = length;
    } else if (length <= Frame.MAX_INLINE_BYTES) {
      target = new Frame(type, callId, ByteBuffer.allocate(length));
      unreadBytes = length;
    } else {
      largeFrame =
          beginLargeFrame(type, callId)
              ? new Frame(type, callId, ByteBuffer.allocate(length))
              : null;
    }
  }

  private void endFrame(Channel channel) {
    Frame frame = target;
    target = null;
    if (frame != null && !frame.payload().hasRemaining()) {
      frame.payload().flip();
      largeFrame = frame.isLarge() ? null : largeFrame;
      handleFrame(channel, frame);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    writer.writeFrames();
  }
}
