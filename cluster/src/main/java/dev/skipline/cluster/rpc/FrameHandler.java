package dev.skipline.cluster.rpc;

import dev.skipline.core.codec.RecordCodec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.stream.ChunkedWriteHandler;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLException;

/** One end of a connection. It copies each payload once, into an array of its final size. */
abstract class FrameHandler extends SimpleChannelInboundHandler<ByteBuf> {
  /** Runs blocking handlers and decodes large frames. */
  static final Executor WORKERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("rpc-worker-", 0).daemon().factory());

  /** Keeps a burst of handshakes from delaying established connections, such as Raft's. */
  private static final Executor HANDSHAKES =
      Executors.newFixedThreadPool(
          2, Thread.ofPlatform().name("rpc-handshake-", 0).daemon().factory());

  private final ByteBuffer header = ByteBuffer.allocate(Frame.HEADER_BYTES);
  private ByteBuffer target = header;
  private boolean readingPayload;

  static SslContext buildTlsContext(SslContextBuilder builder, ClusterSecret secret) {
    try {
      return builder
          .sslProvider(SslProvider.JDK)
          .protocols("TLSv1.3")
          .ciphers(List.of("TLS_AES_128_GCM_SHA256"))
          .trustManager(secret.getTrustManager())
          .build();
    } catch (SSLException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  final void installOn(Channel channel, SslContext tls) {
    channel
        .pipeline()
        .addLast(
            tls.newHandler(channel.alloc(), HANDSHAKES),
            new ChunkedWriteHandler(),
            new FlushConsolidationHandler(64, true),
            this);
  }

  /** Called on the event loop, in arrival order. */
  abstract void handleFrame(Channel channel, Frame frame);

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
      int count = Math.min(input.readableBytes(), target.remaining());
      input.readBytes(target.slice(target.position(), count));
      if (target.position(target.position() + count).hasRemaining()) {
        return;
      }
      if (readingPayload) {
        handleFrame(
            context.channel(), new Frame(header.getInt(4), header.getLong(8), target.flip()));
        target = header.clear();
      } else {
        target =
            ByteBuffer.allocate(
                Objects.checkIndex(header.getInt(0), RecordCodec.MAX_MESSAGE_BYTES + 1));
      }
      readingPayload = !readingPayload;
    }
  }
}
