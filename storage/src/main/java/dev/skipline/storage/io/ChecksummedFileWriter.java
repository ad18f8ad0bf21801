package dev.skipline.storage.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/** Writes the container that {@link ChecksummedFile} reads. It does not sync the file. */
public final class ChecksummedFileWriter implements AutoCloseable {
  private static final int FLUSH_BYTES = 256 << 10;

  private final FileChannel channel;
  private final ByteSink content = new ByteSink();
  private final ByteSink footer = new ByteSink();
  private final CRC32C fileChecksum = new CRC32C();

  /** Creates {@code path}, or truncates it if it exists. */
  public ChecksummedFileWriter(Path path) throws IOException {
    channel =
        FileChannel.open(
            path,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE);
  }

  /** Returns the sink of the content, whose positions are file offsets. */
  public ByteSink getContent() {
    return content;
  }

  /** Writes the buffered whole blocks if they are worth a system call. */
  public void flushIfFull() throws IOException {
    if (content.size() >= FLUSH_BYTES) {
      flushContent(content.size() & -ChecksummedFile.BLOCK_BYTES);
    }
  }

  /** Writes the remaining content, the checksums and the trailer, and closes the file. */
  public void finish(int rootOffset) throws IOException {
    // Readers load eight bytes at the offset of any value.
    content.writeLong(0);
    flushContent(content.size());
    int trailerStart = footer.size();
    footer.writeInt(content.getPosition());
    footer.writeInt(rootOffset);
    footer.writeInt(Corruption.computeChecksum(footer.getArray(), trailerStart, Long.BYTES));
    writeFully(footer.getArray(), footer.size());
    channel.close();
  }

  public long getByteCount() {
    return (long) content.getPosition() + footer.size();
  }

  /** Returns the CRC32C of the whole file, after {@link #finish}. */
  public int getChecksum() {
    return (int) fileChecksum.getValue();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void flushContent(int length) throws IOException {
    for (int start = 0; start < length; start += ChecksummedFile.BLOCK_BYTES) {
      int blockLength = Math.min(ChecksummedFile.BLOCK_BYTES, length - start);
      footer.writeInt(Corruption.computeChecksum(content.getArray(), start, blockLength));
    }
    writeFully(content.getArray(), length);
    content.discardPrefix(length);
  }

  private void writeFully(byte[] bytes, int length) throws IOException {
    fileChecksum.update(bytes, 0, length);
    int written = 0;
    while (written < length) {
      // The JDK keeps a direct buffer per thread that is as large as its largest write.
      written +=
          channel.write(
              ByteBuffer.wrap(bytes, written, Math.min(length - written, 2 * FLUSH_BYTES)));
    }
  }
}
