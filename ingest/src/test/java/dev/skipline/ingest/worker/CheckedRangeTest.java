package dev.skipline.ingest.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CheckedRangeTest {
  @Test
  void transientCorruptionIsNeverReturned() {
    byte[] file = new byte[30_000];
    new Random(1).nextBytes(file);
    for (int corruptOffset = 5; corruptOffset < file.length; corruptOffset += 999) {
      UploadedSplit split =
          new UploadedSplit(
              MemorySegment.ofArray(file),
              Map.of(
                  0L,
                  computeChecksums(file, 0, 10_001),
                  10_001L,
                  computeChecksums(file, 10_001, 19_999)));
      file[corruptOffset]++;
      assertThatThrownBy(() -> split.readBytes(5, file.length - 5)).hasMessageContaining("corrupt");
      file[corruptOffset]--;
      assertThat(split.readBytes(5, file.length - 5))
          .isEqualTo(Arrays.copyOfRange(file, 5, file.length));
    }
  }

  static BlockChecksums computeChecksums(byte[] file, int offset, int length) {
    BlockChecksums checksums = new BlockChecksums();
    checksums.appendBytes(ByteBuffer.wrap(file, offset, length / 2));
    checksums.appendBytes(ByteBuffer.wrap(file, offset + length / 2, length - length / 2));
    return checksums;
  }
}
