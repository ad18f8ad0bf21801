package dev.skipline.integration;

import static org.awaitility.Awaitility.await;

import dev.skipline.backup.store.ObjectStore;
import dev.skipline.backup.store.StoreLocation;
import dev.skipline.backup.store.StoreSource;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A MinIO process on the loopback interface, with one bucket and random credentials. */
final class TestS3Server implements AutoCloseable {
  static final String BUCKET_URL = "s3://bucket";
  private static final String REGION = "us-east-1";

  private final String accessKeyId = "key" + UUID.randomUUID().toString().substring(24);
  private final String secretAccessKey = UUID.randomUUID().toString();
  private final PortBlock ports = PortBlock.reserve();
  private final Path directory = Files.createTempDirectory("skipline-s3-");
  private final Process process;

  TestS3Server() throws IOException {
    // MinIO adopts the directories that it finds as buckets.
    Path dataDirectory = Files.createDirectories(directory.resolve("data/bucket")).getParent();
    ProcessBuilder builder =
        new ProcessBuilder(
                "minio",
                "server",
                "--quiet",
                "--address=127.0.0.1:" + ports.getFirstPort(),
                "--certs-dir=" + directory.resolve("certificates"),
                dataDirectory.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER", accessKeyId,
                "MINIO_ROOT_PASSWORD", secretAccessKey,
                "MINIO_BROWSER", "off",
                "MINIO_UPDATE", "off",
                "MINIO_CI_CD", "on",
                "GOMAXPROCS", "2"));
    process = builder.start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    try (ObjectStore store = createSource(BUCKET_URL).openStore()) {
      await()
          .atMost(Duration.ofMinutes(2))
          .ignoreExceptions()
          .until(() -> store.listObjects("").isEmpty());
    }
  }

  StoreSource createSource(String url) {
    var access =
        new StoreLocation.S3Access(getEndpoint(), REGION, accessKeyId, secretAccessKey, null);
    return StoreSource.of(new StoreLocation(url, access));
  }

  S3Client createClient() {
    return S3Client.builder()
        .endpointOverride(URI.create(getEndpoint()))
        .forcePathStyle(true)
        .defaultsMode(DefaultsMode.STANDARD)
        .region(Region.of(REGION))
        .credentialsProvider(() -> AwsBasicCredentials.create(accessKeyId, secretAccessKey))
        .httpClientBuilder(UrlConnectionHttpClient.builder())
        .build();
  }

  boolean containsCredentials(byte[] content) {
    String text = new String(content, StandardCharsets.ISO_8859_1);
    return text.contains(accessKeyId) || text.contains(secretAccessKey);
  }

  /** Returns a {@code skipline} command that knows this server and no other. */
  private ProcessBuilder buildCommand(String... arguments) {
    ProcessBuilder builder = CommandResult.buildSkiplineCommand(arguments);
    builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    builder
        .environment()
        .putAll(
            Map.of(
                "AWS_ENDPOINT_URL", getEndpoint(),
                "AWS_REGION", REGION,
                "AWS_ACCESS_KEY_ID", accessKeyId,
                "AWS_SECRET_ACCESS_KEY", secretAccessKey,
                "AWS_EC2_METADATA_DISABLED", "true"));
    return builder;
  }

  CommandResult runSkipline(String... arguments) throws IOException, InterruptedException {
    return CommandResult.run(buildCommand(arguments), "");
  }

  private String getEndpoint() {
    return "http://127.0.0.1:" + ports.getFirstPort();
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      process.destroyForcibly().onExit().join();
      TestCluster.deleteRecursively(directory);
    }
  }
}
