package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Futures;
import dev.skipline.ingest.worker.ThreadPriority;
import dev.skipline.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThreadPriorityTest {
  /** So many concurrent tasks need new threads. */
  private static final int TASK_COUNT = 200;

  /** The index of the nice value among the fields that follow the name, as in proc(5). */
  private static final int NICE_FIELD_INDEX = 16;

  private static int readNiceValue() throws IOException {
    String status = Files.readString(Path.of("/proc/thread-self/stat"));
    String fields = status.substring(status.lastIndexOf(')') + 2);
    return Integer.parseInt(Splitter.on(' ').splitToList(fields).get(NICE_FIELD_INDEX));
  }

  @Test
  void sharedThreadsThatALoadStartsHaveNormalPriority() throws IOException {
    int normalNiceValue = readNiceValue();
    assumeTrue(normalNiceValue < 10, "a load cannot lower its priority further");
    // A node creates the pool when it starts.
    RpcServer.runBlocking(() -> true).join();
    CyclicBarrier barrier = new CyclicBarrier(TASK_COUNT);
    List<CompletableFuture<Integer>> niceValues = new ArrayList<>();
    ThreadPriority.runAtLowPriority(
        "load",
        () -> {
          for (int index = 0; index < TASK_COUNT; index++) {
            niceValues.add(
                RpcServer.runBlocking(() -> {
                  barrier.await();
                  return readNiceValue();
                }));
          }
        });
    assertThat(niceValues.stream().map(CompletableFuture::join).distinct())
        .containsExactly(normalNiceValue);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jdkPoolThreadsThatALoadUsesHaveNormalPriority(boolean isVirtual) throws IOException {
    int normalNiceValue = readNiceValue();
    assumeTrue(normalNiceValue < 10, "a load cannot lower its priority further");
    Executor pool = isVirtual ? Thread::startVirtualThread : ForkJoinPool.commonPool();
    List<FutureTask<Integer>> niceValues = new ArrayList<>();
    ThreadPriority.runAtLowPriority(
        "load",
        () -> {
          for (int index = 0; index < TASK_COUNT; index++) {
            niceValues.add(new FutureTask<>(ThreadPriorityTest::readNiceValue));
            pool.execute(niceValues.getLast());
          }
        });
    assertThat(niceValues.stream().map(Futures::getUnchecked).distinct())
        .containsExactly(normalNiceValue);
  }
}
