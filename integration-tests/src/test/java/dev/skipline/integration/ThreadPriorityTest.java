package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import dev.skipline.ingest.worker.ThreadPriority;
import dev.skipline.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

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

  /** The carriers of virtual threads inherit the priority in the same way. */
  @Test
  @ExpectedFailure("K24")
  void commonPoolThreadsThatALoadStartsHaveNormalPriority() throws IOException {
    int normalNiceValue = readNiceValue();
    assumeTrue(normalNiceValue < 10, "a load cannot lower its priority further");
    CompletableFuture<Integer> niceValue = new CompletableFuture<>();
    ThreadPriority.runAtLowPriority(
        "load",
        () -> {
          var _ = ForkJoinPool.commonPool().submit(() -> niceValue.complete(readNiceValue()));
        });
    assertThat(niceValue.join()).isEqualTo(normalNiceValue);
  }
}
