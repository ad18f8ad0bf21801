package dev.skipline.ingest.worker;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.base.Throwables;
import dev.skipline.core.task.Cancellation;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Lets queries preempt write tasks. The JVM ignores {@link Thread#setPriority} on Linux, where
 * setpriority(2) applies to the calling thread alone; on other systems it would slow the whole
 * process. An unprivileged thread cannot raise its priority again, and threads that it starts
 * inherit it, so shared pools start theirs beforehand or through another thread.
 */
public final class ThreadPriority {
  /** The scheduler then gives the thread about a tenth of a contended core. */
  private static final int NICE_VALUE = 10;

  private static final int PRIO_PROCESS = 0;

  private ThreadPriority() {}

  /** Runs {@code task} on a new thread of low priority, and returns or throws when it does. */
  public static void runAtLowPriority(String threadName, Runnable task) {
    try {
      CompletableFuture.runAsync(
              Cancellation.propagateTo(() -> {
                lowerCurrentThread();
                task.run();
              }),
              Thread.ofPlatform().name(threadName).daemon()::start)
          .join();
    } catch (CompletionException failure) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(failure.getCause()));
      throw failure;
    }
  }

  @SuppressWarnings("restricted") // A downcall is the only way to reach setpriority(2).
  static void lowerCurrentThread() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    JdkThreadPools.startThreads();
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
