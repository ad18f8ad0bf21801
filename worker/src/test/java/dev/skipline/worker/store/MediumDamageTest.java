package dev.skipline.worker.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.primitives.Bytes;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.storage.disk.DiskScheduler;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.part.FileId;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Faults of real file systems. Needs the privilege to mount them. */
@Timeout(120)
class MediumDamageTest {
  private static final FileId ID = new FileId(1, 1);
  private static final int BLOCK_BYTES = 4096;

  @TempDir Path directory;

  @Test
  void fileIsDamagedIfEitherTheDiskOrThePageCacheIs() throws Exception {
    assumeTrue(
        runShell(
            "truncate -s 32M image && mkfs.ext4 -q -O ^has_journal image && mkdir data && mount -o loop image data"),
        "cannot mount a loop device");
    try (RandomAccessFile image = new RandomAccessFile(directory.resolve("image").toFile(), "rw")) {
      byte[] content = new byte[100_000];
      new SplittableRandom(1).nextBytes(content);
      FileStore store = new FileStore(directory.resolve("data"));
      LocalFile file = LocalFile.of(ID, content);
      store.publishFile(
          Files.write(store.getTemporaryDirectory().resolve("upload"), content), file);
      int offset =
          Bytes.indexOf(Files.readAllBytes(directory.resolve("image")), Arrays.copyOf(content, 64));
      assertThat(verifyFile(store)).isTrue();

      image.seek(offset);
      image.write(content[0] ^ 1);
      for (int pass = 0; pass < 2; pass++) {
        assertThat(verifyFile(store)).isFalse();
        assertThat(store.listDamagedFiles()).containsExactly(ID);
      }

      // The disk has returned a wrong byte only once, which stays cached while it is mapped.
      assertThat(runShell("dd if=$(echo data/files/*) iflag=nocache count=0")).isTrue();
      try (Arena arena = Arena.ofConfined();
          FileChannel channel = FileChannel.open(store.getPath(file))) {
        channel.map(FileChannel.MapMode.READ_ONLY, 0, content.length, arena).load();
        image.seek(offset);
        image.write(content[0]);
        assertThat(verifyFile(store)).isFalse();
      }

      assertThat(runShell("dd if=$(echo data/files/*) iflag=nocache count=0")).isTrue();
      assertThat(verifyFile(store)).isTrue();
      assertThat(store.listDamagedFiles()).isEmpty();
    } finally {
      assertThat(runShell("umount --lazy data")).isTrue();
    }
  }

  /** With data=journal, ext4 has no direct I/O. Recent kernels still accept O_DIRECT. */
  @Test
  void findsDamageUnderMappedPagesWithoutDirectIo() throws Exception {
    byte[] content = createChecksummedBlock();
    LocalFile file = LocalFile.of(ID, content);
    Files.write(
        Files.createDirectories(directory.resolve("data/files")).resolve(file.getFileName()),
        content);
    assumeTrue(
        runShell(
            "truncate -s 32M image && mkfs.ext4 -q -d data image && mount -o loop,data=journal image data"),
        "cannot mount a loop device");
    try (RandomAccessFile image = new RandomAccessFile(directory.resolve("image").toFile(), "rw")) {
      FileStore store = new FileStore(directory.resolve("data"));
      try (ChecksummedFile mapped = new ChecksummedFile(store.getPath(file))) {
        byte[] prefix = mapped.readBytes(0, 64);
        assertThat(verifyFile(store)).isTrue();
        assertThat(mapped.readBytes(0, BLOCK_BYTES)).isEqualTo(Arrays.copyOf(content, BLOCK_BYTES));

        int offset = Bytes.indexOf(Files.readAllBytes(directory.resolve("image")), prefix);
        image.seek(offset);
        image.write(content[0] ^ 1);
        // Allows several passes, since the kernel does not evict a page that it is using.
        assertThat(IntStream.range(0, 100).allMatch(_ -> verifyFile(store))).isFalse();
        assertThat(store.listDamagedFiles()).containsExactly(ID);
      }
    } finally {
      assertThat(runShell("umount --lazy data")).isTrue();
    }
  }

  /** Returns a {@link ChecksummedFile} with one block of random content. */
  private static byte[] createChecksummedBlock() {
    byte[] bytes = new byte[BLOCK_BYTES + 4 * Integer.BYTES];
    new SplittableRandom(1).nextBytes(bytes);
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(BLOCK_BYTES);
    buffer.putInt(Corruption.computeChecksum(bytes, 0, BLOCK_BYTES)).putInt(BLOCK_BYTES).putInt(0);
    buffer.putInt(Corruption.computeChecksum(bytes, BLOCK_BYTES + Integer.BYTES, Long.BYTES));
    return bytes;
  }

  @Test
  void driveWithoutFreeInodesIsFullUntilOneIsFree() throws Exception {
    assumeTrue(
        runShell("mkdir data && mount -t tmpfs -o size=64m,nr_inodes=32 tmpfs data"),
        "cannot mount a tmpfs");
    try (Drive drive = new FileStore(directory.resolve("data")).getDrive()) {
      assertThat(drive.getUsableBytes()).isPositive();
      assertThat(runShell("touch $(seq -f data/filler-%g 32)")).isFalse();
      drive.startProbes();
      while (drive.getUsableBytes() > 0) {
        Thread.sleep(100);
      }
      assertThat(drive.acceptsWrites()).isTrue();

      assertThat(runShell("rm data/filler-*")).isTrue();
      while (drive.getUsableBytes() == 0) {
        Thread.sleep(100);
      }
    } finally {
      assertThat(runShell("umount --lazy data")).isTrue();
    }
  }

  private static boolean verifyFile(FileStore store) {
    return store.verifyFile(ID, _ -> {}, DiskScheduler.SHARED.getScrubAccount());
  }

  private boolean runShell(String script) throws Exception {
    return new ProcessBuilder("sh", "-c", script).directory(directory.toFile()).start().waitFor()
        == 0;
  }
}
