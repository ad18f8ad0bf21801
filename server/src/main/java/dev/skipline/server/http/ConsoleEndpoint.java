package dev.skipline.server.http;

import com.google.common.io.Files;
import com.google.common.io.Resources;
import java.util.List;
import java.util.Map;

/** Serves the web console's static files. They hold no data, so they need no credentials. */
public final class ConsoleEndpoint {
  private static final String ACE = "META-INF/resources/webjars/ace-builds/1.44.0/";
  private static final String UPLOT = "META-INF/resources/webjars/uplot/1.6.30/dist/";

  /** Each is served under its file name. */
  private static final List<String> RESOURCES =
      List.of(
          "console/activity.js",
          "console/api.js",
          "console/chart.js",
          "console/cluster.js",
          "console/console.css",
          "console/console.js",
          "console/editor.js",
          "console/elements.js",
          "console/history.js",
          "console/pruning.js",
          "console/query.js",
          "console/schema.js",
          "console/storage.js",
          ACE + "css/ace.css",
          ACE + "src-min-noconflict/ace.js",
          ACE + "src-min-noconflict/ext-language_tools.js",
          ACE + "src-min-noconflict/mode-sql.js",
          UPLOT + "uPlot.iife.min.js",
          UPLOT + "uPlot.min.css");

  private static final Map<String, String> MEDIA_TYPES =
      Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");

  private ConsoleEndpoint() {}

  public static void register(HttpService http) {
    addResource(http, "/", "console/index.html");
    for (String resource : RESOURCES) {
      addResource(http, resource.substring(resource.lastIndexOf('/')), resource);
    }
  }

  private static void addResource(HttpService http, String path, String resource) {
    String contentType = MEDIA_TYPES.get(Files.getFileExtension(resource)) + "; charset=utf-8";
    http.addRoute(
        "GET",
        path,
        exchange ->
            exchange.sendResponse(
                200, contentType, Resources.toByteArray(Resources.getResource(resource))));
  }
}
