package dev.skipline.storage.io;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Ints;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.disk.DiskPolicy;
import it.unimi.dsi.fastutil.ints.IntList;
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
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * A memory-mapped file whose reads return only verified bytes. Thread-safe.
 *
 * <pre>
 * content | CRC32C of each 4 KiB of content | content length, root offset, CRC32C of these two
 * </pre>
 *
 * <p>The kernel may evict a page and read it from the disk again between any two accesses, so each
 * block is copied out of the mapping and the copy is verified, on every read.
 *
 * <p>A page fault that reads the disk delays every safepoint, and reads megabytes around its page.
 * So a block is accessed only if it was recently seen in the page cache; a missing one is requested
 * exactly and awaited in a read call.
 *
 * <p>The mapping is used only for scalar loads and bulk copies: for those the JVM turns the SIGBUS
 * of a truncated file into an {@link InternalError}.
 */
public final class ChecksummedFile implements AutoCloseable {
  static final int BLOCK_SHIFT = 12;
  public static final int BLOCK_BYTES = 1 << BLOCK_SHIFT;
  static final int TRAILER_BYTES = 12;
  private static final int MAX_BLOCKS_PER_READ = 32;

  /** The checksums, the root and what precedes it usually fit in this share of a file. */
  private static final int TAIL_DIVISOR = 640;

  private static final int MIN_TAIL_BYTES = 16 << 10;

  // How long a block counts as cached after a check: normally, and after recent evictions.
  private static final long CACHE_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long SHORT_CACHE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long RECENT_EVICTION_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** When a loaded block of any file was last found evicted. */
  private static final AtomicLong LAST_EVICTION_TIME =
      new AtomicLong(System.nanoTime() - RECENT_EVICTION_NANOS);

  private static final ThreadLocal<BlockReader> READERS = ThreadLocal.withInitial(BlockReader::new);

  private static final AtomicLong INSTANCE_COUNT = new AtomicLong();

  /** Guarded by itself. */
  private static final SetMultimap<Path, ChecksummedFile> OPEN_FILES = HashMultimap.create();

  private final long instanceNumber = INSTANCE_COUNT.incrementAndGet();
  private final Path path;
  private final BasicFileAttributes attributes;
  private final Arena arena;
  private final ByteBuffer mapping;
  private final long address;
  private final int blockCount;
  private final int contentLength;
  private final int rootOffset;

  /** The blocks that were read and not found evicted since. A racing update can lose a bit. */
  private final long[] loadedBlocks;

  /** The loaded blocks that were in the page cache at some time since {@link #cacheCheckTime}. */
  private final long[] readableBlocks;

  private volatile long cacheCheckTime = System.nanoTime();
  private final BlockLoader loader;

  /** The bytes from here to the end of the file are needed by most reads. */
  private volatile int metadataOffset;

  private volatile IntConsumer missHandler = _ -> {};

  @SuppressWarnings("MustBeClosedChecker") // The arena lives until close().
  public ChecksummedFile(Path path) throws IOException {
    this.path = path;
    attributes = Files.readAttributes(path, BasicFileAttributes.class);
    checkFile(
        attributes.size() >= TRAILER_BYTES && attributes.size() <= Integer.MAX_VALUE,
        "invalid length");
    int size = (int) attributes.size();
    arena = Arena.ofShared();
    try (BlockReader reader = READERS.get()) {
      MemorySegment memory =
          reader.getChannel(this).map(FileChannel.MapMode.READ_ONLY, 0, size, arena);
      address = memory.address();
      mapping = memory.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
      loader = new BlockLoader(this, address);
      if (!isCached(size - TRAILER_BYTES, TRAILER_BYTES)) {
        int tailBytes = MIN_TAIL_BYTES + size / TAIL_DIVISOR;
        tailBytes = tailBytes <= DiskPolicy.MIN_READ_COST_BYTES ? tailBytes : BLOCK_BYTES;
        BitSet tail = new BitSet();
        addRange(tail, Math.max(0, size - tailBytes), size);
        loader.loadBlocks(tail);
      }
      ByteBuffer trailer = reader.readRange(this, size - TRAILER_BYTES, TRAILER_BYTES);
      contentLength = trailer.getInt(0);
      rootOffset = trailer.getInt(Integer.BYTES);
      metadataOffset = Math.clamp(rootOffset, 0, size);
      checkFile(isTrailerIntact(trailer), "trailer checksum mismatch");
      blockCount = Math.ceilDiv(contentLength, BLOCK_BYTES);
      checkFile(size == computeByteCount(contentLength), "length differs from the trailer's");
    } catch (IOException | RuntimeException failure) {
      arena.close();
      throw failure;
    }
    loadedBlocks = new long[Math.ceilDiv(blockCount, Long.SIZE)];
    readableBlocks = new long[loadedBlocks.length];
    synchronized (OPEN_FILES) {
      OPEN_FILES.put(path, this);
    }
  }

