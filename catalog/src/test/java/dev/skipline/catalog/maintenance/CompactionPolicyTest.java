package dev.skipline.catalog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionPolicyTest {
  private static final int INDEX_ID = 1;

  private int nextFileIndex;

  private Part createPart(int projectionId, long byteCount) {
    StoredFile file = new StoredFile(new FileId(1, nextFileIndex++), byteCount, 0, List.of());
    return new Part(projectionId, 0, 0, 0, 1, 1, List.of(1L), file, List.of(file));
  }

  @Test
  void boundsPartCountAndWriteAmplificationUnderContinuousLoads() {
    List<Part> parts = new ArrayList<>();
    long loadBytes = 1 << 20;
    int loadCount = 2000;
    long rewrittenBytes = 0;
    for (int load = 0; load < loadCount; load++) {
      rewrittenBytes += addPartAndMerge(parts, loadBytes, Duration.ZERO);
      assertThat(parts).hasSizeLessThan(20);
    }
    assertThat(rewrittenBytes).isLessThan(6L * loadCount * loadBytes);
  }

  @ParameterizedTest
  @ValueSource(longs = {1500, 2 << 20, 640 << 20})
  void writesADayOfHourlyLoadsAndLateRowsAtMostFiveTimes(long hourBytes) {
    List<Part> parts = new ArrayList<>();
    long writtenBytes = 0;
    for (int hour = 0; hour < 24 + 36; hour++) {
      long loadBytes = hour < 24 ? hourBytes : hourBytes / 75;
      writtenBytes += loadBytes + addPartAndMerge(parts, loadBytes, Duration.ofMinutes(59));
      assertThat(parts).hasSizeLessThan(10);
    }
    writtenBytes += addPartAndMerge(parts, 1, Duration.ofHours(3));
    assertThat(parts).hasSizeLessThanOrEqualTo(2);
    assertThat(writtenBytes).isLessThan(5 * parts.stream().mapToLong(Part::getSegmentBytes).sum());
  }

  @Test
  void neverRewritesAPartToAddLessThanATenth() {
    Part large = createPart(INDEX_ID, 1_400_000);
    List<Part> parts = new ArrayList<>(List.of(large));
    for (int load = 0; load < 27; load++) {
      addPartAndMerge(parts, 5000, Duration.ofDays(1));
      assertThat(parts).hasSize(2).contains(large);
    }
    addPartAndMerge(parts, 6000, Duration.ofDays(1));
    assertThat(parts).hasSize(1);
  }

  /** Returns the bytes that the merge, if any, rewrites. */
  private long addPartAndMerge(List<Part> parts, long loadBytes, Duration idleTime) {
    parts.add(createPart(INDEX_ID, loadBytes));
    List<Part> merged = CompactionPolicy.selectMerge(parts, idleTime, Duration.ofHours(1));
    long byteCount = merged.stream().mapToLong(Part::getSegmentBytes).sum();
    if (parts.removeAll(merged)) {
      parts.add(createPart(INDEX_ID, byteCount));
    }
    return byteCount;
  }

  @Test
  void mergesLateRowsButNotLargeBaseParts() {
    List<Part> parts =
        LongStream.of(9 << 20, 9 << 20, 18L << 30, 18L << 30)
            .mapToObj(bytes -> createPart(Projection.BASE_ID, bytes))
            .toList();
    assertThat(CompactionPolicy.selectMerge(parts, Duration.ofDays(1), Duration.ZERO))
        .isEqualTo(parts.subList(0, 2));
  }
}
