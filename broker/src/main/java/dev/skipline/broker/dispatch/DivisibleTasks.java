package dev.skipline.broker.dispatch;

import dev.skipline.rpc.TaskRequest;
import dev.skipline.worker.read.ReadProtocol;
import java.util.List;

/** The tasks of a {@link Dispatcher} as lists of chunks, which a {@link WorkStealer} can move. */
public interface DivisibleTasks<T> {
  /** Returns ascending chunk indexes of the task's file. */
  int[] getChunks(T task);

  /** Returns the task for {@code chunks}, which may be empty. */
  T selectChunks(T task, int[] chunks);

  /** Returns the CPU time that one more request adds for its plan and its result. */
  long estimateRequestNanos();

  /** Returns a request that releases chunks when it is asked under {@code scanId}. */
  TaskRequest<ReadProtocol.Reply> createRequest(List<T> tasks, long scanId);
}
