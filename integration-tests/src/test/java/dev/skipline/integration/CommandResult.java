package dev.skipline.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.cli.CommandLines;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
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

  /** Runs a subcommand of {@code command} in this process, which saves the start of a JVM. */
  static CommandResult runInProcess(Object command, String... arguments) {
    PrintStream originalOutput = System.out;
    PrintStream originalErrors = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    System.setOut(new PrintStream(output, true, UTF_8));
    System.setErr(new PrintStream(errors, true, UTF_8));
    try {
      int exitStatus = CommandLines.execute(command, arguments);
      return new CommandResult(exitStatus, output.toString(UTF_8), errors.toString(UTF_8));
    } finally {
      System.setOut(originalOutput);
      System.setErr(originalErrors);
    }
  }

  public static ProcessBuilder buildSkiplineCommand(String... arguments) {
    boolean isBenchmark = Set.of("generate", "bench", "demo").contains(arguments[0]);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // Client commands run without the module, because the JVM prints a warning for it.
    if (isBenchmark || arguments[0].equals("server")) {
      command.add("--add-modules=jdk.incubator.vector");
      command.addAll(StartupOptions.DELAYED_COMPILATION);
    } else {
      command.add(StartupOptions.C1_ONLY);
    }
    command.addAll(StartupOptions.CLASS_ARCHIVE);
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
