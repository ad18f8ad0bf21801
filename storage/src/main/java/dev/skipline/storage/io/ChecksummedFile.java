package dev.skipline.storage.io;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * A memory-mapped file whose blocks are each verified before their first use. Thread-safe.
 *
 * <pre>
 * content | CRC32C of each 4 KiB of content | content length, root offset, CRC32C of these two
 * </pre>
 *
 * <p>A block is verified through a read call, so a thread that waits for the disk is in native code
 * and delays no safepoint. The mapping is used only for scalar loads and bulk copies: for those the
 * JVM turns the SIGBUS of a truncated file into an {@link InternalError}.
 */
public final class ChecksummedFile implements AutoCloseable {
  private static final int BLOCK_SHIFT = 12;
  static final int BLOCK_BYTES = 1 << BLOCK_SHIFT;
  private static final int TRAILER_BYTES = 12;
  private static final int MAX_BLOCKS_PER_READ = 16;
  private static final int CHECKSUMS_PER_READ = 4096;
  private static final long RESIDENCY_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int RESIDENCY_SAMPLE_SIZE = 8;
  private static final ThreadLocal<BlockReader> READERS = ThreadLocal.withInitial(BlockReader::new);

  private final Path path;
  private final BasicFileAttributes attributes;
  private final Arena arena;
  private final ByteBuffer mapping;
  private final int contentLength;
  private final int rootOffset;

  /** One bit per block. A racing update can only lose a bit, which repeats a verification. */
  private final int[] verifiedBlocks;

  private volatile long residencyCheckTime = System.nanoTime();

  @SuppressWarnings("MustBeClosedChecker") // The arena lives until close().
  public ChecksummedFile(Path path) throws IOException {
    this.path = path;
    attributes = Files.readAttributes(path, BasicFileAttributes.class);
    long size = attributes.size();
    checkFile(size >= TRAILER_BYTES && size <= Integer.MAX_VALUE, "invalid length");
    try (BlockReader reader = READERS.get()) {
      ByteBuffer trailer = reader.readRange(this, (int) size - TRAILER_BYTES, TRAILER_BYTES);
      contentLength = trailer.getInt(0);
      rootOffset = trailer.getInt(Integer.BYTES);
      checkFile(
          trailer.getInt(Long.BYTES) == computeChecksum(trailer, 0, Long.BYTES),
          "trailer checksum mismatch");
      int blockCount = Math.ceilDiv(contentLength, BLOCK_BYTES);
      checkFile(
          size == contentLength + (long) blockCount * Integer.BYTES + TRAILER_BYTES,
          "length differs from the trailer's");
      verifiedBlocks = new int[Math.ceilDiv(blockCount, Integer.SIZE)];
      arena = Arena.ofShared();
      mapping =
          reader
              .getChannel(this)
              .map(FileChannel.MapMode.READ_ONLY, 0, size, arena)
              .asByteBuffer()
              .order(ByteOrder.LITTLE_ENDIAN);
    }
  }

  Path getPath() {
    return path;
  }

  public long getByteCount() {
    return attributes.size();
  }

  public int getRootOffset() {
    return rootOffset;
  }

  /** Returns the eight bytes at {@code offset}. The content ends with eight bytes of padding. */
  public long getLong(int offset) {
    if (!isVerified(offset >>> BLOCK_SHIFT) || !isVerified((offset + 7) >>> BLOCK_SHIFT)) {
      verifyRange(offset, Long.BYTES);
    }
    return mapping.getLong(offset);
  }

  public int getInt(int offset) {
    return (int) getLong(offset);
  }

  /** Copies {@code length} bytes at {@code offset} to {@code output[outputOffset..]}. */
  public void copyBytes(int offset, int length, byte[] output, int outputOffset) {
    verifyRange(offset, length);
    mapping.get(offset, output, outputOffset, length);
  }

  public byte[] readBytes(int offset, int length) {
    verifyRange(offset, length);
    byte[] bytes = new byte[length];
    mapping.get(offset, bytes);
    return bytes;
  }

  /** Verifies every block that is not yet verified, and maps its page. */
  public void preload() {
    for (int offset = 0; offset <= contentLength - Long.BYTES; offset += BLOCK_BYTES) {
      var _ = readBytes(offset, Long.BYTES);
    }
  }

  /**
   * Runs {@code reader}, and fails with DATA_CORRUPTED if the file has changed since it was opened:
   * a write to the file or a truncation alters mapped blocks that are already verified.
   */
  public <T> T readGuarded(Supplier<T> reader) {
    try (BlockReader _ = READERS.get()) {
      try {
        long now = System.nanoTime();
        if (now - residencyCheckTime > RESIDENCY_CHECK_INTERVAL_NANOS) {
          residencyCheckTime = now;
          resetIfEvicted();
        }
        return reader.get();
      } finally {
        // The JVM delivers the InternalError of a fault asynchronously, at the latest in this call.
        checkUnchanged();
      }
    } catch (InternalError fault) {
      throw new SqlException(SqlState.DATA_CORRUPTED, "file " + path + " is unreadable", fault);
    }
  }

