package dev.skipline.catalog.files;

import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.io.Fingerprints;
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
 * The identity of one copy of a stored file.
 *
 * @param checksum CRC32C of the whole file
 * @param fingerprint see {@link Fingerprints}
 */
public record LocalFile(FileId id, long byteCount, int checksum, int fingerprint) {
  private static final Pattern FILE_NAME = Pattern.compile("(-?\\d+)-(-?\\d+)\\.(\\p{XDigit}{8})");

  /** Describes the newly written {@code file}, whose content is at {@code path}. */
  public static LocalFile of(StoredFile file, Path path) throws IOException {
    return new LocalFile(
        file.id(), file.byteCount(), file.checksum(), Fingerprints.computeFingerprint(path));
  }

  public static LocalFile of(FileId id, byte[] content) {
    return new LocalFile(
        id,
        content.length,
        Corruption.computeChecksum(content, 0, content.length),
        Fingerprints.computeFingerprint(content));
  }

  /** Returns whether the length and the checksum are those that the catalog has recorded. */
  public boolean matchesRecord(StoredFile file) {
    return byteCount == file.byteCount() && checksum == file.checksum();
  }

  public LocalFile withFingerprint(int value) {
    return new LocalFile(id, byteCount, checksum, value);
  }

  /** Returns {@code writeId-index.checksum}. */
  public String getFileName() {
    return id + "." + HexFormat.of().toHexDigits(checksum);
  }

  /**
   * Returns null if {@code path} is not named like a stored file. The result's fingerprint is its
   * checksum, which is correct for a segment of several blocks.
   */
  public static @Nullable LocalFile fromPath(Path path) throws IOException {
    Matcher name = FILE_NAME.matcher(path.getFileName().toString());
    if (!name.matches()) {
      return null;
    }
    int checksum = HexFormat.fromHexDigits(name.group(3));
    return new LocalFile(
        new FileId(Long.parseLong(name.group(1)), Integer.parseInt(name.group(2))),
        Files.size(path),
        checksum,
        checksum);
  }
}
