package dev.skipline.integration;

import com.google.common.base.Splitter;
import java.util.List;

/**
 * The JVM flags with which a full run of bin/test makes the start of a node or command cheaper. The
 * lists are empty if the test was started in another way.
 */
final class StartupOptions {
  static final String C1_ONLY = "-XX:TieredStopAtLevel=1";

  static final List<String> CLASS_ARCHIVE = readOptions("skipline.classArchiveOptions");

  /** Saves time only in a JVM with C2. Under {@link #C1_ONLY}, interpreting longer costs more. */
  static final List<String> DELAYED_COMPILATION = readOptions("skipline.delayedCompilationOptions");

  private StartupOptions() {}

  private static List<String> readOptions(String propertyName) {
    return Splitter.on('\n').omitEmptyStrings().splitToList(System.getProperty(propertyName, ""));
  }
}
