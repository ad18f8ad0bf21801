package dev.skipline.benchmark.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Runs external programs. */
public final class Subprocesses {
  private Subprocesses() {}

  /**
   * Runs a program and returns its output; a non-zero exit status is an IOException with its
   * output.
   */
  public static String runProgram(Object... arguments) throws IOException {
    List<String> command = Stream.of(arguments).map(Object::toString).toList();
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(String.join(" ", command) + " failed: " + output.strip());
    }
    return output;
  }
}
