package dev.skipline.benchmark.compare;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A Node.js process that embeds ClickHouse or DuckDB. peers/server.mjs defines the protocol. */
final class PeerProcess implements AutoCloseable {
  private final Process process;
  private final Writer requests;
  private final AtomicLong nextRequestId = new AtomicLong();
  private final Map<Long, CompletableFuture<String>> pendingReplies = new ConcurrentHashMap<>();

  PeerProcess(String engineName, Path dataDirectory, Path packageDirectory, int sessionCount)
      throws IOException, InterruptedException {
    installPackages(packageDirectory);
    ProcessBuilder builder =
        new ProcessBuilder(
            "node",
            packageDirectory.resolve("server.mjs").toString(),
            engineName,
            dataDirectory.toString(),
            Integer.toString(sessionCount));
    builder.environment().put("UV_THREADPOOL_SIZE", Integer.toString(sessionCount));
    builder.environment().put("TZ", "UTC");
    process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    requests = process.outputWriter(UTF_8);
    Thread.ofPlatform().daemon().start(this::readReplies);
  }

  List<List<@Nullable String>> executeSql(String sql, boolean useCache)
      throws IOException, SQLException {
    long id = nextRequestId.incrementAndGet();
    CompletableFuture<String> pendingReply = new CompletableFuture<>();
    pendingReplies.put(id, pendingReply);
    String request =
        JsonMapper.shared().writeValueAsString(Map.of("id", id, "sql", sql, "useCache", useCache));
    synchronized (requests) {
      requests.append(request).append('\n').flush();
    }
    JsonNode reply = JsonMapper.shared().readTree(pendingReply.join());
    if (reply.isString()) {
      throw new SQLException(reply.asString() + "\n    " + sql);
    }
    List<List<@Nullable String>> rows = new ArrayList<>();
    for (JsonNode values : reply) {
      List<@Nullable String> row = new ArrayList<>();
      values.forEach(value -> row.add(value.isNull() ? null : value.asString()));
      rows.add(row);
    }
    return rows;
  }

  double getCpuSeconds() {
    return Engine.getCpuSeconds(process.toHandle());
  }

  @Override
  public void close() throws IOException {
    requests.close();
    process.onExit().join();
  }

  private void readReplies() {
    try (BufferedReader replies = process.inputReader(UTF_8)) {
      replies
          .lines()
          .map(line -> line.split(" ", 2))
          .forEach(fields ->
              requireNonNull(pendingReplies.remove(Long.valueOf(fields[0]))).complete(fields[1]));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      pendingReplies.values().forEach(reply -> reply.complete("\"the peer process has exited\""));
    }
  }

  private static void installPackages(Path directory) throws IOException, InterruptedException {
    Path manifest = Files.createDirectories(directory).resolve("package.json");
    // npm writes this file last. With it, a copied directory works where there is no registry.
    boolean wasInstalled =
        Files.exists(directory.resolve("node_modules/.package-lock.json"))
            && Files.exists(manifest);
    String installedManifest = wasInstalled ? Files.readString(manifest) : "";
    for (String name : List.of("package.json", "server.mjs")) {
      try (InputStream resource =
          requireNonNull(PeerProcess.class.getResourceAsStream("/peers/" + name))) {
        Files.copy(resource, directory.resolve(name), StandardCopyOption.REPLACE_EXISTING);
      }
    }
    if (Files.readString(manifest).equals(installedManifest)) {
      return;
    }
    Process npm =
        new ProcessBuilder("npm", "install", "--loglevel=error", "--no-audit", "--no-fund")
            .directory(directory.toFile())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    if (npm.waitFor() != 0) {
      throw new IOException("npm install failed in " + directory);
    }
  }
}
