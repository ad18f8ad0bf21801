package dev.skipline.integration;

import com.google.common.base.Splitter;
import java.util.List;

/** The JVM flags with which a full run of bin/test makes the start of a node or command cheaper. */
final class StartupOptions {
  /** Empty if the test was started in another way. */
  static final List<String> VALUE =
      Splitter.on('\n')
          .omitEmptyStrings()
          .splitToList(System.getProperty("skipline.startupOptions", ""));

  private StartupOptions() {}
}
