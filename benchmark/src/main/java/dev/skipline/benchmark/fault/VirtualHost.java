package dev.skipline.benchmark.fault;

import static java.util.Objects.requireNonNull;

import dev.skipline.cli.Main;
import dev.skipline.server.node.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A server process with its own network namespace, disk and wall clock. */
final class VirtualHost {
  private final String name;
  private final Role role;
  private final String zone;
  private final String address;
  private final Path directory;
  private final VirtualDisk disk;
  private @Nullable Process process;

  VirtualHost(Role role, String name, String zone, Path outputDirectory, VirtualNetwork network)
      throws IOException {
    this.role = role;
    this.name = name;
    this.zone = zone;
    address = network.addHost(name);
    directory = outputDirectory.resolve(name);
    disk = new VirtualDisk(directory.resolve("data"), directory.resolve("snapshot"));
    setClockOffset(0);
  }

  Role getRole() {
    return role;
  }

  String getZone() {
    return zone;
  }

  String getAddress() {
    return address;
  }

  String getName() {
    return name;
  }

  VirtualDisk getDisk() {
    return disk;
  }

  /** Does nothing if the process is running. */
  void startProcess(String catalogAddresses, int heapMebibytes, Map<String, String> secrets)
      throws IOException {
    if (isRunning()) {
      return;
    }
    Files.deleteIfExists(directory.resolve("ready"));
    List<String> command = new ArrayList<>(List.of("ip", "netns", "exec", name));
    command.addAll(
        JavaCommands.buildCommand(
            List.of(
                "-Xmx" + heapMebibytes + "m",
                "-XX:ActiveProcessorCount=2",
                "-XX:TieredStopAtLevel=" + (role == Role.CATALOG ? 1 : 4),
                role == Role.BROKER ? "-XX:+UseZGC" : "-XX:+UseG1GC",
                "-XX:-UsePerfData",
                "-ea:dev.skipline..."),
            Main.class));
    Collections.addAll(
        command,
        "server",
        "--role=" + role,
        "--data-directory=" + disk.getDirectory(),
        "--zone=" + zone,
        "--bind-host=" + address,
        "--catalog=" + catalogAddresses,
        "--sql-port=" + VirtualCluster.SQL_PORT,
        "--ready-file=" + directory.resolve("ready"));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("server.log").toFile()));
    builder.environment().putAll(secrets);
    builder
        .environment()
        .putAll(
            Map.of(
                // The dynamic linker expands $LIB.
                "LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1",
                "FAKETIME_TIMESTAMP_FILE", directory.resolve("clock-offset").toString(),
                "FAKETIME_CACHE_DURATION", "1",
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                "NO_FAKE_STAT", "1"));
    process = builder.start();
  }

  boolean isRunning() {
    return process != null && process.isAlive();
  }

  boolean isReady() {
    return isRunning() && Files.exists(directory.resolve("ready"));
  }

  /** Whether the process has exited without being killed. */
  boolean hasCrashed() {
    return process != null && !process.isAlive();
  }

  /** Sends SIGKILL to all the hosts before it waits for any. */
  static void killProcesses(List<VirtualHost> hosts) {
    List<VirtualHost> running = hosts.stream().filter(VirtualHost::isRunning).toList();
    running.forEach(host -> requireNonNull(host.process).destroyForcibly());
    for (VirtualHost host : running) {
      requireNonNull(host.process).onExit().join();
      host.process = null;
    }
  }

  void sendSignal(String signal) throws IOException {
    if (process != null && process.isAlive()) {
      Subprocesses.runProgram("sh", "-c", "kill -" + signal + " " + process.pid());
    }
  }

  /** Sets the soft limit of the process's open files, and returns the previous one. */
  String limitOpenFiles(String limit) throws IOException {
    if (process == null || !process.isAlive()) {
      return limit;
    }
    String limits = Files.readString(Path.of("/proc", Long.toString(process.pid()), "limits"));
    Subprocesses.runProgram("prlimit", "--pid", process.pid(), "--nofile=" + limit + ":");
    return limits.replaceFirst("(?s).*Max open files +(\\w+).*", "$1");
  }

  /** Shifts the wall clock within a second; the monotonic clock is unaffected. */
  void setClockOffset(long seconds) throws IOException {
    Path temporary =
        Files.writeString(directory.resolve("clock-offset.new"), "%+d\n".formatted(seconds));
    Files.move(temporary, directory.resolve("clock-offset"), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public String toString() {
    return name;
  }
}
