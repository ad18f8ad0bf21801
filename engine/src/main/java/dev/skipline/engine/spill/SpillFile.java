package dev.skipline.engine.spill;

import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.vector.Vectors;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Iterator;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** An append-only temporary file of checksummed blocks. Thread-safe. */
public final class SpillFile implements AutoCloseable {
  private final SpillSpace space;

  /** Is held during I/O, so {@link #close} must not wait for it. */
  private final Object fileLock = new Object();

  /** Guarded by {@link #fileLock}. */
  private @Nullable RandomAccessFile file;

  // Written under this object's monitor.
  private long length;
  private boolean isUsed;
  private volatile boolean closed;

  /** The location and CRC-32C of the bytes of one append. */
  public record Block(long offset, int length, int checksum) {}

  private interface FileAccess {
    void transferBytes(RandomAccessFile file) throws IOException;
  }

  SpillFile(SpillSpace space) {
    this.space = space;
  }

  /** Writes the remaining {@code bytes}, or throws DISK_FULL if the quota or disk has no room. */
  public Block appendBytes(ByteBuffer bytes) {
    ByteBuffer heap =
        bytes.hasArray() ? bytes : ByteBuffer.allocate(bytes.remaining()).put(bytes.slice()).flip();
    Block block =
        new Block(reserveBytes(heap.remaining()), heap.remaining(), computeChecksum(heap));
    int start = heap.arrayOffset() + heap.position();
    try {
      accessFile(
          block.offset,
          target -> {
            space.checkDiskSpace();
            target.write(heap.array(), start, block.length);
          });
    } catch (IOException failure) {
      throw SqlException.fromIoFailure("cannot write a spill file", failure);
    }
    return block;
  }

  /** Returns a new little-endian buffer. */
  public ByteBuffer readBytes(Block block) {
    byte[] bytes = new byte[block.length];
    try {
      accessFile(block.offset, source -> source.readFully(bytes));
    } catch (IOException failure) {
      throw SqlException.fromIoFailure("cannot read a spill file", failure);
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    if (computeChecksum(buffer) != block.checksum) {
      throw SqlException.of(
          SqlState.IO_ERROR, "checksum mismatch at offset %d of a spill file", block.offset);
    }
    return buffer;
  }

  public Block appendBatch(Batch batch) {
    return appendBytes(RecordCodec.encode(Batch.class, Vectors.compactText(batch)));
  }

  public Batch readBatch(Block block) {
    return RecordCodec.decode(Batch.class, readBytes(block));
  }

  /** Returns the batches of {@code blocks}. Closing the cursor leaves this file open. */
  public BatchCursor openCursor(List<Block> blocks) {
    Iterator<Block> remaining = blocks.iterator();
    return () -> {
      Cancellation.checkCurrent();
      return remaining.hasNext() ? readBatch(remaining.next()) : null;
    };
  }

  /** Returns the offset of a new block. */
  private synchronized long reserveBytes(int byteCount) {
    checkOpen();
    space.reserveBytes(byteCount);
    isUsed = true;
    length += byteCount;
    return length - byteCount;
  }

  private void checkOpen() {
    if (closed) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the spill file is closed");
    }
  }

  private void accessFile(long offset, FileAccess access) throws IOException {
    space.runIo(() -> {
      synchronized (fileLock) {
        checkOpen();
        if (file == null) {
          file = space.openFile();
        }
        file.seek(offset);
        access.transferBytes(file);
        return true;
      }
    });
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice());
    return (int) checksum.getValue();
  }

  @Override
  public synchronized void close() {
    closed = true;
    space.releaseBytes(length);
    length = 0;
    if (isUsed) {
      space.startIo(this::closeFile);
    }
  }

  private void closeFile() {
    try {
      synchronized (fileLock) {
        if (file != null) {
          file.close();
        }
      }
    } catch (IOException _) {
      // The file is unlinked, and its content is no longer needed.
    }
  }
}
