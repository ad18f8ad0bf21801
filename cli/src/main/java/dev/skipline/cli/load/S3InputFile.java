package dev.skipline.cli.load;

import dev.skipline.backup.store.ObjectStore;
import dev.skipline.backup.store.S3Store;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;
import org.jspecify.annotations.Nullable;

/** Streams the listed version of an object. A read resumes after a broken connection. */
record S3InputFile(S3Store store, ObjectStore.Entry entry) implements LoadRequest.Opener {
  private static final int MAX_READ_ATTEMPTS = 3;

  @Override
  public SeekableByteChannel openFile() {
    return new ObjectChannel();
  }

  @Override
  public String findPartitionPath() {
    return entry.key().substring(0, Math.max(0, entry.key().lastIndexOf('/')));
  }

  private final class ObjectChannel implements SeekableByteChannel {
    private long position;
    private @Nullable InputStream response;
    private boolean isOpen = true;

    @Override
    public int read(ByteBuffer target) throws IOException {
      if (position >= entry.byteCount()) {
        return -1;
      }
      byte[] bytes = new byte[target.remaining()];
      for (int attempt = 1; ; attempt++) {
        if (response == null) {
          response = store.openRange(entry, position);
        }
        try {
          int count = response.read(bytes);
          if (count < 0) {
            throw new EOFException("the response ended at offset " + position);
          }
          target.put(bytes, 0, count);
          position += count;
          return count;
        } catch (IOException failure) {
          closeResponse();
          if (attempt == MAX_READ_ATTEMPTS) {
            throw new IOException(store.getUrl(entry.key()) + ": " + failure.getMessage(), failure);
          }
        }
      }
    }

    @Override
    public long position() {
      return position;
    }

    @Override
    public SeekableByteChannel position(long newPosition) throws IOException {
      if (newPosition != position) {
        closeResponse();
        position = newPosition;
      }
      return this;
    }

    @Override
    public long size() {
      return entry.byteCount();
    }

    @Override
    public int write(ByteBuffer source) {
      throw new NonWritableChannelException();
    }

    @Override
    public SeekableByteChannel truncate(long size) {
      throw new NonWritableChannelException();
    }

    @Override
    public boolean isOpen() {
      return isOpen;
    }

    @Override
    public void close() throws IOException {
      isOpen = false;
      closeResponse();
    }

    private void closeResponse() throws IOException {
      InputStream closed = response;
      response = null;
      if (closed != null) {
        closed.close();
      }
    }
  }
}
