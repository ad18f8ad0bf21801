package dev.skipline.benchmark.driver;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs tasks on a fixed number of threads. */
public final class Workers {
  @FunctionalInterface
  public interface Task {
    void run(int index) throws IOException, SQLException, InterruptedException;
  }

  private Workers() {}

  /** Starts tasks [0, taskCount) in order. The first failure stops new tasks and is rethrown. */
  public static void runTasks(int threadCount, int taskCount, Task task)
      throws IOException, SQLException, InterruptedException {
    checkArgument(threadCount > 0, "the thread count must be positive: %s", threadCount);
    AtomicInteger nextIndex = new AtomicInteger();
    Callable<Boolean> worker =
        () -> {
          try {
            for (int index = nextIndex.getAndIncrement();
                index < taskCount;
                index = nextIndex.getAndIncrement()) {
              task.run(index);
            }
            return true;
          } finally {
            nextIndex.set(taskCount);
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<Boolean> result : executor.invokeAll(Collections.nCopies(threadCount, worker))) {
        result.get();
      }
    } catch (ExecutionException failure) {
      switch (requireNonNull(failure.getCause())) {
        case IOException cause -> throw cause;
        case SQLException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        default -> throw new IllegalStateException(failure);
      }
    }
  }
}
