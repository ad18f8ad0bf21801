package dev.skipline.storage.part;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeletionVectorTest {
  private static StoredFile createFile(long writeId, int index) {
    return new StoredFile(new FileId(writeId, index), 100, 0, List.of(1));
  }

  @Test
  void rowsEqualASetAfterUnionsAndEncoding() {
    SplittableRandom random = new SplittableRandom(1);
    for (int maxCount : List.of(1, 50, 100_000)) {
      Set<Integer> expected = new TreeSet<>();
      DeletedRows rows = DeletedRows.NONE;
      for (int round = 0; round < 3; round++) {
        int[] positions = random.ints(random.nextInt(maxCount + 1), 0, 3 << 16).toArray();
        IntStream.of(positions).forEach(expected::add);
        rows = rows.union(DeletedRows.ofPositions(positions));
      }
      DeletionVector decoded =
          DeletionVector.decodeFile(
              new DeletionVector(List.of(DeletedRows.NONE, rows)).encodeFile());
      assertThat(decoded.segments().getFirst().isEmpty()).isTrue();
      rows = decoded.segments().getLast();
      assertThat(IntStream.of(rows.listPositions()).boxed().toList())
          .isEqualTo(List.copyOf(expected));
      for (int chunk = 0; chunk < 4; chunk++) {
        int first = DeletedRows.computePosition(chunk, 0);
        int[] remaining =
            IntStream.range(0, 1 << 16).filter(row -> !expected.contains(first + row)).toArray();
        assertThat(rows.listRemainingRows(chunk, 1 << 16)).isEqualTo(remaining);
        assertThat(rows.countRows(chunk)).isEqualTo((1 << 16) - remaining.length);
      }
    }
  }

  @Test
  void everyFlippedBitAndTruncationIsDetected() {
    byte[] file = new DeletionVector(List.of(DeletedRows.ofPositions(3, 70_000))).encodeFile();
    for (int bit = 0; bit < Byte.SIZE * file.length; bit++) {
      byte[] flipped = file.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(file, bit / Byte.SIZE))) {
        assertThatThrownBy(() -> DeletionVector.decodeFile(damaged))
            .hasMessageContaining("checksum mismatch");
      }
    }
  }

  @Test
  void subsetOfSegmentsKeepsTheirRows() {
    List<StoredFile> segments = List.of(createFile(1, 0), createFile(1, 1), createFile(1, 2));
    var vector =
        new DeletionVector(
            List.of(DeletedRows.ofPositions(1), DeletedRows.NONE, DeletedRows.ofPositions(3)));
    Part part =
        new Part(0, 0, 0, 0, 30, 3, List.of(1L), createFile(1, 3), segments)
            .hideRows(createFile(5, 0), 1)
            .hideRows(createFile(9, 0), 1);
    assertThat(part.getId()).isEqualTo(new FileId(9, 0));
    assertThat(part.rowCount()).isEqualTo(28);
    assertThat(requireNonNull(part.deletions()).firstWriteId()).isEqualTo(5);
    Part subset =
        part.withSegments(segments.subList(1, 3), List.of(1L))
            .withSegments(segments.subList(2, 3), List.of(1L));
    assertThat(vector.getRows(subset, 0).listPositions()).containsExactly(3);
  }
}
