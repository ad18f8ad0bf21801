package dev.skipline.server.http;

import com.google.common.io.Resources;
import java.util.List;

/** Serves the web console's static files. They hold no data, so they need no credentials. */
public final class ConsoleEndpoint {
  private ConsoleEndpoint() {}

  public static void register(HttpService http) {
    addFile(http, "/", "index.html", "text/html");
    addFile(http, "/console.css", "console.css", "text/css");
    for (String script :
        List.of("console.js", "api.js", "elements.js", "chart.js", "query.js", "cluster.js")) {
      addFile(http, "/" + script, script, "text/javascript");
    }
  }

  private static void addFile(HttpService http, String path, String fileName, String mediaType) {
    http.addRoute(
        "GET",
        path,
        exchange ->
            HttpService.sendResponse(
                exchange,
                200,
                mediaType + "; charset=utf-8",
                Resources.toByteArray(Resources.getResource("console/" + fileName))));
  }
}
