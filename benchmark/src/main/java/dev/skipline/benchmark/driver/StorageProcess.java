package dev.skipline.benchmark.driver;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.StringReader;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Observes the disk reads of a local storage node and evicts its files. Needs 64-bit Linux. */
record StorageProcess(long processId, Path fileDirectory) {
  // These system call numbers are the same on every architecture.
  private static final long PIDFD_OPEN = 434;
  private static final long PROCESS_MADVISE = 440;
  private static final long MADV_PAGEOUT = 21;
  private static final long POSIX_FADV_DONTNEED = 4;
  private static final Pattern MAPPING =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) [^/]*(/.*)");

  /** The field of majflt in {@code /proc/PID/stat}, counted from the one after the name. */
  private static final int MAJOR_FAULTS_FIELD = 9;

  /** The bytes that a thread has read from disk, and how often it has waited for them. */
  record DiskReads(long byteCount, long readCallCount, long majorFaultCount) {
    static final DiskReads ZERO = new DiskReads(0, 0, 0);

    DiskReads addDifference(DiskReads after, DiskReads before) {
      return new DiskReads(
          byteCount + after.byteCount - before.byteCount,
          readCallCount + after.readCallCount - before.readCallCount,
          majorFaultCount + after.majorFaultCount - before.majorFaultCount);
    }
  }

  /** Returns the counters of the threads that serve queries, by their directory in /proc. */
  Map<Path, DiskReads> readCounters() throws IOException {
    Map<Path, DiskReads> counters = new HashMap<>();
    for (Path thread : MoreFiles.listFiles(Path.of("/proc/" + processId + "/task"))) {
      try {
        String status = Files.readString(thread.resolve("stat"));
        if (status.contains("(scan-") || status.contains("(prefetch-")) {
          Properties io = new Properties();
          io.load(new StringReader(Files.readString(thread.resolve("io"))));
          counters.put(
              thread,
              new DiskReads(
                  Long.parseLong(io.getProperty("read_bytes")),
                  Long.parseLong(io.getProperty("syscr")),
                  Long.parseLong(
                      status.substring(status.indexOf(") ") + 2)
                          .split(" ", -1)[MAJOR_FAULTS_FIELD])));
        }
      } catch (IOException failure) {
        if (Files.exists(thread)) {
          throw failure;
        }
      }
    }
    return counters;
  }

  /** Returns the files of which the process has mapped a cached page. */
  Set<Path> listResidentFiles() throws IOException {
    Set<Path> files = new HashSet<>();
    Path file = null;
    for (String line : Files.readAllLines(Path.of("/proc/" + processId + "/smaps"))) {
      Matcher mapping = MAPPING.matcher(line);
      if (mapping.matches()) {
        file = Path.of(mapping.group(3));
      } else if (file != null && line.startsWith("Rss:")) {
        if (!line.endsWith(" 0 kB")) {
          files.add(file);
        }
        file = null;
      }
    }
    return files;
  }

  /**
   * Removes the node's files from the page cache, except {@code retainedFiles}. posix_fadvise skips
   * mapped pages, and reclaiming those of another process needs CAP_SYS_NICE.
   */
  void evictFiles(Set<Path> retainedFiles) throws IOException {
    Set<Path> files = new HashSet<>(MoreFiles.listFiles(fileDirectory.toRealPath()));
    files.removeAll(retainedFiles);
    long process = callFunction("syscall", PIDFD_OPEN, processId, 0);
    try (Arena arena = Arena.ofConfined()) {
      for (String line : Files.readAllLines(Path.of("/proc/" + processId + "/maps"))) {
        Matcher mapping = MAPPING.matcher(line);
        if (mapping.matches() && files.contains(Path.of(mapping.group(3)))) {
          long start = Long.parseUnsignedLong(mapping.group(1), 16);
          long end = Long.parseUnsignedLong(mapping.group(2), 16);
          MemorySegment range = arena.allocateFrom(JAVA_LONG, start, end - start);
          if (callFunction("syscall", PROCESS_MADVISE, process, range.address(), 1, MADV_PAGEOUT, 0)
              < 0) {
            throw new IOException(
                "process_madvise failed; it needs Linux 5.10 and root or CAP_SYS_NICE");
          }
        }
      }
      for (Path file : files) {
        long descriptor = callFunction("open", arena.allocateFrom(file.toString()).address(), 0);
        if (descriptor >= 0) {
          callFunction("posix_fadvise", descriptor, 0, 0, POSIX_FADV_DONTNEED);
          callFunction("close", descriptor);
        }
      }
    } finally {
      callFunction("close", process);
    }
  }

  /** Calls a C function whose parameters are integers or pointers. */
  @SuppressWarnings("restricted") // The JDK has no wrapper of these functions.
  private static int callFunction(String name, long... arguments) {
    Linker linker = Linker.nativeLinker();
    FunctionDescriptor descriptor = FunctionDescriptor.of(JAVA_INT);
    for (int i = 0; i < arguments.length; i++) {
      descriptor = descriptor.appendArgumentLayouts(JAVA_LONG);
    }
    MethodHandle function =
        linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    try {
      return (int) function.invokeWithArguments(Arrays.stream(arguments).boxed().toList());
    } catch (Throwable failure) {
      throw new LinkageError("cannot call " + name, failure);
    }
  }
}
