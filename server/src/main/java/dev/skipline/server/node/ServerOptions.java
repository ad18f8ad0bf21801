package dev.skipline.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.core.auth.ScramVerifier;
import dev.skipline.core.schema.User;
import dev.skipline.engine.spill.SpillPolicy;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.NodeConfig;
import dev.skipline.storage.disk.DiskLimits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the {@code server} command. Secrets come from files or the environment. */
final class ServerOptions {

  @Option(
      names = "--role",
      required = true,
      paramLabel = "ROLE",
      description = "${COMPLETION-CANDIDATES}.")
  Role role;

  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIR",
      description = "This node's own directory.")
  Path dataDirectory;

  @Mixin CatalogAccess catalogAccess;

  @Option(
      names = "--bind-host",
      paramLabel = "HOST",
      description = "The interface to listen on. Default: ${DEFAULT-VALUE}.")
  String bindHost = "127.0.0.1";

  @Option(
      names = "--advertised-host",
      paramLabel = "HOST",
      description = "The name that other nodes connect to. Default: the bind host.")
  @Nullable String advertisedHost;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The node-to-node port. Default: ${DEFAULT-VALUE}.")
  int port = CatalogAccess.DEFAULT_PORT;

  @Option(
      names = "--advertised-port",
      paramLabel = "P",
      description = "The port that other nodes connect to. Default: --port.")
  int advertisedPort;

  @Option(
      names = "--http-port",
      paramLabel = "P",
      description =
          "Health and metrics; on a broker also the query API and the console. Default: --port + 1.")
  int httpPort;

  @Option(
      names = "--sql-port",
      paramLabel = "P",
      description = "A broker's PostgreSQL port. Default: ${DEFAULT-VALUE}.")
  int sqlPort = 5433;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description =
          "The failure domain; replicas go to different zones. Default: ${DEFAULT-VALUE}.")
  String zone = "default";

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description =
          "For catalog members, the copies kept of each file in a new cluster; `admin set-replicas` changes it later. Default: ${DEFAULT-VALUE}.")
  int replicaCount = 3;

  @Option(
      names = "--admin-password-file",
      paramLabel = "FILE",
      description =
          "For catalog members, the initial password of the user admin. Default: the SKIPLINE_ADMIN_PASSWORD environment variable.")
  @Nullable Path adminPasswordFile;

  @Option(
      names = "--metrics-token-file",
      paramLabel = "FILE",
      description =
          "The bearer token of /metrics. Default: the SKIPLINE_METRICS_TOKEN environment variable.")
  @Nullable Path metricsTokenFile;

  @Option(
      names = "--tls-certificate-file",
      paramLabel = "FILE",
      description =
          "A PEM certificate chain. With it, PostgreSQL and HTTP clients must use TLS. Default: on a broker that listens beyond loopback, a generated certificate.")
  @Nullable Path tlsCertificateFile;

  @Option(
      names = "--tls-key-file",
      paramLabel = "FILE",
      description = "The certificate's private key, as unencrypted PKCS #8 PEM.")
  @Nullable Path tlsKeyFile;

  @Option(
      names = "--tls-terminated-by-proxy",
      description =
          "Serves clients without TLS beyond loopback, for a broker that only a TLS proxy can reach.")
  boolean isTlsTerminatedByProxy;

  @Option(
      names = "--max-connections",
      paramLabel = "N",
      description = "A broker's limit on PostgreSQL sessions. Default: ${DEFAULT-VALUE}.")
  int maxConnections = 5000;

  @Option(
      names = "--disk-reads-per-second",
      paramLabel = "N",
      description = "The reads per second that a storage node stays below. Default: no limit.")
  int diskReadsPerSecond;

  @Option(
      names = "--disk-mib-per-second",
      paramLabel = "N",
      description = "The MiB per second that a storage node's reads stay below. Default: no limit.")
  int diskMebibytesPerSecond;

  @Option(
      names = "--warm-up-seconds",
      paramLabel = "N",
      description =
          "The longest time for which a restarted broker or storage node replays recent requests before it reports ready. With 0 it stores none. Default: ${DEFAULT-VALUE}.")
  int warmUpSeconds = 30;

  @Option(
      names = "--query-log-days",
      paramLabel = "N",
      description = "How long a broker keeps its query log. Default: ${DEFAULT-VALUE}.")
  int queryLogDays = 90;

  @Option(
      names = "--query-log-mib",
      paramLabel = "N",
      description = "A broker's disk space for its query log. Default: ${DEFAULT-VALUE}.")
  int queryLogMebibytes = 102_400;

  @Option(
      names = "--spill-quota-mib",
      paramLabel = "N",
      description =
          "The disk space for the intermediate results of queries; 0 disables spilling. Default: a fifth of the data directory's file system.")
  @Nullable Integer spillQuotaMebibytes;

  @Option(
      names = "--login-timeout",
      paramLabel = "SECONDS",
      description =
          "The time a client has to log in or to send an HTTP request. Default: ${DEFAULT-VALUE}.")
  int loginTimeoutSeconds = 30;

  @Option(
      names = "--stall-timeout",
      paramLabel = "SECONDS",
      description =
          "The time an unfinished statement waits for its client, and the limit on an HTTP response. Default: ${DEFAULT-VALUE}.")
  int stallTimeoutSeconds = 3600;

  @Option(
      names = "--ready-file",
      paramLabel = "FILE",
      description = "A file to create once the node is serving.")
  @Nullable Path readyFile;

  Duration getWarmUpLimit() {
    return Duration.ofSeconds(warmUpSeconds);
  }

  NodeConfig createNodeConfig() throws IOException {
    checkArgument(replicaCount > 0, "--replicas must be positive, not %s", replicaCount);
    checkArgument(
        stallTimeoutSeconds > 0, "--stall-timeout must be positive, not %s", stallTimeoutSeconds);
    checkArgument(maxConnections > 0, "--max-connections must be positive, not %s", maxConnections);
    checkArgument(
        warmUpSeconds >= 0, "--warm-up-seconds must not be negative, not %s", warmUpSeconds);
    checkArgument(queryLogDays > 0, "--query-log-days must be positive, not %s", queryLogDays);
    checkArgument(
        queryLogMebibytes > 0, "--query-log-mib must be positive, not %s", queryLogMebibytes);
    checkArgument(
        loginTimeoutSeconds > 0, "--login-timeout must be positive, not %s", loginTimeoutSeconds);
    checkArgument(
        advertisedHost != null || !Set.of("0.0.0.0", "::").contains(bindHost),
        "--bind-host %s needs --advertised-host",
        bindHost);

    NodeAddress address =
        new NodeAddress(
            Objects.requireNonNullElse(advertisedHost, bindHost),
            advertisedPort != 0 ? advertisedPort : port);
    List<NodeAddress> members = catalogAccess.listMembers();
    checkArgument(
        role != Role.CATALOG || members.contains(address),
        "--catalog %s must include this member's address %s",
        members,
        address);
    return new NodeConfig(
        dataDirectory, bindHost, port, address, members, zone, catalogAccess.readClusterSecret());
  }

  DiskLimits getDiskLimits() {
    return new DiskLimits(diskReadsPerSecond, (long) diskMebibytesPerSecond << 20);
  }

  /** The data directory must exist. */
  SpillSpace createSpillSpace() {
    checkArgument(
        spillQuotaMebibytes == null || spillQuotaMebibytes >= 0,
        "--spill-quota-mib must not be negative, not %s",
        spillQuotaMebibytes);
    return new SpillSpace(
        dataDirectory.resolve("spill"),
        spillQuotaMebibytes == null
            ? dataDirectory.toFile().getTotalSpace() / SpillPolicy.DEFAULT_QUOTA_DIVISOR
            : (long) spillQuotaMebibytes << 20);
  }

  User createAdminUser() throws IOException {
    String password = CatalogAccess.readSecret(adminPasswordFile, "SKIPLINE_ADMIN_PASSWORD");
    checkArgument(
        !password.isEmpty(),
        "a catalog member needs --admin-password-file or SKIPLINE_ADMIN_PASSWORD");
    return new User(
        ServerCommand.ADMIN_USER,
        0,
        ScramVerifier.create(password).format(),
        Set.of(User.Privilege.ADMIN));
  }

  /** Returns an empty string if no token is configured. */
  String readMetricsToken() throws IOException {
    return CatalogAccess.readSecret(metricsTokenFile, "SKIPLINE_METRICS_TOKEN");
  }

  InetSocketAddress getHttpAddress() {
    return new InetSocketAddress(bindHost, httpPort != 0 ? httpPort : port + 1);
  }

  Duration getStallTimeout() {
    return Duration.ofSeconds(stallTimeoutSeconds);
  }

  Duration getLoginTimeout() {
    return Duration.ofSeconds(loginTimeoutSeconds);
  }

  @Nullable SSLContext loadClientTlsContext() throws IOException {
    if (tlsCertificateFile == null && tlsKeyFile == null) {
      boolean needsTls =
          role == Role.BROKER
              && !isTlsTerminatedByProxy
              && !InetAddress.getByName(bindHost).isLoopbackAddress();
      return needsTls
          ? ClientTls.loadGeneratedContext(
              dataDirectory, Objects.requireNonNullElse(advertisedHost, bindHost))
          : null;
    }
    checkArgument(
        !isTlsTerminatedByProxy, "--tls-terminated-by-proxy excludes --tls-certificate-file");
    if (tlsCertificateFile == null || tlsKeyFile == null) {
      throw new IllegalArgumentException(
          "--tls-certificate-file and --tls-key-file need each other");
    }
    return ClientTls.loadContext(tlsCertificateFile, tlsKeyFile);
  }
}
