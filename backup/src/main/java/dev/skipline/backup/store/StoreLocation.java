package dev.skipline.backup.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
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
    /** The HTTP client quotes a header that it rejects, and both values are sent in headers. */
    public S3Access {
      checkArgument(
          CharMatcher.javaIsoControl().matchesNoneOf(accessKeyId + sessionToken),
          "the S3 access key ID or session token has a line break or another control character");
    }

    /** Omits the credentials, which must stay out of logs. */
    @Override
    public String toString() {
      return endpoint;
    }
  }
}
