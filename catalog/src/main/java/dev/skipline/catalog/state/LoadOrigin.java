package dev.skipline.catalog.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Who sent a load, from which files, and for which event times.
 *
 * @param firstTime the least event time in microseconds; null if no row has one
 * @param fileCount the inputs that had a name
 * @param packedFileNames the names joined by NUL, deflated, in Base64. The catalog keeps them for
 *     every load, and the names of one load differ in few characters.
 */
public record LoadOrigin(
    @Nullable String userName,
    @Nullable Long firstTime,
    @Nullable Long lastTime,
    int fileCount,
    String packedFileNames) {
  /** These bound the size of a record. */
  private static final int MAX_NAME_COUNT = 2000;

  private static final int MAX_NAME_LENGTH = 1024;
  private static final int MAX_PACKED_LENGTH = 256 << 10;
  private static final String SEPARATOR = "\0";

  /** Keeps the first names that fit, also of a record that an earlier release has stored. */
  public LoadOrigin {
    while (packedFileNames.length() > MAX_PACKED_LENGTH) {
      List<String> names = unpackNames(packedFileNames);
      long keptCount = 9L * MAX_PACKED_LENGTH * names.size() / (10L * packedFileNames.length());
      packedFileNames = packNames(names.subList(0, (int) keptCount));
    }
  }

  public static LoadOrigin of(
      @Nullable String userName,
      @Nullable Long firstTime,
      @Nullable Long lastTime,
      List<String> fileNames) {
    List<String> names =
        fileNames.stream()
            .sorted()
            .limit(MAX_NAME_COUNT)
            .map(name -> name.substring(Math.max(0, name.length() - MAX_NAME_LENGTH)))
            .toList();
    return new LoadOrigin(userName, firstTime, lastTime, fileNames.size(), packNames(names));
  }

  private static String packNames(List<String> names) {
    byte[] joined = String.join(SEPARATOR, names).getBytes(UTF_8);
    return Base64.getEncoder()
        .encodeToString(readBytes(new DeflaterInputStream(new ByteArrayInputStream(joined))));
  }

  /** Returns the microseconds per unit of the time column, which {@code schema} must have. */
  public static long getTimeUnitMicros(TableSchema schema) {
    return schema.getColumn(requireNonNull(schema.timeColumnId())).type().kind() == TypeKind.DATE
        ? Timestamps.MICROS_PER_DAY
        : 1;
  }

  /** Returns the first of the names, in order. */
  public List<String> listFileNames() {
    return fileCount == 0 || packedFileNames.isEmpty() ? List.of() : unpackNames(packedFileNames);
  }

  LoadOrigin discardFileNames() {
    return new LoadOrigin(userName, firstTime, lastTime, fileCount, "");
  }

  private static List<String> unpackNames(String packedNames) {
    byte[] packed = Base64.getDecoder().decode(packedNames);
    byte[] joined = readBytes(new InflaterInputStream(new ByteArrayInputStream(packed)));
    return Splitter.on(SEPARATOR).splitToList(new String(joined, UTF_8));
  }

  private static byte[] readBytes(InputStream input) {
    try (input) {
      return input.readAllBytes();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
