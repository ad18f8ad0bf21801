package dev.skipline.rpc;

import dev.skipline.core.codec.EncodedMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The frames that wait for one connection. It passes them to TLS only as the socket drains, which
 * bounds the connection's direct memory, and small frames overtake large ones. Writes whose
 * encryption takes long go through the {@link WriteScheduler}. Confined to the connection's event
 * loop.
 */
final class FrameWriter {
  private static final int FRAGMENT_BYTES = 128 << 10;
  private static final int MIN_BUFFER_BYTES = 2 << 10;

  /** A larger payload is written by the {@link WriteScheduler}. */
  private static final int MAX_IMMEDIATE_BYTES = 16 << 10;

  /** A peer that takes no fragment for this long is disconnected, which frees the payload. */
  private static final long FRAGMENT_TIMEOUT_SECONDS = 15;

  private record Entry(int type, long callId, EncodedMessage payload, Runnable endListener) {
    ByteBuf wrapPayload() {
      return Unpooled.wrappedBuffer(payload.buffers().toArray(ByteBuffer[]::new));
    }
  }

  private record Transfer(Entry entry, ByteBuf unsentBytes) {}

  private final Deque<Entry> smallFrames = new ArrayDeque<>();
  private final Deque<Entry> largeFrames = new ArrayDeque<>();
  private @Nullable Channel channel;
  private @Nullable Transfer transfer;
  private boolean isFragmentPending;
  private boolean isWriting;
  private boolean isWriteSubmitted;
  private boolean isClosed;

  /** Starts to write. Frames that were added before have waited for this call. */
  void start(Channel connected) {
    channel = connected;
    writeFrames();
  }

  /** Writes a small frame ahead of all that wait, even before {@link #start}. */
  static void writeNow(Channel channel, Frame frame) {
    var _ =
        writeFrame(channel, frame.type(), frame.callId(), Unpooled.wrappedBuffer(frame.payload()));
  }

  void addFrame(Frame frame) {
    addFrame(frame.type(), frame.callId(), EncodedMessage.wrap(frame.payload()), () -> {});
  }

  /** Adds a small frame that waits for the next frame or call of {@link #writeFrames}. */
  void addLeadingFrame(Frame frame) {
    if (!isClosed) {
      smallFrames.add(
          new Entry(frame.type(), frame.callId(), EncodedMessage.wrap(frame.payload()), () -> {}));
    }
  }

  /** Runs {@code endListener} once this writer no longer holds the payload, sent or not. */
  void addFrame(int type, long callId, EncodedMessage payload, Runnable endListener) {
    if (isClosed) {
      endListener.run();
      return;
    }
    (payload.byteCount() > Frame.MAX_INLINE_BYTES ? largeFrames : smallFrames)
        .add(new Entry(type, callId, payload, endListener));
    writeFrames();
  }

  /** Drops the frames of a call that have not begun to be sent, and returns whether it had any. */
  boolean dropFrames(long callId) {
    return dropFrames(smallFrames, id -> id == callId)
        || dropFrames(largeFrames, id -> id == callId);
  }

  /** Takes one pass over the frames, of which a backlog can have as many as there are calls. */
  void dropFrames(Set<Long> callIds) {
    var _ = dropFrames(smallFrames, callIds::contains);
    var _ = dropFrames(largeFrames, callIds::contains);
  }

  private static boolean dropFrames(Deque<Entry> frames, LongPredicate isDropped) {
    List<Entry> dropped = frames.stream().filter(entry -> isDropped.test(entry.callId)).toList();
    frames.removeIf(entry -> isDropped.test(entry.callId));
    dropped.forEach(entry -> entry.endListener.run());
    return !dropped.isEmpty();
  }

  /** Writes what the socket can take. Call it again when the channel becomes writable. */
  void writeFrames() {
    if (channel == null || isWriting) {
      return;
    }
    Channel target = channel;
    isWriting = true;
    try {
      while (hasImmediateFrame() && target.isWritable()) {
        writeSmallFrames(target);
      }
    } finally {
      isWriting = false;
    }
    if (!isWriteSubmitted && canWrite(target)) {
      isWriteSubmitted = true;
      WriteScheduler.submitWrite(target.eventLoop(), () -> runScheduledWrite(target));
    }
  }