  /** Removes any file from the page cache, including the pages that instances have mapped. */
  public static void evictFile(Path path) {
    List<ChecksummedFile> files;
    synchronized (OPEN_FILES) {
      files = List.copyOf(OPEN_FILES.get(path));
    }
    for (ChecksummedFile file : files) {
      file.evictBlocks(0, (int) Math.ceilDiv(file.getByteCount(), BLOCK_BYTES));
    }
    PageCache.evictRange(path, 0, 0);
  }

  static boolean isTrailerIntact(ByteBuffer trailer) {
    return trailer.getInt(Long.BYTES)
        == Corruption.computeChecksum(trailer.array(), trailer.arrayOffset(), Long.BYTES);
  }

  /** Returns the length of a file with {@code contentLength} bytes of content. */
  static long computeByteCount(int contentLength) {
    return contentLength
        + (long) Math.ceilDiv(contentLength, BLOCK_BYTES) * Integer.BYTES
        + TRAILER_BYTES;
  }

  /** Returns a positive number that no other instance has. */
  long getInstanceNumber() {
    return instanceNumber;
  }

  Path getPath() {
    return path;
  }

  public long getByteCount() {
    return attributes.size();
  }

  int getMetadataOffset() {
    return metadataOffset;
  }

  public int getRootOffset() {
    return rootOffset;
  }

  /** Returns the eight bytes at {@code offset}. The content ends with eight bytes of padding. */
  public long getLong(int offset) {
    checkRange(offset, Long.BYTES);
    int start = offset & (BLOCK_BYTES - 1);
    return start <= BLOCK_BYTES - Long.BYTES
        ? LittleEndian.getLong(
            VerifiedBlockCache.getBlock(this, offset, offset + Long.BYTES), start)
        : LittleEndian.getLong(readBytes(offset, Long.BYTES), 0);
  }

  /** The checksums that consecutive blocks had when the file was opened. */
  public static final class PinnedRange {
    private final int firstBlock;
    private final int[] checksums;

    private PinnedRange(int firstBlock, int[] checksums) {
      this.firstBlock = firstBlock;
      this.checksums = checksums;
    }
  }

  /**
   * Keeps the checksums of a range, which may be empty. It checks that the file is unchanged, so
   * what the thread has read of it so far may be cached too.
   */
  public PinnedRange pinRange(int offset, int length) {
    checkRange(offset, length);
    int firstBlock = offset >>> BLOCK_SHIFT;
    int[] checksums = new int[Math.ceilDiv(offset + length, BLOCK_BYTES) - firstBlock];
    BitSet tableBlocks = new BitSet();
    if (checksums.length > 0) {
      addMetadata(
          tableBlocks,
          getChecksumOffset(firstBlock),
          getChecksumOffset(firstBlock + checksums.length));
    }
    loader.loadBlocks(tableBlocks);
    Arrays.setAll(checksums, index -> mapping.getInt(getChecksumOffset(firstBlock + index)));
    checkUnchanged();
    return new PinnedRange(firstBlock, checksums);
  }

  /** Like {@link #getLong(int)}, within {@code range}; see {@link #readGuarded}. */
  public long getLong(PinnedRange range, int offset) {
    checkRange(offset, Long.BYTES);
    int start = offset & (BLOCK_BYTES - 1);
    if (start > BLOCK_BYTES - Long.BYTES) {
      return getLong(offset);
    }
    int checksum = range.checksums[(offset >>> BLOCK_SHIFT) - range.firstBlock];
    return LittleEndian.getLong(
        VerifiedBlockCache.getPinnedBlock(this, offset, offset + Long.BYTES, checksum), start);
  }

