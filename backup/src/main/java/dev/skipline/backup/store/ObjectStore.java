package dev.skipline.backup.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Durable objects under keys such as {@code a/b/c}. Thread-safe. */
public interface ObjectStore extends AutoCloseable {
  /** A listed object. */
  record Entry(String key, long byteCount, Instant modificationTime) {}

  /** An earlier content of an object, or the marker of its deletion. */
  record Version(String key, String id, boolean isMarker) {}

  /**
   * Creates or replaces an object atomically. It is unchanged if the stream fails.
   *
   * @param openContent may be called again for a retry
   */
  void putObject(String key, long byteCount, Supplier<InputStream> openContent) throws IOException;

  /** Throws {@link NoSuchFileException} if there is no such object. */
  InputStream openObject(String key) throws IOException;

  /** Returns all objects below {@code directoryKey}, which is empty or ends with a slash. */
  List<Entry> listObjects(String directoryKey) throws IOException;

  /** Like {@link #listObjects(String)}, and may call {@code reportProgress} as it advances. */
  default List<Entry> listObjects(String directoryKey, Runnable reportProgress) throws IOException {
    return listObjects(directoryKey);
  }

  /** Deletes the object if it exists. */
  void deleteObject(String key) throws IOException;

  /** Returns whether a deletion through this instance has left a version of its object. */
  default boolean keepsVersions() {
    return false;
  }

  /**
   * Returns the versions that the store keeps of the deleted objects below {@code directoryKey}.
   */
  default List<Version> listDeletedVersions(String directoryKey) throws IOException {
    return listDeletedVersions(directoryKey, () -> {});
  }

  /** Does the same, and may call {@code reportProgress} as it advances. */
  default List<Version> listDeletedVersions(String directoryKey, Runnable reportProgress)
      throws IOException {
    return List.of();
  }

  /** Deletes a result of {@link #listDeletedVersions(String)} permanently. */
  default void deleteVersion(Version version) throws IOException {
    throw new UnsupportedOperationException("the store keeps no versions");
  }

  /** Reads the object back, since a faulty server or proxy can acknowledge a lost write. */
  default void writeObject(String key, byte[] content) throws IOException {
    putObject(key, content.length, () -> new ByteArrayInputStream(content));
    try {
      if (!Arrays.equals(readObject(key), content)) {
        throw new IOException(key + " has other content than was just written");
      }
    } catch (NoSuchFileException _) {
      throw new IOException(key + " is missing, although it was just written");
    }
  }

  default boolean hasObject(String key) throws IOException {
    try (InputStream _ = openObject(key)) {
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  default byte[] readObject(String key) throws IOException {
    try (InputStream input = openObject(key)) {
      return input.readAllBytes();
    }
  }

  @Override
  default void close() {}
}
