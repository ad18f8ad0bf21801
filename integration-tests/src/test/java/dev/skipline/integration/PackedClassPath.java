package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;

/**
 * The class path of the tests with a jar for each directory, as in a release. A node without free
 * file descriptors can load a class from an open jar, but not from a directory.
 */
final class PackedClassPath {
  static final String VALUE =
      Splitter.on(File.pathSeparator)
          .omitEmptyStrings()
          .splitToStream(System.getProperty("java.class.path"))
          .map(entry -> Files.isDirectory(Path.of(entry)) ? packDirectory(entry) : entry)
          .collect(Collectors.joining(File.pathSeparator));

  private PackedClassPath() {}

  private static String packDirectory(String directory) {
    try {
      Path jar = Files.createTempFile("skipline-classes-", ".jar");
      jar.toFile().deleteOnExit();
      String[] arguments = {
        "--create", "--no-compress", "--file", jar.toString(), "-C", directory, "."
      };
      assertThat(ToolProvider.findFirst("jar").orElseThrow().run(System.out, System.err, arguments))
          .isZero();
      return jar.toString();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
