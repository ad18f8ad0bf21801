package dev.skipline.integration.differential;

import dev.skipline.integration.CommandResult;
import dev.skipline.integration.PortBlock;
import dev.skipline.integration.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;

/**
 * A PostgreSQL server with the C collation in a temporary directory. Its programs must be on the
 * PATH.
 */
public final class PostgresServer implements AutoCloseable {
  /** PostgreSQL refuses to run as root. */
  private static final String UNPRIVILEGED_USER = "nobody";

  private final PortBlock ports = PortBlock.reserve();
  private final Path directory = Files.createTempDirectory("skipline-postgres-");
  private final String password = UUID.randomUUID().toString();
  private final boolean isRoot = System.getProperty("user.name").equals("root");
  private final Thread shutdownHook = new Thread(this::destroyServer);

  public PostgresServer() throws IOException, InterruptedException {
    Path passwordFile = Files.writeString(directory.resolve("password"), password);
    if (isRoot) {
      var owner =
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName(UNPRIVILEGED_USER);
      Files.setOwner(passwordFile, owner);
      Files.setOwner(directory, owner);
    }
    runProgram(
        "initdb",
        "--username=oracle",
        "--auth=scram-sha-256",
        "--pwfile=password",
        "--locale=C",
        "--encoding=UTF8",
        "--no-sync");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    runProgram(
        "pg_ctl",
        "start",
        "--log=server.log",
        "--options=-h 127.0.0.1 -k '' -F -c jit=off -c max_parallel_workers_per_gather=0 -c work_mem=32MB -p "
            + ports.getFirstPort());
  }

  public Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + ports.getFirstPort() + "/postgres", "oracle", password);
  }

  @Override
  public void close() {
    if (Runtime.getRuntime().removeShutdownHook(shutdownHook)) {
      destroyServer();
    }
  }

  private void destroyServer() {
    try (ports) {
      runProgram("pg_ctl", "stop", "--mode=immediate");
      TestCluster.deleteRecursively(directory);
    } catch (IOException | InterruptedException failure) {
      throw new IllegalStateException(
          "cannot destroy the PostgreSQL server in " + directory, failure);
    }
  }

  private void runProgram(String... arguments) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            isRoot
                ? List.of(
                    "setpriv", "--reuid=" + UNPRIVILEGED_USER, "--regid=nogroup", "--clear-groups")
                : List.of());
    Collections.addAll(command, arguments);
    command.add("--pgdata=data");
    CommandResult.run(new ProcessBuilder(command).directory(directory.toFile()), "")
        .assertSuccess();
  }
}