  public int getInt(int offset) {
    return (int) getLong(offset);
  }

  public int[] readInts(int offset, int count) {
    checkFile(count >= 0 && count < contentLength / Integer.BYTES, "directory exceeds the file");
    int[] values = new int[count];
    Arrays.setAll(values, index -> getInt(offset + index * Integer.BYTES));
    return values;
  }

  /** Copies {@code length} bytes at {@code offset} to {@code output[outputOffset..]}. */
  public void copyBytes(int offset, int length, byte[] output, int outputOffset) {
    checkRange(offset, length);
    int end = offset + length;
    for (int position = offset; position < end; ) {
      int start = position & (BLOCK_BYTES - 1);
      int count = Math.min(BLOCK_BYTES - start, end - position);
      int outputPosition = outputOffset + position - offset;
      if (count == BLOCK_BYTES) {
        VerifiedBlockCache.getCurrent().recordUnpinnedRead();
        int maxCount = Math.min(MAX_BLOCKS_PER_READ, (end - position) / BLOCK_BYTES);
        int copiedCount = Math.max(1, countReadableBlocks(position, maxCount));
        var _ = copyBlocks(position, copiedCount, end, output, outputPosition);
        count = copiedCount * BLOCK_BYTES;
      } else {
        byte[] block = VerifiedBlockCache.getBlock(this, position, end);
        System.arraycopy(block, start, output, outputPosition, count);
      }
      position += count;
    }
  }

  public byte[] readBytes(int offset, int length) {
    checkRange(offset, length);
    byte[] bytes = new byte[length];
    copyBytes(offset, length, bytes, 0);
    return bytes;
  }

  /**
   * Returns how many consecutive blocks, from the one that contains {@code offset} and up to {@code
   * maxCount}, can be read without a system call.
   */
  public int countReadableBlocks(int offset, int maxCount) {
    int count = 0;
    while (count < maxCount && isReadable((offset >>> BLOCK_SHIFT) + count)) {
      count++;
    }
    return count;
  }

  /**
   * Copies {@code count} whole blocks from the one that contains {@code offset}, verifies the
   * copies, and returns the checksum of the last. All but the first must be {@linkplain
   * #countReadableBlocks readable}.
   *
   * @param readEnd the offset up to which the caller reads, which sizes a read from the disk
   */
  int copyBlocks(int offset, int count, int readEnd, byte[] output, int outputOffset) {
    int block = offset >>> BLOCK_SHIFT;
    if (!isReadable(block)) {
      loadBlocks(block, Math.ceilDiv(readEnd, BLOCK_BYTES) - block, offset);
    }
    int start = block << BLOCK_SHIFT;
    int length = Math.min(count * BLOCK_BYTES, contentLength - start);
    // The cache miss of the first checksum overlaps the copy.
    int checksum = mapping.getInt(getChecksumOffset(block));
    mapping.get(start, output, outputOffset, length);
    for (int position = 0; position < length; position += BLOCK_BYTES) {
      checksum = position == 0 ? checksum : mapping.getInt(getChecksumOffset(++block));
      int blockLength = Math.min(BLOCK_BYTES, length - position);
      if (Corruption.computeChecksum(output, outputOffset + position, blockLength) != checksum) {
        throw createError("checksum mismatch at offset " + (start + position));
      }
    }
    return checksum;
  }

  /**
   * Describes the file's layout, so that a miss can read more than the missing block.
   *
   * @param missHandler receives the offset of each miss, and may prefetch ranges
   */
  public void setLayout(int metadataOffset, IntConsumer missHandler) {
    this.metadataOffset = Math.clamp(metadataOffset, 0, contentLength);
    this.missHandler = missHandler;
  }

