package dev.skipline.storage.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FingerprintsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {4089, 4096, 8184, 8185, 100_000, 3_000_001})
  void fingerprintOfSeveralBlocksIsTheWholeFileChecksum(int length) throws IOException {
    Path path = writeFile(length, 1);
    assertThat(Fingerprints.computeFingerprint(path))
        .isEqualTo(computeChecksum(path))
        .isEqualTo(Fingerprints.computeFingerprint(Files.readAllBytes(path)))
        .isNotEqualTo(Fingerprints.computeFingerprint(writeFile(length, 2)));
  }

  @Test
  void fingerprintDistinguishesFilesOfOneBlockWhoseChecksumsAreEqual() throws IOException {
    Path first = writeFile(4088, 1);
    Path second = writeFile(4088, 2);
    assertThat(computeChecksum(first)).isEqualTo(computeChecksum(second));
    assertThat(Fingerprints.computeFingerprint(first))
        .isEqualTo(Fingerprints.computeFingerprint(Files.readAllBytes(first)))
        .isNotEqualTo(Fingerprints.computeFingerprint(second));
  }

  /** The writer appends eight bytes of padding to the {@code length} random bytes. */
  private Path writeFile(int length, long seed) throws IOException {
    byte[] content = new byte[length];
    new SplittableRandom(seed).nextBytes(content);
    Path path = directory.resolve("file-" + seed);
    try (ChecksummedFileWriter writer = new ChecksummedFileWriter(path)) {
      writer.getContent().writeBytes(content, 0, length);
      writer.finish(0);
    }
    return path;
  }

  private static int computeChecksum(Path path) throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    return Corruption.computeChecksum(bytes, 0, bytes.length);
  }
}
