package dev.skipline.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class TimeSlicesTest {
  private static final Path SCHEDULER_STATE = Path.of("/proc/thread-self/sched");

  private static List<String> readSlice() throws IOException {
    return Files.readAllLines(SCHEDULER_STATE).stream()
        .filter(line -> line.startsWith("se.slice"))
        .toList();
  }

  private static <R> R callOnNewThread(Callable<R> task) throws Exception {
    FutureTask<R> result = new FutureTask<>(task);
    Thread.ofPlatform().start(result);
    return result.get();
  }

  @Test
  void eventLoopHasAShortSliceThatNewThreadsDoNotInherit() throws Exception {
    String[] release = System.getProperty("os.version").split("\\D", -1);
    assumeTrue(
        Files.exists(SCHEDULER_STATE)
            && 100 * Integer.parseInt(release[0]) + Integer.parseInt(release[1]) >= 612);
    try (EventLoops loops = new EventLoops("test")) {
      var group = loops.getGroup(TrafficClass.QUERY);
      assertThat(group.submit(TimeSlicesTest::readSlice).get())
          .singleElement()
          .asString()
          .endsWith(" 100000");
      assertThat(group.submit(() -> callOnNewThread(TimeSlicesTest::readSlice)).get())
          .isEqualTo(readSlice());
    }
  }
}
