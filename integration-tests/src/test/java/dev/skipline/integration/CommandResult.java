package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** The outcome of a finished process. */
public record CommandResult(int exitStatus, String output, String errors) {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  public static CommandResult run(String... command) throws IOException, InterruptedException {
    return run(new ProcessBuilder(command), "");
  }

  /** Runs a process to its end with {@code input} as its standard input. */
  public static CommandResult run(ProcessBuilder builder, String input)
      throws IOException, InterruptedException {
    Path inputFile = Files.writeString(Files.createTempFile("skipline", ".in"), input);
    Path outputFile = Files.createTempFile("skipline", ".out");
    Path errorFile = Files.createTempFile("skipline", ".err");
    Process process =
        builder
            .redirectInput(inputFile.toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
    try {
      assertThat(process.waitFor(TIMEOUT))
          .as("%s exits within %s", builder.command().getFirst(), TIMEOUT)
          .isTrue();
      return new CommandResult(
          process.exitValue(), Files.readString(outputFile), Files.readString(errorFile));
    } finally {
      process.destroyForcibly();
      for (Path file : List.of(inputFile, outputFile, errorFile)) {
        Files.delete(file);
      }
    }
  }

  /** Runs what {@code bin/skipline} runs, on the test class path. */
  public static CommandResult runSkipline(String... arguments)
      throws IOException, InterruptedException {
    return run(buildSkiplineCommand(arguments), "");
  }

  public static ProcessBuilder buildSkiplineCommand(String... arguments) {
    boolean isBenchmark = Set.of("generate", "bench", "demo").contains(arguments[0]);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // Client commands run without the module, because the JVM prints a warning for it.
    if (isBenchmark || arguments[0].equals("server")) {
      command.add("--add-modules=jdk.incubator.vector");
    }
    command.addAll(StartupOptions.VALUE);
    Collections.addAll(
        command,
        "--enable-native-access=ALL-UNNAMED",
        "-XX:+UseSerialGC",
        "-Xmx1g",
        "-cp",
        System.getProperty("java.class.path"),
        isBenchmark ? "dev.skipline.benchmark.BenchmarkMain" : "dev.skipline.cli.Main");
    Collections.addAll(command, arguments);
    return new ProcessBuilder(command);
  }

  /** Asserts an exit status of 0 and returns the standard output. */
  public String assertSuccess() {
    assertThat(exitStatus).as("exit status; output:%n%s%n%s", output, errors).isZero();
    return output;
  }
}
