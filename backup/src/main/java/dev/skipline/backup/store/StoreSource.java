package dev.skipline.backup.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import dev.skipline.backup.store.StoreLocation.S3Access;
import dev.skipline.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;

/** A store as a command names it. Temporary credentials are renewed while the command runs. */
public final class StoreSource {
  private final String url;
  private final @Nullable Supplier<S3Access> getAccess;

  private StoreSource(String url, @Nullable Supplier<S3Access> getAccess) {
    this.url = url;
    this.getAccess = getAccess;
  }

  public static StoreSource of(StoreLocation location) {
    S3Access access = location.access();
    return new StoreSource(location.url(), access == null ? null : () -> access);
  }

  /**
   * Parses a directory or an {@code s3://} URL. Credentials, and an {@code endpoint} or {@code
   * region} that is null, come from the environment variables or the profile of AWS. There is no
   * default endpoint, and no metadata service is asked.
   */
  public static StoreSource parse(String text, @Nullable String endpoint, @Nullable String region) {
    if (!isS3Url(text)) {
      checkArgument(!text.contains("://"), "a URL must have the form s3://bucket/prefix");
      return new StoreSource(Path.of(text).toAbsolutePath().normalize().toString(), null);
    }
    String server =
        Stream.of(endpoint, System.getenv("AWS_ENDPOINT_URL_S3"), System.getenv("AWS_ENDPOINT_URL"))
            .map(Strings::emptyToNull)
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow(() ->
                new IllegalArgumentException(
                    "pass --s3-endpoint or set AWS_ENDPOINT_URL, such as https://s3.eu-west-1.amazonaws.com"));
    // The message omits the text, which may hold a password.
    checkArgument(
        server.matches("https?://[^@/?#\\s]+(/[^@?#\\s]*)?"),
        "the S3 endpoint must have the form https://host:port");
    String regionName = region != null ? region : findRegion();
    AwsCredentialsProvider provider =
        AwsCredentialsProviderChain.of(
            EnvironmentVariableCredentialsProvider.create(), ProfileCredentialsProvider.create());
    return new StoreSource(text, () -> resolveAccess(server, regionName, provider));
  }

  private static boolean isS3Url(String text) {
    return text.startsWith(S3Store.SCHEME);
  }

  public StoreLocation resolveLocation() {
    return new StoreLocation(url, getAccess == null ? null : getAccess.get());
  }

  public ObjectStore openStore() {
    return getAccess == null ? new DirectoryStore(Path.of(url)) : new S3Store(url, getAccess);
  }

  /** Creates a missing directory, but not its parent, with no access for other users. */
  public void createDirectory() throws IOException {
    if (getAccess == null && !Files.isDirectory(Path.of(url))) {
      Files.createDirectory(
          Path.of(url),
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwxrwx---")));
      DurableFiles.syncPath(Path.of(url, ".."));
    }
  }

  private static String findRegion() {
    try {
      return new AwsRegionProviderChain(
              new SystemSettingsRegionProvider(), new AwsProfileRegionProvider())
          .getRegion()
          .id();
    } catch (SdkException _) {
      return Region.US_EAST_1.id();
    }
  }

  private static S3Access resolveAccess(
      String endpoint, String region, AwsCredentialsProvider provider) {
    AwsCredentials credentials;
    try {
      credentials = provider.resolveCredentials();
    } catch (SdkException _) {
      // The cause may quote the output of a credential_process.
      throw new IllegalArgumentException(
          "no S3 credentials were found; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE");
    }
    return new S3Access(
        endpoint,
        region,
        credentials.accessKeyId(),
        credentials.secretAccessKey(),
        credentials instanceof AwsSessionCredentials session ? session.sessionToken() : null);
  }
}
