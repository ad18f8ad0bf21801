package dev.skipline.rpc;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Lets a thread that wakes preempt those that compute. From Linux 6.12, a thread with a shorter
 * time slice does so, and its share of the CPU stays the same; see journal/fan-out.md. Older
 * kernels ignore the request, and other systems get none.
 */
public final class TimeSlices {
  private static final long SHORT_SLICE_NANOS = 100_000;

  // The first version of struct sched_attr.
  private static final long ATTRIBUTE_BYTES = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long FLAGS_OFFSET = 8;
  private static final long RUNTIME_OFFSET = 24;

  private static final int SCHED_OTHER = 0;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  /** The number of sched_setattr(2), which sched_getattr(2) follows; 0 if unknown. */
  private static final long SET_ATTRIBUTES =
      switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
        case "Linux amd64" -> 314;
        case "Linux aarch64" -> 274;
        default -> 0;
      };

  private static final @Nullable MethodHandle SYSCALL = SET_ATTRIBUTES == 0 ? null : linkSyscall();

  private TimeSlices() {}

  @SuppressWarnings("restricted") // The C library wraps these calls only from glibc 2.41.
  private static MethodHandle linkSyscall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }

  /** Shortens the calling thread's slice. It keeps its nice value, and new threads the default. */
  public static void shortenCurrentSlice() {
    if (SYSCALL == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      if ((long) SYSCALL.invokeExact(SET_ATTRIBUTES + 1, 0L, attributes, ATTRIBUTE_BYTES, 0L) == 0
          && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, SHORT_SLICE_NANOS);
        var _ = (long) SYSCALL.invokeExact(SET_ATTRIBUTES, 0L, attributes, 0L, 0L);
      }
    } catch (Throwable failure) {
      throw new LinkageError("cannot call sched_setattr(2)", failure);
    }
  }
}