  @Override
  public synchronized void close() {
    if (arena.scope().isAlive()) {
      arena.close();
    }
  }

  /**
   * Forgets all verifications if a sampled block has left the page cache. The next access to it
   * then verifies what the disk returns, instead of taking a page fault that reads far ahead.
   */
  private void resetIfEvicted() {
    MemorySegment memory = MemorySegment.ofBuffer(mapping);
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int[] words =
        IntStream.range(0, verifiedBlocks.length)
            .filter(word -> verifiedBlocks[word] != 0)
            .toArray();
    for (int i = 0; i < Math.min(RESIDENCY_SAMPLE_SIZE, words.length); i++) {
      int word = words[random.nextInt(words.length)];
      int rotation = random.nextInt(Integer.SIZE);
      int bit =
          (rotation
                  + Integer.numberOfTrailingZeros(
                      Integer.rotateRight(verifiedBlocks[word], rotation)))
              % Integer.SIZE;
      int block = word * Integer.SIZE + bit;
      if (isVerified(block) && !memory.asSlice((long) block << BLOCK_SHIFT, 1).isLoaded()) {
        Arrays.fill(verifiedBlocks, 0);
        return;
      }
    }
  }

  private void checkUnchanged() {
    if (!arena.scope().isAlive()) {
      throw new SqlException(SqlState.UNDEFINED_FILE, "file " + path + " is closed");
    }
    try {
      BasicFileAttributes current = Files.readAttributes(path, BasicFileAttributes.class);
      checkFile(
          current.size() == attributes.size()
              && current.lastModifiedTime().equals(attributes.lastModifiedTime()),
          "modified while open");
    } catch (IOException e) {
      throw translateFailure(e);
    }
  }

  private boolean isVerified(int block) {
    int word = block >>> 5;
    return word < verifiedBlocks.length && (verifiedBlocks[word] & (1 << block)) != 0;
  }

  private void verifyRange(int offset, int length) {
    checkFile((offset | length) >= 0 && length <= contentLength - offset, "offset out of range");
    int lastBlock = (offset + length - 1) >> BLOCK_SHIFT;
    for (int block = offset >>> BLOCK_SHIFT; block <= lastBlock; block++) {
      if (!isVerified(block)) {
        verifyBlocks(block, lastBlock + 1 - block);
      }
    }
  }

  private void verifyBlocks(int firstBlock, int requiredCount) {
    // Reading ahead by the length of the preceding verified run doubles each read of a scan.
    int runLength = 0;
    while (runLength < Math.min(firstBlock, MAX_BLOCKS_PER_READ)
        && isVerified(firstBlock - runLength - 1)) {
      runLength++;
    }
    int maxCount = Math.clamp(requiredCount, runLength, MAX_BLOCKS_PER_READ);
    int blockCount = 1;
    while (blockCount < maxCount && !isVerified(firstBlock + blockCount)) {
      blockCount++;
    }
    int offset = firstBlock << BLOCK_SHIFT;
    int length = Math.min(blockCount << BLOCK_SHIFT, contentLength - offset);
    ByteBuffer blocks;
    try {
      loadChecksums(firstBlock);
      blocks = READERS.get().readRange(this, offset, length);
    } catch (IOException e) {
      throw translateFailure(e);
    }
    for (int start = 0, block = firstBlock; start < length; start += BLOCK_BYTES, block++) {
      int actual = computeChecksum(blocks, start, Math.min(BLOCK_BYTES, length - start));
      if (actual != mapping.getInt(contentLength + block * Integer.BYTES)) {
        throw createError("checksum mismatch at offset " + (offset + start));
      }
      verifiedBlocks[block >>> 5] |= 1 << block;
    }
  }

  /** Brings the checksums near {@code block} into the page cache, unless an earlier read has. */
  private void loadChecksums(int block) throws IOException {
    int firstBlock = block & -CHECKSUMS_PER_READ;
    int endWord = Math.min(verifiedBlocks.length, (firstBlock + CHECKSUMS_PER_READ) / Integer.SIZE);
    for (int word = firstBlock / Integer.SIZE; word < endWord; word++) {
      if (verifiedBlocks[word] != 0) {
        return;
      }
    }
    int offset = contentLength + firstBlock * Integer.BYTES;
    int length = (CHECKSUMS_PER_READ + MAX_BLOCKS_PER_READ) * Integer.BYTES;
    READERS.get().readRange(this, offset, Math.min(length, mapping.capacity() - offset));
  }

  private static int computeChecksum(ByteBuffer bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(offset, length));
    return (int) checksum.getValue();
  }

  private SqlException translateFailure(IOException failure) {
    return failure instanceof NoSuchFileException
        ? createError("deleted while open")
        : SqlException.from(failure);
  }

  private void checkFile(boolean isValid, String problem) {
    if (!isValid) {
      throw createError(problem);
    }
  }

  private SqlException createError(String problem) {
    return Corruption.createError("file " + path + " is corrupt: " + problem);
  }
}
