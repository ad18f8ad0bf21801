package dev.skipline.cli.client;

import dev.skipline.backup.store.StoreSource;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for {@code s3://} URLs. Credentials have none, which keeps them out of histories. */
public final class S3Options {
  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      description = "The S3 server. Default: AWS_ENDPOINT_URL.")
  private @Nullable String endpoint;

  @Option(
      names = "--s3-region",
      paramLabel = "NAME",
      description =
          "The bucket's region. Default: AWS_REGION, that of the AWS profile, or us-east-1.")
  private @Nullable String region;

  public StoreSource parseLocation(String location) {
    return StoreSource.parse(location, endpoint, region);
  }
}
