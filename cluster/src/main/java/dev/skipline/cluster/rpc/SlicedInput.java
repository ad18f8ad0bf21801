package dev.skipline.cluster.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.stream.ChunkedInput;

/** Passes a large buffer to TLS in slices, as the socket drains, without copying it. */
record SlicedInput(ByteBuf bytes) implements ChunkedInput<ByteBuf> {
  private static final int SLICE_BYTES = 128 << 10;

  @Override
  public boolean isEndOfInput() {
    return !bytes.isReadable();
  }

  @Override
  public ByteBuf readChunk(ByteBufAllocator allocator) {
    return bytes.readRetainedSlice(Math.min(SLICE_BYTES, bytes.readableBytes()));
  }

  @Override
  @SuppressWarnings("deprecation") // The interface requires it.
  public ByteBuf readChunk(ChannelHandlerContext context) {
    return readChunk(context.alloc());
  }

  @Override
  public long length() {
    return bytes.writerIndex();
  }

  @Override
  public long progress() {
    return bytes.readerIndex();
  }

  @Override
  public void close() {
    bytes.release();
  }
}
