package dev.skipline.storage.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Queries and fills the page cache behind a file mapping. The JDK's wrappers of these calls do not
 * suffice: {@link MemorySegment#isLoaded} has one answer for a whole range, and {@link
 * MemorySegment#load} waits for the disk in page faults.
 *
 * <p>No call accesses the memory, so an address that was just unmapped is harmless, except in
 * {@link #unmapPages}.
 */
public final class PageCache {
  private static final int MADV_WILLNEED = 3;
  private static final int MADV_DONTNEED = 4;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int SYNC_FILE_RANGE_WRITE_AND_WAIT = 7;
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int AT_FDCWD = -100;
  private static final int STATX_DIOALIGN = 0x2000;
  private static final int STATX_BYTES = 256;
  private static final int STX_DIO_OFFSET_ALIGN_OFFSET = 0x9c;

  /** Linux shortens a request to the device's read-ahead or request size, at least this much. */
  private static final int MIN_REQUEST_BYTES = 128 << 10;

  private static final MethodHandle MADVISE =
      linkFunction("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle MINCORE =
      linkFunction("mincore", JAVA_LONG, JAVA_LONG, ADDRESS);
  private static final MethodHandle OPEN = linkFunction("open", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT);
  private static final MethodHandle FADVISE =
      linkFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle SYNC_FILE_RANGE =
      linkFunction("sync_file_range", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final @Nullable MethodHandle STATX =
      Linker.nativeLinker().defaultLookup().find("statx").isPresent()
          ? linkFunction("statx", JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS)
          : null;
  private static final int PAGE_BYTES = getPageBytes();
  private static final ThreadLocal<MemorySegment> PAGE_FLAGS =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Long.SIZE));

  private PageCache() {}

  /** Returns a bit for each of up to 64 blocks at {@code address}, set if the block is cached. */
  static long findCachedBlocks(long address, int blockCount) {
    int padding = (int) (address & (PAGE_BYTES - 1));
    long length = padding + (long) blockCount * ChecksummedFile.BLOCK_BYTES;
    MemorySegment flags = PAGE_FLAGS.get();
    try {
      if ((int) MINCORE.invokeExact(address - padding, length, flags) != 0) {
        return 0;
      }
    } catch (Throwable failure) {
      throw translateFailure(failure);
    }
    long blocks = 0;
    for (int block = 0; block < blockCount; block++) {
      int page = (padding + block * ChecksummedFile.BLOCK_BYTES) / PAGE_BYTES;
      blocks |= (flags.get(JAVA_BYTE, page) & 1L) << block;
    }
    return blocks;
  }

  /** Starts to read the uncached pages of a range, and no others. A failure is ignored. */
  static void requestRange(long address, int length) {
    long end = address + length;
    try {
      // The first call usually reads the whole range, and the others then find nothing to do.
      for (long start = address & -PAGE_BYTES; start < end; start += MIN_REQUEST_BYTES) {
        var _ = (int) MADVISE.invokeExact(start, end - start, MADV_WILLNEED);
      }
    } catch (Throwable failure) {
      throw translateFailure(failure);
    }
  }

  /** Drops the page table entries of a range, which must belong to a live mapping of a file. */
  static void unmapPages(long address, long length) {
    long start = address & -PAGE_BYTES;
    try {
      var _ = (int) MADVISE.invokeExact(start, address + length - start, MADV_DONTNEED);
    } catch (Throwable failure) {
      throw translateFailure(failure);
    }
  }

  /**
   * Evicts the pages of a range that no process has mapped; a {@code length} of 0 extends to the
   * end of the file. A failure is ignored.
   */
  public static void evictRange(Path path, long offset, long length) {
    var _ = callOnRange(FADVISE, path, offset, length, POSIX_FADV_DONTNEED);
  }

  /**
   * Returns whether the kernel reports that a file has no direct I/O. It may accept O_DIRECT for
   * such a file, and read the page cache. Linux before 6.1 reports nothing.
   */
  public static boolean isDirectIoUnsupported(Path path) {
    if (STATX == null) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(path.toString());
      MemorySegment result = arena.allocate(STATX_BYTES, Long.BYTES);
      return (int) STATX.invokeExact(AT_FDCWD, name, 0, STATX_DIOALIGN, result) == 0
          && (result.get(JAVA_INT, 0) & STATX_DIOALIGN) != 0
          && result.get(JAVA_INT, STX_DIO_OFFSET_ALIGN_OFFSET) == 0;
    } catch (Throwable failure) {
      throw translateFailure(failure);
    }
  }

  /**
   * Writes the dirty pages of a range to the device, which does not make them durable. Returns
   * false if that fails; a later fsync may then not report the error again.
   */
  static boolean writeRange(Path path, long offset, long length) {
    return callOnRange(SYNC_FILE_RANGE, path, offset, length, SYNC_FILE_RANGE_WRITE_AND_WAIT);
  }

  /** Returns false if the function fails, and true if it succeeds or the file cannot be opened. */
  private static boolean callOnRange(
      MethodHandle function, Path path, long offset, long length, int flags) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY_CLOEXEC);
      if (descriptor < 0) {
        return true;
      }
      int status = (int) function.invokeExact(descriptor, offset, length, flags);
      var _ = (int) CLOSE.invokeExact(descriptor);
      return status == 0;
    } catch (Throwable failure) {
      throw translateFailure(failure);
    }
  }

  private static int getPageBytes() {
    try {
      return (int) linkFunction("getpagesize").invokeExact();
    } catch (Throwable failure) {
      throw translateFailure(failure);
    }
  }

  @SuppressWarnings("restricted") // A downcall is the only way to reach these functions.
  private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }

  /** Keeps the {@link InternalError} of an earlier fault, which the JVM may deliver in any call. */
  private static Error translateFailure(Throwable failure) {
    return failure instanceof Error error ? error : new LinkageError("downcall failed", failure);
  }
}