  /**
   * Brings ranges of the content and their checksums into the page cache, in few concurrent reads.
   *
   * @param bounds the start and the end of each range, ascending
   * @param maxGapBytes two ranges with a gap of up to this size are read as one
   */
  public void prefetchRanges(IntList bounds, int maxGapBytes) {
    BitSet blocks = new BitSet();
    int previousEnd = -1;
    for (int index = 0; index < bounds.size(); index += 2) {
      int start = Math.clamp(bounds.getInt(index), 0, contentLength);
      int end = Math.clamp(bounds.getInt(index + 1), start, contentLength);
      if (start == end) {
        continue;
      }
      boolean isAdjacent = previousEnd >= 0 && start - previousEnd <= maxGapBytes;
      addRange(blocks, isAdjacent ? Math.min(start, previousEnd) : start, end);
      previousEnd = end;
      addMetadata(
          blocks,
          getChecksumOffset(start >>> BLOCK_SHIFT),
          getChecksumOffset(Math.ceilDiv(end, BLOCK_BYTES)));
      if (end > metadataOffset) {
        addMetadata(blocks, Math.max(start, metadataOffset), end);
      }
    }
    loader.loadBlocks(blocks);
  }

  /** Adds a range of the metadata or, if all of it costs no more than one read, all of it. */
  private void addMetadata(BitSet blocks, int start, int end) {
    int size = (int) attributes.size();
    boolean isWhole =
        size - metadataOffset <= DiskPolicy.MIN_READ_COST_BYTES && !isCached(start, 1);
    addRange(blocks, isWhole ? metadataOffset : start, isWhole ? size : end);
  }

  private static void addRange(BitSet blocks, int start, int end) {
    blocks.set(start >>> BLOCK_SHIFT, Math.ceilDiv(end, BLOCK_BYTES));
  }

  /** Removes blocks from the page cache. A later read of them loads them again. */
  void evictBlocks(int firstBlock, int endBlock) {
    long offset = (long) firstBlock << BLOCK_SHIFT;
    long length = (long) (endBlock - firstBlock) << BLOCK_SHIFT;
    synchronized (this) {
      if (arena.scope().isAlive()) {
        for (int block = firstBlock; block < Math.min(endBlock, blockCount); block++) {
          readableBlocks[block >>> 6] &= ~(1L << block);
          loadedBlocks[block >>> 6] &= ~(1L << block);
        }
        PageCache.unmapPages(address + offset, length);
      }
    }
    PageCache.evictRange(path, offset, length);
  }

  /** Waits for a block in a read call, which unlike a page fault delays no safepoint. */
  void awaitBlock(int block) {
    try {
      READERS.get().readRange(this, block << BLOCK_SHIFT, 1);
    } catch (IOException e) {
      throw translateFailure(e);
    }
  }

  /**
   * Runs {@code reader}, and fails with DATA_CORRUPTED if the file has changed since it was opened:
   * the blocks of another file that is copied over it match their checksums. That check takes a
   * system call, which a reader of nothing but {@linkplain #pinRange pinned} blocks does not need.
   */
  public <T> T readGuarded(Supplier<T> reader) {
    try (BlockReader _ = READERS.get()) {
      VerifiedBlockCache blocks = VerifiedBlockCache.getCurrent();
      long unpinnedCount = blocks.getUnpinnedReadCount();
      long pinnedCount = blocks.getPinnedReadCount();
      boolean isPinned = false;
      try {
        expireCacheChecks();
        T result = reader.get();
        isPinned =
            blocks.getUnpinnedReadCount() == unpinnedCount
                && blocks.getPinnedReadCount() > pinnedCount;
        return result;
      } finally {
        // The JVM delivers the InternalError of a fault asynchronously, at the latest in this call.
        if (!isPinned) {
          checkUnchanged();
        }
      }
    } catch (InternalError fault) {
      throw new SqlException(SqlState.DATA_CORRUPTED, "file " + path + " is unreadable", fault);
    }
  }

  @Override
  public synchronized void close() {
    synchronized (OPEN_FILES) {
      OPEN_FILES.remove(path, this);
    }
    if (arena.scope().isAlive()) {
      arena.close();
    }
  }

