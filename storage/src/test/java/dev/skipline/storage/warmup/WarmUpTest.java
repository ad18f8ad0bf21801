package dev.skipline.storage.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  private static final Duration TIME_LIMIT = Duration.ofSeconds(1);

  record Request(int number) {}

  private Path file;

  @BeforeEach
  void choosePath(@TempDir Path directory) {
    file = directory.resolve("samples");
  }

  private void saveRequests(int count) {
    try (WarmUp<Request> warmUp = new WarmUp<>(Request.class, file, TIME_LIMIT)) {
      IntStream.range(0, count).forEach(number -> warmUp.addSample(new Request(number)));
    }
  }

  private Set<Integer> replayRequests(Duration timeLimit) {
    Set<Integer> numbers = ConcurrentHashMap.newKeySet();
    new WarmUp<>(Request.class, file, timeLimit)
        .replaySamples((request, _) -> numbers.add(request.number));
    return numbers;
  }

  @Test
  void replaysTheMostRecentRequestsOfTheLastRun() {
    saveRequests(WarmUpPolicy.MAX_SAMPLE_COUNT + 500);
    assertThat(replayRequests(TIME_LIMIT))
        .contains(WarmUpPolicy.MAX_SAMPLE_COUNT + 499)
        .allMatch(number -> number >= 500);
  }

  @Test
  void nodeWithLittleTrafficStartsAtOnce() {
    saveRequests(WarmUpPolicy.MIN_SAMPLE_COUNT - 1);
    assertThat(replayRequests(TIME_LIMIT)).isEmpty();
  }

  @Test
  void endsEarlyIfEveryRequestFails() {
    saveRequests(WarmUpPolicy.MIN_SAMPLE_COUNT);
    int successCount =
        new WarmUp<>(Request.class, file, Duration.ofHours(1))
            .replaySamples((_, _) -> {
              throw new IllegalStateException("the table was dropped");
            });
    assertThat(successCount).isZero();
  }

  @Test
  void damagedFileIsIgnoredAndZeroLimitDeletesIt() throws IOException {
    saveRequests(WarmUpPolicy.MIN_SAMPLE_COUNT);
    byte[] content = Files.readAllBytes(file);
    content[content.length / 2] ^= 1;
    Files.write(file, content);
    assertThat(replayRequests(TIME_LIMIT)).isEmpty();
    assertThat(replayRequests(Duration.ZERO)).isEmpty();
    assertThat(file).doesNotExist();
  }

  @Test
  void deletedSamplesAreNotSavedAgain() throws IOException {
    saveRequests(WarmUpPolicy.MIN_SAMPLE_COUNT);
    try (WarmUp<Request> warmUp = new WarmUp<>(Request.class, file, TIME_LIMIT)) {
      warmUp.addSample(new Request(-1));
      warmUp.deleteSamples();
    }
    assertThat(file).doesNotExist();
  }
}
