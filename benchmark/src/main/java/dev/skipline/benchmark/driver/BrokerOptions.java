package dev.skipline.benchmark.driver;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.cli.client.ConnectionUrl;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The brokers and the table that a command works on. */
public final class BrokerOptions {
  @Option(
      names = "--url",
      paramLabel = "URL",
      description =
          "A broker's URL; repeat it for several brokers. Default: the SKIPLINE_URL environment variable, in which spaces separate URLs.")
  private @Nullable List<String> urls;

  @Option(
      names = "--table",
      paramLabel = "NAME",
      defaultValue = "calls",
      description = "The table of call records.")
  private String table;

  public List<ConnectionUrl> getUrls() {
    String text = urls == null ? System.getenv("SKIPLINE_URL") : String.join(" ", urls);
    if (text == null) {
      throw new IllegalArgumentException("pass --url or set SKIPLINE_URL");
    }
    return Stream.of(text.strip().split("\\s+")).map(ConnectionUrl::parse).toList();
  }

  public String getTable() {
    checkArgument(
        table.matches("[a-z_][a-z0-9_]*"),
        "--table must be a lower-case SQL identifier: %s",
        table);
    return table;
  }
}
