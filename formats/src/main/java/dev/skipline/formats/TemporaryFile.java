package dev.skipline.formats;

import dev.skipline.core.task.CancelableIo;
import dev.skipline.core.task.Cancellation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * A file that is created on first use and deleted on close. In a task, its I/O runs on a dedicated
 * thread, so {@link Cancellation} ends the caller's wait for a hung disk. The abandoned operation
 * may still access its buffer, which the caller must not reuse.
 */
final class TemporaryFile implements SeekableByteChannel {
  /** A virtual thread would block its carrier during file I/O. */
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("temporary-file").daemon().factory());

  private final boolean isCancelable = Cancellation.isBound();
  private final Path directory;
  private final String suffix;

  /** Confined to the thread of {@link #executor} if {@link #isCancelable}. */
  private @Nullable FileChannel channel;

  TemporaryFile(Path directory, String suffix) {
    this.directory = directory;
    this.suffix = suffix;
  }

  @Override
  public int read(ByteBuffer target) throws IOException {
    return runOperation(() -> getChannel().read(target));
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    return runOperation(() -> getChannel().write(source));
  }

  @Override
  public long position() throws IOException {
    return runOperation(() -> getChannel().position());
  }

  @Override
  public TemporaryFile position(long offset) throws IOException {
    var _ = runOperation(() -> getChannel().position(offset));
    return this;
  }

  @Override
  public long size() throws IOException {
    return runOperation(() -> getChannel().size());
  }

  @Override
  public TemporaryFile truncate(long size) {
    throw new UnsupportedOperationException("truncate");
  }

  @Override
  public boolean isOpen() {
    return !executor.isShutdown();
  }

  /** In a task, closes the file asynchronously, after any abandoned operation. */
  @Override
  public void close() throws IOException {
    if (isCancelable && isOpen()) {
      var _ = executor.submit(this::closeChannel);
    } else if (isOpen()) {
      closeChannel();
    }
    executor.shutdown();
  }

  private @Nullable Void closeChannel() throws IOException {
    if (channel != null) {
      channel.close();
    }
    return null;
  }

  private FileChannel getChannel() throws IOException {
    if (channel == null) {
      channel =
          FileChannel.open(
              Files.createTempFile(Files.createDirectories(directory), "input", suffix),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    return channel;
  }

  private <T> T runOperation(CancelableIo.Operation<T> operation) throws IOException {
    return isCancelable ? CancelableIo.callOn(executor, operation) : operation.call();
  }
}
