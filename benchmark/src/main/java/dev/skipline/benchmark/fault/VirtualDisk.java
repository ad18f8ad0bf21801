package dev.skipline.benchmark.fault;

import static dev.skipline.benchmark.fault.Subprocesses.runProgram;

import com.google.common.io.MoreFiles;
import dev.skipline.storage.io.Fingerprints;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** A node's data directory on a tmpfs mount of its own. */
final class VirtualDisk {
  private static final String CAPACITY = "size=8g";

  private final Path directory;
  private final Path snapshotDirectory;

  /** What was copied over files; their CRC32C may not show it. */
  private final Map<Path, Integer> wrongFingerprints = new HashMap<>();

  private long snapshotNanos;

  VirtualDisk(Path directory, Path snapshotDirectory) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.snapshotDirectory = Files.createDirectories(snapshotDirectory);
    mountEmptyVolume();
  }

  /** Hides the directory's content until {@link #unmountVolume}. */
  void mountEmptyVolume() throws IOException {
    runProgram("mount", "-t", "tmpfs", "-o", CAPACITY, "tmpfs", directory);
  }

  void unmountVolume() throws IOException {
    runProgram("umount", directory);
  }

  Path getDirectory() {
    return directory;
  }

  /** The node must be paused or stopped, so that the copy is crash-consistent. */
  void takeSnapshot() throws IOException {
    copyContents(directory, snapshotDirectory);
    snapshotNanos = System.nanoTime();
  }

  boolean isSnapshotOlderThan(long timeNanos) {
    return snapshotNanos - timeNanos < 0;
  }

  void restoreSnapshot() throws IOException {
    copyContents(snapshotDirectory, directory);
  }

  /**
   * Exchanges the content and the snapshot with those of {@code other}. Both nodes must be stopped.
   */
  void swapContents(VirtualDisk other) throws IOException {
    swapContents(directory, other.directory);
    swapContents(snapshotDirectory, other.snapshotDirectory);
  }

  private static void swapContents(Path first, Path second) throws IOException {
    Path temporary = Files.createDirectories(first.resolveSibling("swap"));
    copyContents(first, temporary);
    copyContents(second, first);
    copyContents(temporary, second);
    MoreFiles.deleteRecursively(temporary);
  }

  /**
   * Replaces the content of about {@code fraction} of the stored files with the next larger one's.
   */
  void overwriteDataFiles(double fraction, SplittableRandom random) throws IOException {
    List<Path> paths =
        listFiles("files").stream()
            .sorted(Comparator.comparingLong(path -> path.toFile().length()))
            .toList();
    for (int index = 0; index + 1 < paths.size(); index++) {
      byte[] content = Files.readAllBytes(paths.get(index + 1));
      if (random.nextDouble() < fraction
          && Files.mismatch(paths.get(index), paths.get(index + 1)) >= 0) {
        wrongFingerprints.put(
            Files.write(paths.get(index), content), Fingerprints.computeFingerprint(content));
      }
    }
  }

  void deleteContents() throws IOException {
    MoreFiles.deleteDirectoryContents(directory);
  }

  /** Shrinks the file system until {@code freeBytes} are left. The node must be paused. */
  void limitFreeSpace(long freeBytes) throws IOException {
    long usedBytes = directory.toFile().getTotalSpace() - directory.toFile().getFreeSpace();
    runProgram("mount", "-o", "remount,size=" + (usedBytes + freeBytes), directory);
  }

  void restoreCapacity() throws IOException {
    runProgram("mount", "-o", "remount," + CAPACITY, directory);
  }

  /** Flips a bit in, truncates or deletes about {@code fraction} of the files in a subdirectory. */
  void damageFiles(String subdirectory, double fraction, SplittableRandom random)
      throws IOException {
    for (Path path : listFiles(subdirectory)) {
      if (Files.size(path) > 0 && random.nextDouble() < fraction) {
        damageFile(path, random);
      }
    }
  }

  /** Does the same to the stored files with {@code fileIds}. */
  void damageDataFiles(Set<String> fileIds, SplittableRandom random) throws IOException {
    for (Path path : listFiles("files")) {
      if (fileIds.contains(MoreFiles.getNameWithoutExtension(path))) {
        damageFile(path, random);
      }
    }
  }

  private static void damageFile(Path path, SplittableRandom random) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      long position = random.nextLong(file.length());
      switch (random.nextInt(4)) {
        case 0 -> Files.delete(path);
        case 1 -> file.setLength(position);
        default -> {
          file.seek(position);
          int value = file.read();
          file.seek(position);
          file.write(value ^ (1 << random.nextInt(8)));
        }
      }
    }
  }

  /** Returns the IDs of the stored files, named ID.CRC32C, whose content has that checksum. */
  List<String> listIntactFileIds() throws IOException {
    List<String> ids = new ArrayList<>();
    for (Path path : MoreFiles.listFiles(directory.resolve("files"))) {
      CRC32C checksum = new CRC32C();
      try {
        byte[] content = Files.readAllBytes(path);
        Integer wrongFingerprint = wrongFingerprints.get(path);
        if (wrongFingerprint != null
            && wrongFingerprint == Fingerprints.computeFingerprint(content)) {
          continue;
        }
        checksum.update(content);
      } catch (NoSuchFileException _) {
        continue;
      }
      if (MoreFiles.getFileExtension(path)
          .equals(HexFormat.of().toHexDigits((int) checksum.getValue()))) {
        ids.add(MoreFiles.getNameWithoutExtension(path));
      }
    }
    return ids;
  }

  private List<Path> listFiles(String subdirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory.resolve(subdirectory))) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private static void copyContents(Path source, Path target) throws IOException {
    MoreFiles.deleteDirectoryContents(target);
    runProgram("cp", "--archive", "--no-target-directory", source, target);
  }
}
