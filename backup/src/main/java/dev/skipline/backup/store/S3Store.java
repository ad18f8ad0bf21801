package dev.skipline.backup.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import dev.skipline.backup.store.StoreLocation.S3Access;
import dev.skipline.core.error.SqlException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** Objects below a prefix of an S3-compatible bucket. No message of it has a credential. */
final class S3Store implements ObjectStore {
  static final String SCHEME = "s3://";
  private static final Pattern URL_FORMAT = Pattern.compile("s3://([\\w.-]+)(?:/(.*?)/*)?");
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(60);

  private static final int MAX_SMALL_OBJECT_BYTES = 64 << 10;
  private static final Set<Integer> TRANSIENT_STATUSES = Set.of(408, 429, 500, 502, 503, 504);

  private final String bucket;

  /** Empty, or with a final slash. */
  private final String prefix;

  private final S3Client client;

  /** Whether the server has answered a deletion with a delete marker. */
  private volatile boolean isVersioned;

  /** Whether an upload has succeeded only with a digest, as Object Lock requires. */
  private volatile boolean requiresDigest;

  S3Store(String url, Supplier<S3Access> getAccess) {
    Matcher matcher = URL_FORMAT.matcher(url);
    checkArgument(matcher.matches(), "an S3 URL must have the form s3://bucket/prefix");
    bucket = matcher.group(1);
    String path = requireNonNullElse(matcher.group(2), "");
    prefix = path.isEmpty() ? "" : path + "/";
    S3Access access = getAccess.get();
    client =
        S3Client.builder()
            .endpointOverride(URI.create(access.endpoint()))
            .forcePathStyle(true)
            // The mode "auto" of the environment would ask the instance metadata service.
            .defaultsMode(DefaultsMode.STANDARD)
            .region(Region.of(access.region()))
            .credentialsProvider(() -> createCredentials(getAccess.get()))
            // Many compatible servers lack these checksums, and stored files have their own.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .connectionTimeout(CONNECT_TIMEOUT)
                    .socketTimeout(SOCKET_TIMEOUT))
            .build();
  }

  @Override
  public void putObject(String key, long byteCount, Supplier<InputStream> openContent)
      throws IOException {
    // The digest costs a second read. A refusal of a large body can look like a lost connection.
    boolean isLarge = byteCount > MAX_SMALL_OBJECT_BYTES;
    if (isLarge && !requiresDigest) {
      try {
        sendObject(key, byteCount, openContent, null);
        return;
      } catch (IOException failure) {
        if (failure instanceof TransientStoreException error && error.isFromServer()) {
          throw failure;
        }
      }
    }
    sendObject(key, byteCount, openContent, computeDigest(openContent));
    requiresDigest = requiresDigest || isLarge;
  }

  private void sendObject(
      String key, long byteCount, Supplier<InputStream> openContent, @Nullable String digest)
      throws IOException {
    RequestBody body =
        RequestBody.fromContentProvider(openContent::get, byteCount, "application/octet-stream");
    callServer(
        key,
        () ->
            client.putObject(
                request -> request.bucket(bucket).key(prefix + key).contentMD5(digest), body));
  }

  private static String computeDigest(Supplier<InputStream> openContent) throws IOException {
    try (InputStream input = openContent.get()) {
      return Md5Utils.md5AsBase64(input);
    }
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    InputStream body =
        callServer(
            key, () -> client.getObject(request -> request.bucket(bucket).key(prefix + key)));
    return new FilterInputStream(body) {
      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        try {
          return super.read(target, offset, length);
        } catch (IOException failure) {
          throw new TransientStoreException(
              getUrl(key) + ": " + failure.getMessage(), true, failure);
        }
      }
    };
  }

  @Override
  public List<Entry> listObjects(String directoryKey) throws IOException {
    return listObjects(directoryKey, () -> {});
  }

  @Override
  public List<Entry> listObjects(String directoryKey, Runnable reportProgress) throws IOException {
    return callServer(
        directoryKey,
        () ->
            client
                .listObjectsV2Paginator(
                    request -> request.bucket(bucket).prefix(prefix + directoryKey))
                .stream()
                .flatMap(page -> {
                  checkPage(page.isTruncated(), page.nextContinuationToken());
                  reportProgress.run();
                  return page.contents().stream();
                })
                .filter(object -> !object.key().endsWith("/"))
                .map(object ->
                    new Entry(
                        object.key().substring(prefix.length()),
                        object.size(),
                        object.lastModified()))
                .toList());
  }

  @Override
  public void deleteObject(String key) throws IOException {
    DeleteObjectResponse response =
        callServer(
            key, () -> client.deleteObject(request -> request.bucket(bucket).key(prefix + key)));
    if (Boolean.TRUE.equals(response.deleteMarker())) {
      isVersioned = true;
    }
  }

  @Override
  public boolean keepsVersions() {
    return isVersioned;
  }

  @Override
  public List<Version> listDeletedVersions(String directoryKey, Runnable reportProgress)
      throws IOException {
    List<ListObjectVersionsResponse> pages =
        callServer(
            directoryKey,
            () ->
                client
                    .listObjectVersionsPaginator(
                        request -> request.bucket(bucket).prefix(prefix + directoryKey))
                    .stream()
                    .peek(page -> checkPage(page.isTruncated(), page.nextKeyMarker()))
                    .peek(_ -> reportProgress.run())
                    .toList());
    List<Version> versions = new ArrayList<>();
    Set<String> deletedKeys = new HashSet<>();
    for (ListObjectVersionsResponse page : pages) {
      for (ObjectVersion version : page.versions()) {
        versions.add(
            new Version(version.key().substring(prefix.length()), version.versionId(), false));
      }
      for (DeleteMarkerEntry marker : page.deleteMarkers()) {
        String key = marker.key().substring(prefix.length());
        versions.add(new Version(key, marker.versionId(), true));
        if (Boolean.TRUE.equals(marker.isLatest())) {
          deletedKeys.add(key);
        }
      }
    }
    versions.removeIf(version -> !deletedKeys.contains(version.key()));
    return versions;
  }

  @Override
  public void deleteVersion(Version version) throws IOException {
    callServer(
        version.key(),
        () ->
            client.deleteObject(request ->
                request.bucket(bucket).key(prefix + version.key()).versionId(version.id())));
  }

  /** The SDK takes any response without a next position, even an empty one, for the last page. */
  private static void checkPage(@Nullable Boolean isTruncated, @Nullable String nextPosition) {
    if (isTruncated == null || (isTruncated && Strings.isNullOrEmpty(nextPosition))) {
      throw SdkClientException.create("the server answered with an incomplete listing");
    }
  }

  private String getUrl(String key) {
    return SCHEME + bucket + "/" + prefix + key;
  }

  @Override
  public void close() {
    client.close();
  }

  private <T> T callServer(String key, Supplier<T> call) throws IOException {
    try {
      return call.get();
    } catch (NoSuchKeyException _) {
      throw new NoSuchFileException(getUrl(key));
    } catch (S3Exception failure) {
      // The server's own message may quote the access key.
      String errorCode = requireNonNullElse(failure.awsErrorDetails().errorCode(), "no error code");
      String message =
          "%s: the server answered with status %d (%s)"
              .formatted(getUrl(key), failure.statusCode(), errorCode);
      throw TRANSIENT_STATUSES.contains(failure.statusCode())
              || failure.isThrottlingException()
              || errorCode.equals("RequestTimeout")
          ? new TransientStoreException(message, true, null)
          : new IOException(message);
    } catch (SdkException | UncheckedIOException failure) {
      if (Throwables.getRootCause(failure) instanceof SqlException contentFailure) {
        throw contentFailure;
      }
      String message = getUrl(key) + ": " + failure.getMessage();
      throw Throwables.getRootCause(failure) instanceof IOException
          ? new TransientStoreException(message, false, failure)
          : new IOException(message, failure);
    }
  }

  private static AwsCredentials createCredentials(S3Access access) {
    return access.sessionToken() == null
        ? AwsBasicCredentials.create(access.accessKeyId(), access.secretAccessKey())
        : AwsSessionCredentials.create(
            access.accessKeyId(), access.secretAccessKey(), access.sessionToken());
  }
}
