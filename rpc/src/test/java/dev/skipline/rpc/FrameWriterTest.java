package dev.skipline.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.skipline.core.codec.EncodedMessage;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameWriterTest {
  /** Receives the number of flushes that preceded the first read. */
  private final CompletableFuture<Integer> firstRead = new CompletableFuture<>();

  private int flushCount;

  /**
   * Replaces TLS with a cipher that takes a whole time slice per flush, above a socket that never
   * fills. The peer sends one byte during the event loop's first flush.
   */
  private final class SlowCipher extends ChannelDuplexHandler {
    private final List<ChannelPromise> unflushedWrites = new ArrayList<>();
    private final Socket peer;

    SlowCipher(Socket peer) {
      this.peer = peer;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      ReferenceCountUtil.release(message);
      unflushedWrites.add(promise);
    }

    @Override
    public void flush(ChannelHandlerContext context) throws IOException, InterruptedException {
      if (unflushedWrites.isEmpty()) {
        return;
      }
      if (flushCount++ == 0) {
        peer.getOutputStream().write(0);
      }
      TimeUnit.NANOSECONDS.sleep(WriteScheduler.MAX_SLICE_NANOS);
      List<ChannelPromise> flushed = List.copyOf(unflushedWrites);
      unflushedWrites.clear();
      flushed.forEach(ChannelPromise::trySuccess);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ReferenceCountUtil.release(message);
      firstRead.complete(flushCount);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 5000000", "40, 300000", "40, 200000"})
  void readsSocketsBetweenLongWrites(int connectionCount, int payloadBytes) throws Exception {
    try (EventLoops loops = new EventLoops("test");
        ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        Closer peers = Closer.create()) {
      EventLoop eventLoop = loops.getGroup(TrafficClass.QUERY).next();
      List<Channel> channels = new ArrayList<>();
      for (int index = 0; index < connectionCount; index++) {
        Channel channel =
            new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                .handler(new FlushConsolidationHandler(64, true))
                .connect(listener.getLocalSocketAddress())
                .sync()
                .channel();
        channel.pipeline().addFirst(new SlowCipher(peers.register(listener.accept())));
        channels.add(channel);
      }
      List<CompletableFuture<Empty>> sentFrames = new ArrayList<>();
      eventLoop
          .submit(() -> channels.forEach(each -> sentFrames.add(sendFrame(each, payloadBytes))))
          .sync();

      // The payloads take at least 39 flushes.
      assertThat(firstRead.join()).isLessThan(20);
      sentFrames.forEach(CompletableFuture::join);
    }
  }

  private static CompletableFuture<Empty> sendFrame(Channel channel, int payloadBytes) {
    CompletableFuture<Empty> end = new CompletableFuture<>();
    FrameWriter writer = new FrameWriter();
    writer.start(channel);
    writer.addFrame(
        Frame.RESPONSE,
        1,
        EncodedMessage.wrap(ByteBuffer.allocate(payloadBytes)),
        () -> end.complete(Empty.INSTANCE));
    return end;
  }
}