  private void expireCacheChecks() {
    long now = System.nanoTime();
    long intervalNanos =
        now - LAST_EVICTION_TIME.get() < RECENT_EVICTION_NANOS
            ? SHORT_CACHE_CHECK_INTERVAL_NANOS
            : CACHE_CHECK_INTERVAL_NANOS;
    if (now - cacheCheckTime > intervalNanos) {
      Arrays.fill(readableBlocks, 0);
      cacheCheckTime = now;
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

  private boolean isReadable(int block) {
    int word = block >>> 6;
    return word < readableBlocks.length && (readableBlocks[word] & (1L << block)) != 0;
  }

  private void checkRange(int offset, int length) {
    checkFile((offset | length) >= 0 && length <= contentLength - offset, "offset out of range");
  }

  /** Makes {@code firstBlock} readable, and some of the next blocks in its bitmap word. */
  private void loadBlocks(int firstBlock, int requiredCount, int offset) {
    int word = firstBlock >>> 6;
    long cachedBlocks = checkPageCache(word);
    long laterBlocks = (loadedBlocks[word] & cachedBlocks) >>> firstBlock;
    if ((laterBlocks & 1) != 0) {
      return;
    }
    // Reading ahead by the length of the preceding readable run doubles each read of a scan.
    int runLength = 0;
    while (runLength < Math.min(firstBlock, MAX_BLOCKS_PER_READ)
        && isReadable(firstBlock - runLength - 1)) {
      runLength++;
    }
    if ((cachedBlocks >>> firstBlock & 1) == 0) {
      missHandler.accept(offset);
      cachedBlocks = widenRepeatedMiss(firstBlock, requiredCount);
    }
    int count =
        Ints.min(
            Math.clamp(requiredCount, runLength, MAX_BLOCKS_PER_READ),
            Long.numberOfTrailingZeros(laterBlocks),
            Math.min(blockCount, (firstBlock | 63) + 1) - firstBlock);
    int cachedCount = Long.numberOfTrailingZeros(~cachedBlocks >>> firstBlock);
    count = cachedCount == 0 ? count : Math.min(count, cachedCount);
    long blocks = (-1L >>> -count) << firstBlock;
    if ((blocks & ~cachedBlocks) != 0
        || !isCached(getChecksumOffset(firstBlock), count * Integer.BYTES)) {
      prefetchRanges(IntList.of(firstBlock << BLOCK_SHIFT, (firstBlock + count) << BLOCK_SHIFT), 0);
    }
    loadedBlocks[word] |= blocks;
    readableBlocks[word] |= blocks;
  }

  /**
   * A region of which two separate ranges are cached is in use, and would otherwise fill block by
   * block. So a small miss there reads as much as one read's cost covers. Returns the region's
   * cached blocks.
   */
  private long widenRepeatedMiss(int block, int requiredCount) {
    long cached = checkPageCache(block >>> 6);
    int start = (block << BLOCK_SHIFT) & -DiskPolicy.MIN_READ_COST_BYTES;
    if ((cached >>> block & 1) != 0
        || requiredCount * BLOCK_BYTES >= DiskPolicy.MIN_READ_COST_BYTES
        || Long.bitCount(cached & ~(cached << 1)) < 2) {
      return cached;
    }
    prefetchRanges(IntList.of(start, start + DiskPolicy.MIN_READ_COST_BYTES), 0);
    return checkPageCache(block >>> 6);
  }

  /** Returns the cached blocks of a bitmap word. The others will be loaded again. */
  private long checkPageCache(int word) {
    int firstBlock = word * Long.SIZE;
    long loaded = loadedBlocks[word];
    long cached =
        PageCache.findCachedBlocks(
            address + ((long) firstBlock << BLOCK_SHIFT),
            Math.min(Long.SIZE, blockCount - firstBlock));
    if ((loaded & ~cached) != 0) {
      LAST_EVICTION_TIME.set(System.nanoTime());
      loadedBlocks[word] &= cached;
    }
    readableBlocks[word] = loaded & cached;
    return cached;
  }

  /** Returns whether a range of at most one block's length is in the page cache. */
  private boolean isCached(int offset, int length) {
    int count = Math.ceilDiv(offset % BLOCK_BYTES + length, BLOCK_BYTES);
    return Long.bitCount(PageCache.findCachedBlocks(address + (offset & -BLOCK_BYTES), count))
        == count;
  }

  private int getChecksumOffset(int block) {
    return contentLength + block * Integer.BYTES;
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

  SqlException createError(String problem) {
    return Corruption.createError("file " + path + " is corrupt: " + problem);
  }
}
