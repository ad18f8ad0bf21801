package dev.skipline.backup.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;

/** Durable objects under keys such as {@code a/b/c}. Thread-safe. */
public interface ObjectStore extends AutoCloseable {
  /** A listed object. */
  record Entry(String key, long byteCount, Instant modificationTime) {}

  /**
   * Creates or replaces an object atomically. It is unchanged if the stream fails.
   *
   * @param openContent may be called again for a retry
   */
  void putObject(String key, long byteCount, Supplier<InputStream> openContent) throws IOException;

  /** Throws {@link java.nio.file.NoSuchFileException} if there is no such object. */
  InputStream openObject(String key) throws IOException;

  /** Returns all objects below {@code directoryKey}, which is empty or ends with a slash. */
  List<Entry> listObjects(String directoryKey) throws IOException;

  /** Deletes the object if it exists. */
  void deleteObject(String key) throws IOException;

  default void writeObject(String key, byte[] content) throws IOException {
    putObject(key, content.length, () -> new ByteArrayInputStream(content));
  }

  default byte[] readObject(String key) throws IOException {
    try (InputStream input = openObject(key)) {
      return input.readAllBytes();
    }
  }

  @Override
  default void close() {}
}
