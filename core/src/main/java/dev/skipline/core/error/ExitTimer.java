package dev.skipline.core.error;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;

/**
 * A kernel timer that ends the process. A Java thread could not guarantee that on a hung disk: the
 * log, class loading, the deletion of temporary files and a safepoint can each block an exit.
 */
public final class ExitTimer {
  /** The number of SIGALRM, which its handler passes to {@code _exit}. */
  public static final int EXIT_STATUS = 14;

  private static final MethodHandle ALARM =
      linkFunction("alarm", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private ExitTimer() {}

  /** Also loads all that {@link #startTimer} needs, while the disk works and memory is free. */
  static void installHandler() {
    // The signal's default action would not end the first process of a container.
    MemorySegment handler = Linker.nativeLinker().defaultLookup().findOrThrow("_exit");
    try {
      var _ =
          (MemorySegment)
              linkFunction("signal", FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS))
                  .invokeExact(EXIT_STATUS, handler);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call signal(2)", failure);
    }
    startTimer(Duration.ZERO);
  }

  /**
   * Ends the process after {@code timeout} in whole seconds, or earlier if the timer already runs.
   * Call {@link FatalErrors#enableExit} first.
   */
  public static synchronized void startTimer(Duration timeout) {
    int seconds = (int) timeout.toSeconds();
    int remainingSeconds = setAlarm(seconds);
    if (remainingSeconds > 0 && remainingSeconds < seconds) {
      setAlarm(remainingSeconds);
    }
  }

  /** Returns the seconds that the replaced alarm had left. 0 stands for no alarm. */
  private static int setAlarm(int seconds) {
    try {
      return (int) ALARM.invokeExact(seconds);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call alarm(2)", failure);
    }
  }

  @SuppressWarnings("restricted") // Java has no API for signal handlers or kernel timers.
  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
