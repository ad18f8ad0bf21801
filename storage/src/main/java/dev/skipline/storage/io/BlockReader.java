package dev.skipline.storage.io;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/**
 * One thread's positional reads. The descriptor stays open until {@link #close} or a read of
 * another file, so open files hold no descriptor while idle. It is reusable after closing.
 */
final class BlockReader implements AutoCloseable {
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private @Nullable ChecksummedFile openFile;
  private @Nullable FileChannel channel;

  FileChannel getChannel(ChecksummedFile file) throws IOException {
    if (channel == null || !file.equals(openFile)) {
      close();
      channel = FileChannel.open(file.getPath());
      openFile = file;
    }
    return channel;
  }

  /** Returns a buffer of {@code length} bytes, which the next call reuses. */
  private ByteBuffer getBuffer(int length) {
    if (buffer.capacity() < length) {
      buffer = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    }
    return buffer.clear().limit(length);
  }

  /** Returns {@code length} bytes at {@code offset}, in the buffer of {@link #getBuffer}. */
  ByteBuffer readRange(ChecksummedFile file, int offset, int length) throws IOException {
    getBuffer(length);
    while (buffer.hasRemaining()) {
      if (getChannel(file).read(buffer, (long) offset + buffer.position()) < 0) {
        throw Corruption.createError("file " + file.getPath() + " is truncated");
      }
    }
    return buffer;
  }

  @Override
  public void close() {
    FileChannel closing = channel;
    channel = null;
    if (closing != null) {
      try {
        closing.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
