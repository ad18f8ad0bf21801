package dev.skipline.backup.store;

import org.jspecify.annotations.Nullable;

/**
 * All that a process needs to open a store. It is sent to storage nodes, and never stored.
 *
 * @param url an absolute path, or {@code s3://bucket/prefix}
 * @param access null for a directory
 */
public record StoreLocation(String url, @Nullable S3Access access) {
  /** The server and the credentials for a bucket. */
  public record S3Access(
      String endpoint,
      String region,
      String accessKeyId,
      String secretAccessKey,
      @Nullable String sessionToken) {
    /** Omits the credentials, which must stay out of logs. */
    @Override
    public String toString() {
      return endpoint;
    }
  }
}
