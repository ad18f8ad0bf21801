package dev.skipline.benchmark.fault;

import dev.skipline.cli.local.JvmOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Builds the command lines of child JVMs. */
final class JavaCommands {
  private JavaCommands() {}

  /** Uses this JVM's runtime and class path, and the flags of every node. */
  static List<String> buildCommand(List<String> options, Class<?> mainClass) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(JvmOptions.readCommonOptions());
    command.addAll(options);
    Collections.addAll(command, "-cp", System.getProperty("java.class.path"), mainClass.getName());
    return command;
  }
}
