package dev.skipline.cluster.rewrite;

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
      parts.add(createPart(INDEX_ID, loadBytes));
      List<Part> merged = CompactionPolicy.selectMerge(parts, Duration.ZERO);
      if (!merged.isEmpty()) {
        long byteCount = merged.stream().mapToLong(Part::getSegmentBytes).sum();
        parts.removeAll(merged);
        parts.add(createPart(INDEX_ID, byteCount));
        rewrittenBytes += byteCount;
      }
      assertThat(parts).hasSizeLessThan(20);
    }
    assertThat(rewrittenBytes).isLessThan(6L * loadCount * loadBytes);
  }

  @Test
  void delaysAddingLittleToLargePart() {
    List<Part> parts = List.of(createPart(INDEX_ID, 1 << 20), createPart(INDEX_ID, 4L << 30));
    assertThat(CompactionPolicy.selectMerge(parts, Duration.ofMinutes(1))).isEmpty();
    assertThat(CompactionPolicy.selectMerge(parts, Duration.ofHours(1))).isEqualTo(parts);
  }

  @Test
  void mergesLateRowsButNotLargeBaseParts() {
    List<Part> parts =
        LongStream.of(9 << 20, 9 << 20, 18L << 30, 18L << 30)
            .mapToObj(bytes -> createPart(Projection.BASE_ID, bytes))
            .toList();
    assertThat(CompactionPolicy.selectMerge(parts, Duration.ofDays(1)))
        .isEqualTo(parts.subList(0, 2));
  }
}
