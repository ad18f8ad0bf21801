package dev.skipline.cli.load;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;

/** Opens one file on disk, and fails if it differs from when it was first opened. */
final class LocalInputFile implements LoadRequest.Opener {
  private record Version(@Nullable Object fileKey, long size, FileTime modificationTime) {}

  private final Path path;
  private @Nullable Version firstVersion;

  LocalInputFile(Path path) {
    this.path = path;
  }

  @Override
  public FileChannel openFile() throws IOException {
    checkUnchanged();
    return FileChannel.open(path);
  }

  @Override
  public synchronized void checkUnchanged() throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    Version version =
        new Version(attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
    if (firstVersion == null) {
      firstVersion = version;
    } else if (!firstVersion.equals(version)) {
      throw new IOException(
          path + ": the file changed while it was read; load it once its writer has finished");
    }
  }

  /** Returns the directories of the link's target too, since they may name the partition. */
  @Override
  public String findPartitionPath() throws IOException {
    return path.toRealPath().getParent() + "/" + path.toAbsolutePath().normalize().getParent();
  }
}
