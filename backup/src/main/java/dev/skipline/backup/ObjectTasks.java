package dev.skipline.backup;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs a task for each of many objects, a few at a time, in this process. */
final class ObjectTasks {
  interface Task<T> {
    void run(T item) throws IOException;
  }

  private ObjectTasks() {}

  /** Stops at the first failure, and throws it. */
  static <T> void runTasks(List<T> items, Task<T> task) throws IOException {
    Queue<T> queue = new ConcurrentLinkedQueue<>(items);
    Queue<Exception> failures = new ConcurrentLinkedQueue<>();
    try (ExecutorService threads =
        Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("backup-object-", 0).factory())) {
      for (int index = 0; index < BackupPolicy.OBJECTS_PER_COMMAND; index++) {
        threads.execute(() -> {
          try {
            for (T item = queue.poll(); item != null && failures.isEmpty(); item = queue.poll()) {
              task.run(item);
            }
          } catch (IOException | RuntimeException failure) {
            failures.add(failure);
          }
        });
      }
    }
    if (!failures.isEmpty()) {
      Throwables.throwIfUnchecked(failures.element());
      throw (IOException) failures.element();
    }
  }
}
