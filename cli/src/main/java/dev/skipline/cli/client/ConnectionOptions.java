package dev.skipline.cli.client;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --url} option of the client commands. */
public final class ConnectionOptions {
  @Option(
      names = "--url",
      paramLabel = "URL",
      description =
          "postgresql://user:password@host:port/skipline. Default: the SKIPLINE_URL environment"
              + " variable, which, like PGPASSWORD, keeps the password out of process lists.")
  private @Nullable String url;

  public ConnectionUrl getUrl() {
    String text = url != null ? url : System.getenv("SKIPLINE_URL");
    if (text == null) {
      throw new IllegalArgumentException("pass --url or set SKIPLINE_URL");
    }
    return ConnectionUrl.parse(text);
  }
}
