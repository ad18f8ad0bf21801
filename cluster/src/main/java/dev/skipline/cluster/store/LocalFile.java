package dev.skipline.cluster.store;

import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a stored file.
 *
 * @param checksum CRC32C of the whole file
 */
public record LocalFile(FileId id, long byteCount, int checksum) {
  private static final Pattern FILE_NAME = Pattern.compile("(-?\\d+)-(-?\\d+)\\.(\\p{XDigit}{8})");

  public static LocalFile of(StoredFile file) {
    return new LocalFile(file.id(), file.byteCount(), file.checksum());
  }

  public static LocalFile of(FileId id, byte[] content) {

    return new LocalFile(
        id, content.length, Corruption.computeChecksum(content, 0, content.length));
  }

  /** Returns {@code writeId-index.checksum}, so that a scrub needs nothing but the directory. */
  String getFileName() {
    return id + "." + HexFormat.of().toHexDigits(checksum);
  }

  /** Returns null if {@code path} is not named like a stored file. */
  static @Nullable LocalFile fromPath(Path path) throws IOException {
    Matcher name = FILE_NAME.matcher(path.getFileName().toString());
    return name.matches()
        ? new LocalFile(
            new FileId(Long.parseLong(name.group(1)), Integer.parseInt(name.group(2))),
            Files.size(path),
            HexFormat.fromHexDigits(name.group(3)))
        : null;
  }
}
