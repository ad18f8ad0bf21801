package dev.skipline.benchmark.fault;

import static dev.skipline.benchmark.fault.Subprocesses.runProgram;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** A node's data directory on a tmpfs mount of its own. */
final class VirtualDisk {
  private static final String CAPACITY = "size=8g";

  private final Path directory;
  private final Path snapshotDirectory;

  VirtualDisk(Path directory, Path snapshotDirectory) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.snapshotDirectory = Files.createDirectories(snapshotDirectory);
    runProgram("mount", "-t", "tmpfs", "-o", CAPACITY, "tmpfs", directory);
  }

  Path getDirectory() {
    return directory;
  }

  /** The node must be paused or stopped, so that the copy is crash-consistent. */
  void takeSnapshot() throws IOException {
    copyContents(directory, snapshotDirectory);
  }

  void restoreSnapshot() throws IOException {
    copyContents(snapshotDirectory, directory);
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
      if (Files.size(path) == 0 || random.nextDouble() >= fraction) {
        continue;
      }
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
  }

  /** Returns the IDs of the stored files, named ID.CRC32C, whose content has that checksum. */
  List<String> listIntactFileIds() throws IOException {
    List<String> ids = new ArrayList<>();
    for (Path path : MoreFiles.listFiles(directory.resolve("files"))) {
      CRC32C checksum = new CRC32C();
      try {
        checksum.update(Files.readAllBytes(path));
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
