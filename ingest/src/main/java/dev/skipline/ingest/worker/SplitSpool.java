package dev.skipline.ingest.worker;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.RpcServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's unsynced copy of a load's input, from which splits are sent again if their node is
 * lost. It stops growing rather than fill the disk or slow the load. One thread appends, and any
 * may read.
 */
final class SplitSpool implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SplitSpool.class);
  private static final long MIN_USABLE_BYTES = 1L << 30;
  private static final long SPACE_CHECK_BYTES = 64L << 20;

  /** Writing may take this long, and this share of the load's time beyond that. */
  private static final long FREE_WRITE_NANOS = Duration.ofSeconds(5).toNanos();

  private static final double MAX_WRITE_SHARE = 0.2;

  /** Bytes in the spool. */
  record Block(long offset, int length, int checksum) {}

  private final Path directory;
  private final long startNanos = System.nanoTime();
  private @Nullable FileChannel channel;
  private long byteCount;
  private long spaceCheckOffset;
  private long writeNanos;
  private volatile boolean isStopped;
  private volatile boolean hasAbandonedWrite;

  SplitSpool(Path directory) {
    this.directory = directory;
  }

  /** Returns null if the bytes are not kept. */
  @Nullable Block appendBytes(ByteBuffer bytes) {
    long nowNanos = System.nanoTime();
    try {
      if (isStopped || !hasRoom(nowNanos)) {
        return null;
      }
      Block block = new Block(byteCount, bytes.remaining(), computeChecksum(bytes));
      ByteBuffer content = bytes.slice();
      // An abandoned write may store a reused buffer, but its block is never read.
      Uninterruptibles.getUninterruptibly(
          RpcServer.runBlocking(() -> writeBlock(block, content)),
          Duration.ofNanos(computeWriteBudgetNanos(nowNanos)));
      byteCount += block.length;
      return block;
    } catch (ExecutionException failure) {
      stopGrowth(String.valueOf(failure.getCause()));
      return null;
    } catch (TimeoutException _) {
      hasAbandonedWrite = true;
      stopGrowth("a write hangs");
      return null;
    } finally {
      writeNanos += System.nanoTime() - nowNanos;
    }
  }

  private Block writeBlock(Block block, ByteBuffer content) throws IOException {
    while (content.hasRemaining()) {
      getChannel().write(content, block.offset + content.position());
    }
    return block;
  }

  private long computeWriteBudgetNanos(long nowNanos) {
    return FREE_WRITE_NANOS + (long) (MAX_WRITE_SHARE * (nowNanos - startNanos));
  }

  private boolean hasRoom(long nowNanos) {
    if (writeNanos > computeWriteBudgetNanos(nowNanos)) {
      stopGrowth("the disk is slower than the load");
    } else if (byteCount >= spaceCheckOffset) {
      spaceCheckOffset = byteCount + SPACE_CHECK_BYTES;
      if (directory.toFile().getUsableSpace() < MIN_USABLE_BYTES) {
        stopGrowth("the disk has less than 1 GiB free");
      }
    }
    return !isStopped;
  }

  private void stopGrowth(String reason) {
    isStopped = true;
    LOGGER.info(
        "A load keeps only the first {} MiB of its input in {}, so the loss of a node may fail it: {}",
        byteCount >> 20,
        directory,
        reason);
  }

  private synchronized FileChannel getChannel() throws IOException {
    if (channel == null) {
      if (isStopped) {
        throw new IOException("the load has ended");
      }
      channel =
          FileChannel.open(
              Files.createTempFile(Files.createDirectories(directory), "spool-", ""),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    return channel;
  }

  /** Throws CLUSTER_UNAVAILABLE, on which clients repeat the load, if the copy is damaged. */
  ByteBuffer readBlock(Block block) {
    ByteBuffer bytes = ByteBuffer.allocate(block.length);
    try {
      while (bytes.hasRemaining()) {
        if (getChannel().read(bytes, block.offset + bytes.position()) < 0) {
          throw new IOException("it is truncated");
        }
      }
      if (computeChecksum(bytes.flip()) != block.checksum) {
        throw new IOException("its checksum is wrong");
      }
      return bytes;
    } catch (IOException failure) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE, "cannot read the broker's copy of the input: %s", failure);
    }
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }

  @Override
  public void close() {
    isStopped = true;
    if (hasAbandonedWrite) {
      // Closing a channel waits for its writes.
      Thread.ofPlatform().name("spool-closer").daemon().start(this::closeChannel);
    } else {
      closeChannel();
    }
  }

  private synchronized void closeChannel() {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException failure) {
      LOGGER.warn("Cannot close a spool file in {}: {}", directory, failure.toString());
    }
  }
}
