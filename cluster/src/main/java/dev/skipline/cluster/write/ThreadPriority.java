package dev.skipline.cluster.write;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/**
 * Lets queries preempt write tasks. The JVM ignores {@link Thread#setPriority} on Linux, where
 * setpriority(2) applies to the calling thread alone; on other systems it would slow the whole
 * process.
 */
final class ThreadPriority {
  /** The scheduler then gives the thread about a tenth of a contended core. */
  private static final int NICE_VALUE = 10;

  private static final int PRIO_PROCESS = 0;

  private ThreadPriority() {}

  @SuppressWarnings("restricted") // A downcall is the only way to reach setpriority(2).
  static void lowerCurrentThread() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    try {
      var _ =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("setpriority"),
                      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
                  .invokeExact(PRIO_PROCESS, 0, NICE_VALUE);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call setpriority(2)", failure);
    }
  }
}
