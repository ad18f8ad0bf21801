package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.cli.Main;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node refuses a host that it cannot work on, and exits when its heap is exhausted. */
class NodeHealthTest {
  private static final String VECTOR_MODULE = "--add-modules=jdk.incubator.vector";

  @TempDir private Path directory;

  /** Runs a node, and fills its heap once it is ready. */
  static final class LeakingNode {
    private static Object[] retained = {};

    private LeakingNode() {}

    static void main(String[] arguments) throws InterruptedException {
      Thread.ofPlatform().start(() -> Main.main(arguments));
      while (!Files.exists(Path.of(arguments[arguments.length - 1]))) {
        Thread.sleep(50);
      }
      for (int length = 1 << 16; ; ) {
        try {
          retained = new Object[] {retained, new byte[length]};
        } catch (OutOfMemoryError _) {
          length /= 2;
        }
      }
    }
  }

  @Test
  void exitsWhenTheHeapIsExhausted() throws Exception {
    CommandResult result =
        runNode("catalog", "true", LeakingNode.class, VECTOR_MODULE, "-Xmx64m", "-XX:+UseSerialGC");
    assertThat(directory.resolve("ready")).exists();
    assertThat(result.exitStatus()).isEqualTo(3);
  }

  @Test
  void failedStartLeavesNoReadyFileOfEarlierRun() throws Exception {
    Files.createFile(directory.resolve("ready"));
    String setup = "set -- \"$@\" --metrics-token-file=" + directory.resolve("missing");
    assertThat(runNode("catalog", setup, Main.class, VECTOR_MODULE).exitStatus()).isEqualTo(1);
    assertThat(directory.resolve("ready")).doesNotExist();
  }

  @Test
  void refusesLowLimitOfOpenFiles() throws Exception {
    assertRefusal(
        runNode("storage", "ulimit -n 512", Main.class, VECTOR_MODULE),
        "the limit of open files is 512");
  }

  @Test
  void refusesUnusableTemporaryDirectory() throws Exception {
    Path missing = directory.resolve("missing");
    assertRefusal(
        runNode("broker", "true", Main.class, VECTOR_MODULE, "-Djava.io.tmpdir=" + missing),
        "the temporary directory " + missing);
  }

  @Test
  void refusesJvmWithoutVectorInstructions() throws Exception {
    assertRefusal(runNode("storage", "true", Main.class), "lacks the module jdk.incubator.vector");
    assertRefusal(
        runNode("storage", "true", Main.class, VECTOR_MODULE, "-XX:MaxVectorSize=8"),
        "no vector instructions");
  }

  private static void assertRefusal(CommandResult result, String expectedMessage) {
    assertThat(result.errors()).contains(expectedMessage);
    assertThat(result.exitStatus()).isEqualTo(1);
  }

  /** Runs a node whose catalog is the node itself, after the shell command {@code setup}. */
  private CommandResult runNode(String role, String setup, Class<?> mainClass, String... jvmOptions)
      throws Exception {
    try (PortBlock ports = PortBlock.reserve()) {
      int port = ports.getFirstPort();
      List<String> command =
          new ArrayList<>(List.of("sh", "-c", setup + " && exec timeout -s KILL 90 \"$@\"", "sh"));
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      command.addAll(List.of(jvmOptions));
      command.addAll(
          List.of(
              "-cp",
              System.getProperty("java.class.path"),
              mainClass.getName(),
              "server",
              "--role=" + role,
              "--data-directory=" + directory.resolve("data"),
              "--port=" + port,
              "--sql-port=" + (port + 2),
              "--catalog=127.0.0.1:" + port,
              "--ready-file",
              directory.resolve("ready").toString()));
      ProcessBuilder builder = new ProcessBuilder(command);
      builder.environment().put("SKIPLINE_SECRET", "0123456789abcdef0123456789abcdef");
      builder.environment().put("SKIPLINE_ADMIN_PASSWORD", "0123456789abcdef");
      return CommandResult.run(builder, "");
    }
  }
}