  private boolean hasImmediateFrame() {
    return !smallFrames.isEmpty()
        && smallFrames.element().payload.byteCount() <= MAX_IMMEDIATE_BYTES;
  }

  private boolean canWrite(Channel target) {
    return target.isWritable()
        && (!smallFrames.isEmpty()
            || (!isFragmentPending && (transfer != null || !largeFrames.isEmpty())));
  }

  /** Writes and encrypts one small frame or one fragment. */
  private void runScheduledWrite(Channel target) {
    isWriteSubmitted = false;
    if (!canWrite(target)) {
      return;
    }
    isWriting = true;
    try {
      if (smallFrames.isEmpty()) {
        writeFragment(target);
      } else {
        writeSmallFrames(target);
      }
      // The handler would defer the flush, and with it the encryption, until after the time slice.
      ChannelHandlerContext consolidator =
          target.pipeline().context(FlushConsolidationHandler.class);
      if (consolidator != null) {
        consolidator.flush();
      }
    } finally {
      isWriting = false;
    }
    writeFrames();
  }

  /** Copies leading frames into one buffer, which TLS encrypts faster than several. */
  private void writeSmallFrames(Channel target) {
    ByteBuf bytes = target.alloc().buffer(MIN_BUFFER_BYTES);
    do {
      Entry entry = smallFrames.remove();
      writeHeader(bytes, (int) entry.payload.byteCount(), entry.type, entry.callId);
      for (ByteBuffer buffer : entry.payload.buffers()) {
        bytes.writeBytes(buffer.duplicate());
      }
      entry.endListener.run();
    } while (hasImmediateFrame() && bytes.readableBytes() < MIN_BUFFER_BYTES);
    target.writeAndFlush(bytes).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  private void writeFragment(Channel target) {
    Transfer current = transfer;
    if (current == null) {
      Entry entry = largeFrames.remove();
      current = new Transfer(entry, entry.wrapPayload());
      transfer = current;
      target
          .write(createHeader(current.unsentBytes.readableBytes(), entry.type, entry.callId))
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
    ByteBuf fragment =
        current.unsentBytes.readRetainedSlice(
            Math.min(FRAGMENT_BYTES, current.unsentBytes.readableBytes()));
    if (!current.unsentBytes.isReadable()) {
      endTransfer();
    }
    isFragmentPending = true;
    var timeout =
        target
            .eventLoop()
            .schedule(() -> abortConnection(target), FRAGMENT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    writeFrame(target, Frame.FRAGMENT, current.entry.callId, fragment)
        .addListener(_ -> {
          timeout.cancel(false);
          isFragmentPending = false;
          writeFrames();
        });
  }

  /** Closes below TLS, whose closing handshake would wait for the peer. */
  private static void abortConnection(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      var _ = first.close();
    }
  }

  private void endTransfer() {
    Transfer ended = transfer;
    transfer = null;
    if (ended != null) {
      ended.unsentBytes.release();
      ended.entry.endListener.run();
    }
  }

  private static ChannelFuture writeFrame(Channel channel, int type, long callId, ByteBuf payload) {
    return channel
        .writeAndFlush(
            Unpooled.wrappedBuffer(createHeader(payload.readableBytes(), type, callId), payload))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  private static ByteBuf createHeader(int payloadLength, int type, long callId) {
    return writeHeader(Unpooled.buffer(Frame.HEADER_BYTES), payloadLength, type, callId);
  }

  private static ByteBuf writeHeader(ByteBuf output, int payloadLength, int type, long callId) {
    return output.writeInt(payloadLength).writeInt(type).writeLong(callId);
  }

  /** Drops all frames, now and later. */
  void close() {
    isClosed = true;
    endTransfer();
    for (Deque<Entry> frames : List.of(smallFrames, largeFrames)) {
      while (!frames.isEmpty()) {
        frames.remove().endListener.run();
      }
    }
  }
}
