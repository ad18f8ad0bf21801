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

/**
 * Queries and fills the page cache behind a file mapping. The JDK's wrappers of these calls do not
 * suffice: {@link MemorySegment#isLoaded} has one answer for a whole range, and {@link
 * MemorySegment#load} waits for the disk in page faults.
 *
 * <p>Neither call accesses the memory, so an address that was just unmapped is harmless.
 */
final class PageCache {
  private static final int MADV_WILLNEED = 3;

  /** Linux shortens a request to the device's read-ahead or request size, 128 KiB by default. */
  private static final int MAX_REQUEST_BYTES = 128 << 10;

  private static final MethodHandle MADVISE =
      linkFunction("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle MINCORE =
      linkFunction("mincore", JAVA_LONG, JAVA_LONG, ADDRESS);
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
      for (long start = address & -PAGE_BYTES; start < end; start += MAX_REQUEST_BYTES) {
        var _ =
            (int)
                MADVISE.invokeExact(start, Math.min(MAX_REQUEST_BYTES, end - start), MADV_WILLNEED);
      }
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
