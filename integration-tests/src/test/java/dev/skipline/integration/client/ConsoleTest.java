package dev.skipline.integration.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.skipline.integration.CommandResult;
import dev.skipline.integration.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/**
 * Drives the web console in Chromium over TLS, and saves screenshots in {@code target/screenshots}.
 */
class ConsoleTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir private static Path directory;
  private static TestCluster cluster;
  private static ChromeDriver browser;

  @BeforeAll
  static void startClusterAndBrowser() throws Exception {
    cluster =
        TestCluster.start(
            3, 2, List.of(), SharedCluster.createTlsOptions(directory.resolve("certificate.pem")));
    SharedCluster.createNumbersTable(cluster);
    ChromeOptions options = new ChromeOptions();
    options.setBinary(findProgram("chromium"));
    options.setAcceptInsecureCerts(true);
    options.setExperimentalOption(
        "prefs", Map.of("download.default_directory", directory.toString()));
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-dev-shm-usage",
        "--disable-quic",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        "--window-size=1400,1000");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build(),
            options);
  }

  @AfterAll
  static void stopClusterAndBrowser() {
    cluster.close();
    browser.quit();
  }

  @BeforeEach
  void logIn() throws IOException {
    browser.get(getUrl("broker-1"));
    browser.executeScript("sessionStorage.clear(); localStorage.clear()");
    browser.navigate().refresh();
    awaitText("#login", "Log in");
    findElement("#password").sendKeys(cluster.getLocalCluster().readPassword() + Keys.ENTER);
    awaitText("#sql", "FROM numbers");
  }

  /** The browser logs each script error and each violation of the content security policy. */
  @AfterEach
  void checkBrowserLog() {
    assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
        .extracting(LogEntry::getMessage)
        .allMatch(message -> message.contains("Failed to load resource"));
  }

  @Test
  void stopsTheQueryAtLogoutAndRefusesAWrongPassword() throws Exception {
    runQuery(SharedCluster.SLOW_QUERY);
    awaitSlowQueryCount(1);
    findElement("#log-out").click();
    awaitText("#login", "Log in");
    awaitSlowQueryCount(0);
    findElement("#password").sendKeys("wrong" + Keys.ENTER);
    awaitText("#login-error", "password authentication failed");
    assertThat(findElement("#run").isDisplayed()).isFalse();
  }

  @Test
  void logoutRevokesOnlyItsTokenOnEveryBroker() throws Exception {
    String token = readToken();
    logIn();
    String revokedToken = readToken();
    findElement("#log-out").click();
    awaitText("#login", "Log in");
    assertThat(findElement("#login-error").getText()).isEmpty();
    // A later change of the user must keep its revocations.
    cluster.executeSql("GRANT READ TO admin");
    for (String brokerId : List.of("broker-1", "broker-2")) {
      browser.get(getUrl(brokerId));
      assertThat(fetchStatus(revokedToken)).as(brokerId).isEqualTo(401L);
      assertThat(fetchStatus(token)).as(brokerId).isEqualTo(200L);
    }
  }

  @Test
  void leavesNoStatementInTheBrowserAfterALogin() throws Exception {
    browser.executeScript("localStorage.setItem('skipline.history.ann', '[]')");
    runQuery("SELECT 'private' AS value");
    awaitText("#rows", "private");
    setText("CREATE USER ann PASSWORD 'hidden'");
    assertThat(readStorage()).contains("private").doesNotContain("hidden");
    findElement("#run").click();
    awaitText("#summary", "CREATE ROLE");
    findElement("#log-out").click();
    awaitText("#login", "Log in");
    assertThat(readStorage()).isEqualTo("[{},{}]");

    findElement("#user").clear();
    findElement("#user").sendKeys("ann");
    findElement("#password").sendKeys("hidden" + Keys.ENTER);
    awaitText("#schema", "bucket");
    findElement("#cluster-link").click();
    awaitText("#loads", "permission denied");
    awaitText("#heat-map", "storage nodes up");
    findElement("#query-link").click();
    runQuery("ALTER USER ann PASSWORD 'changed'");
    awaitText("#login", "Log in");
    assertThat(readStorage()).isEqualTo("[{},{}]");
    findElement("#password").sendKeys(cluster.getLocalCluster().readPassword() + Keys.ENTER);
    awaitText("#sql", "FROM numbers");
  }

  @Test
  void keepsLoginAndTextAcrossReloadsAndBrokers() {
    runQuery("SELECT 41 + 1 AS answer");
    awaitText("#rows", "42");
    setText("SELECT 'draft'");
    browser.navigate().refresh();
    awaitText("#sql", "SELECT 'draft'");
    findElement("#history button").click();
    awaitText("#sql", "41 + 1");

    Object session = browser.executeScript("return sessionStorage.getItem('skipline.session')");
    browser.get(getUrl("broker-2"));
    browser.executeScript("sessionStorage.setItem('skipline.session', arguments[0])", session);
    browser.navigate().refresh();
    awaitText("#schema", "bucket");
  }

  @Test
  void listsAndCompletesNames() {
    assertThat(listTexts("#schema .column")).anyMatch(text -> text.matches("bucket\\s+integer"));
    findElement("#schema-filter").sendKeys("under_rep");
    awaitText("#schema", "under_replicated_file_count");
    assertThat(listTexts("#schema summary")).containsExactly("system.replication");

    setText("SELECT count(*) FROM numbers WHERE 3 = ");
    findElement("#sql textarea").sendKeys("buck");
    awaitText(".ace_autocomplete .ace_selected", "integer");
    findElement("#sql textarea").sendKeys(Keys.TAB, Keys.chord(Keys.CONTROL, Keys.ENTER));
    awaitText("#rows", "20000");

    setText("SELECT count(*) FROM numbers AS ");
    findElement("#sql textarea").sendKeys("buck");
    awaitText(".ace_autocomplete .ace_selected", "integer");
    findElement("#sql textarea").sendKeys(Keys.ENTER);
    assertThat(browser.executeScript("return ace.edit('sql').getValue()"))
        .isEqualTo("SELECT count(*) FROM numbers AS buck\n");
  }

  @Test
  void reportsTheStatusOfAProxyErrorPage() {
    browser.executeScript(
        "window.fetch = async () => new Response('<html>Bad Gateway</html>', { status: 502 })");
    runQuery("SELECT 1");
    await().atMost(TIMEOUT).until(() -> !findElement("#query-error").getText().isEmpty());
    assertThat(findElement("#query-error").getText()).contains("502");

    runQuery("INSERT INTO numbers VALUES (1, 1)");
    awaitText("#query-error", "may have committed");
  }

  @Test
  void editorHoldsExactlyTheTypedText() {
    setText("");
    findElement("#sql textarea").sendKeys("(\n1\n), '\n'");
    assertThat(browser.executeScript("return ace.edit('sql').getValue()"))
        .isEqualTo("(\n1\n), '\n'");

    String sql = "SELECT 1 FROM numbers AS ";
    setText(sql);
    findElement("#sql textarea").sendKeys("buck");
    awaitText(".ace_autocomplete .ace_selected", "integer");
    findElement("#sql textarea").sendKeys(Keys.chord(Keys.SHIFT, Keys.ENTER));
    assertThat(browser.executeScript("return ace.edit('sql').getValue()"))
        .isEqualTo(sql + "buck\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void draftOfAnEndedLoginReturnsOnlyToItsUser(boolean isSameUser) throws Exception {
    String user = "drafter_" + isSameUser;
    cluster.executeSql("CREATE USER %s PASSWORD 'first'".formatted(user));
    findElement("#log-out").click();
    submitLogin(user, "first");
    awaitText("#user-name", user);
    cluster.executeSql("ALTER USER %s PASSWORD 'second'".formatted(user));
    // The first request after the change ends the login.
    browser.executeScript(
        "ace.edit('sql').setValue(arguments[0], 1); document.getElementById('run').click()",
        "SELECT 'unsaved'");
    awaitText("#login-error", "has ended");
    assertThat(readStorage()).isEqualTo("[{},{}]");
    if (isSameUser) {
      submitLogin(user, "second");
      awaitText("#sql", "unsaved");
    } else {
      submitLogin("admin", cluster.getLocalCluster().readPassword());
      awaitText("#sql", "FROM numbers");
    }
  }

  @Test
  void tableListRecoversFromAFailedRequest() {
    browser.executeScript(
        """
        const send = window.fetch;
        window.fetch = (path, options) => {
          if (!options.body.includes('information_schema')) return send(path, options);
          window.fetch = send;
          return Promise.reject(new DOMException('signal timed out', 'TimeoutError'));
        }\
        """);
    runQuery("CREATE TABLE z_listed (id integer)");
    awaitText("#schema", "z_listed");
    runQuery("DROP TABLE z_listed");
    awaitText("#summary", "DROP TABLE");
  }

  @ParameterizedTest
  @ValueSource(strings = {"EXPLAIN SELECT 1", "/* a */ SHOW TimeZone"})
  void offersDownloadOnlyForAQuery(String sql) {
    runQuery(sql);
    awaitText("#page-range", "of");
    assertThat(findElement("#download").isDisplayed()).isFalse();
    runQuery("(SELECT 'explain' AS show)");
    awaitText("#rows", "explain");
    assertThat(findElement("#download").isDisplayed()).isTrue();
  }

  @Test
  void textIsVisibleOnADarkPhoneScreen() {
    browser.executeCdpCommand(
        "Emulation.setEmulatedMedia",
        Map.of("features", List.of(Map.of("name", "prefers-color-scheme", "value", "dark"))));
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 340, "height", 700, "deviceScaleFactor", 1, "mobile", false));
    try {
      runQuery("SELECT count(*), 'a', 1.5 -- comment\nFROM numbers WHERE true AND id > 0");
      awaitText("#summary", "1 row");
      assertThat(
              browser.executeScript(
                  """
                  const getBrightness = (color) => color.match(/[\\d.]+/g).slice(0, 3).reduce((sum, value) => sum + value / 3, 0);
                  return [...document.querySelectorAll('#sql .ace_line span, #sql .ace_gutter-cell')].filter((element) => {
                    const { color, backgroundColor } = getComputedStyle(element);
                    return getBrightness(color) - getBrightness(backgroundColor) < 100;
                  }).map((element) => element.className)\
                  """))
          .isEqualTo(List.of());
      assertThat(browser.executeScript("return document.documentElement.scrollWidth <= innerWidth"))
          .isEqualTo(true);
    } finally {
      browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
      browser.executeCdpCommand("Emulation.setEmulatedMedia", Map.of("features", List.of()));
    }
  }

  @Test
  void doesNotShowACacheHitAsPruning() {
    String sql = "SELECT sum(id) FROM numbers WHERE bucket * 3 = 21";
    runQuery(sql);
    awaitText("#pruning-card", "chunk synopses");
    runQuery(sql);
    awaitText("#pruning-card", "cached results");
    assertThat(findElement("#pruning-card").getText()).doesNotContain("synopses");
  }

  @Test
  void stopsItsOwnQueryAndCancelsOneOnAnotherBroker() throws Exception {
    runQuery(SharedCluster.SLOW_QUERY);
    awaitSlowQueryCount(1);
    findElement("#stop").click();
    awaitText("#summary", "Stopped");
    awaitSlowQueryCount(0);

    try (Connection connection = cluster.connect("broker-2");
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      var query =
          executor.submit(() -> TestCluster.queryRows(connection, SharedCluster.SLOW_QUERY));
      findElement("#activity-link").click();
      awaitText("#running", "Cancel");
      browser.executeScript("(window.first = document.querySelector('#running button')).focus()");
      await()
          .atMost(TIMEOUT)
          .until(() -> Boolean.FALSE.equals(browser.executeScript("return first.isConnected")));
      browser.executeScript("document.activeElement.click()");
      assertThatThrownBy(query::get).hasMessageContaining("canceling statement");
    }
    awaitText("#costly", "57014");
  }

  @Test
  void pagesAndDownloadsRows() throws Exception {
    runQuery("SELECT id, '=' || bucket AS formula, -id AS negative FROM numbers ORDER BY id");
    awaitText("#page-range", "1–100 of the first 10,000");
    assertThat(findElement("#chart-note").getText()).contains("Only the first 10,000 rows");
    findElement("#next-page").click();
    assertThat(findElement("#rows tbody tr").getText()).isEqualTo("100 =0 -100");

    findElement("#download").click();
    Path file = directory.resolve("result.csv");
    await().atMost(TIMEOUT).until(() -> Files.exists(file) && Files.size(file) > 0);
    assertThat(Files.readAllLines(file))
        .hasSize(SharedCluster.ROW_COUNT + 1)
        .startsWith("\ufeffid,formula,negative", "0,'=0,0", "1,'=1,-1");
  }

  @Test
  void chartsOnlyWhatHasOnePointPerRow() throws IOException {
    runQuery(
        "SELECT bucket, sum(id * bucket) AS total FROM numbers WHERE id < 100 GROUP BY 1 ORDER BY 1");
    awaitText("#summary", "10 rows");
    assertThat(listTexts("#rows tr")).hasSize(11).startsWith("bucket total", "0 0", "1 460");
    assertThat(listTexts("#chart .bar")).hasSize(10);
    assertThat(findElement("#pruning-card").getText()).contains("chunk synopses", "has 200,000");

    runQuery(
        """
        SELECT TIMESTAMPTZ '2027-01-01Z' + id / 5000 * INTERVAL '1 hour' AS hour,
               (bucket % 3 + 3) || 'G' AS network, sum(id::bigint * 12345) AS bytes
        FROM numbers GROUP BY 1, 2\
        """);
    awaitText("#summary", "120 rows");
    assertThat(listTexts(".u-label")).containsExactlyInAnyOrder("hour (UTC)", "3G", "4G", "5G");
    new Actions(browser).moveToElement(findElement(".u-over")).perform();
    awaitText(".u-legend", "2027-01-01");
    assertThat(listTexts(".u-value").getLast()).matches("[\\d,]{15,}");
    saveScreenshot("line");
    findElement("#chart-series option").click();
    awaitText("#chart-note", "Several rows fall on one point");

    runQuery(
        """
        SELECT DATE '2027-01-01' + id / 10 AS day, count(*) AS calls, bucket FROM numbers
        WHERE id < 90 AND bucket < 2 AND id / 10 NOT IN (3, 4, 5) GROUP BY 1, 3\
        """);
    awaitText("#summary", "12 rows");
    assertThat(listTexts(".u-label")).containsExactlyInAnyOrder("day", "0", "1");
    saveScreenshot("gaps");

    runQuery("SELECT bucket, id FROM numbers LIMIT 50");
    awaitText("#summary", "50 rows");
    assertThat(findElement("#chart").isDisplayed()).isFalse();
  }

  @Test
  void showsValuesAsExactTextAndMarksErrors() {
    runQuery("SELECT '<img src=x>' AS \"<b>name</b>\", 9007199254740993 AS id, NULL AS missing");
    awaitText("#summary", "1 row");
    assertThat(listTexts("#rows tr"))
        .containsExactly("<b>name</b> id missing", "<img src=x> 9007199254740993 NULL");

    Map.of(
            "SELECT '😀', \"<i>\" FROM numbers", "\"<i>\"",
            "SELECT 1\nFROM nowhere", "nowhere",
            "SELECT absent(id) FROM numbers", "absent",
            "SELECT id FROM numbers WHERE id = 'x1'", "'x1'",
            "SELECT id FROM numbers WHERE id ~ id", "~",
            "SELECT 1 2", "2")
        .forEach((sql, expected) -> {
          runQuery(sql);
          awaitText("#query-error", "SQLSTATE");
          assertThat(
                  browser.executeScript(
                      """
                      const { session } = ace.edit('sql');
                      const marker = Object.values(session.getMarkers()).find(each => each.clazz === 'error-marker');
                      return marker && session.getTextRange(marker.range)\
                      """))
              .as(sql)
              .isEqualTo(expected);
        });
    assertThat(findElement("#rows").isDisplayed()).isFalse();

    runQuery("SELECT repeat('x', 500), 1 / (9000 - n) FROM generate_series(1, 9999) AS n");
    awaitText("#query-error", "division by zero");
  }

  @Test
  void showsClusterHealthWithoutFillingTheHistory() throws Exception {
    findElement("#cluster-link").click();
    awaitText("#health", "Healthy");
    awaitText("#heat-map", "3 of 3 storage nodes up");
    awaitText("#loads", "200000");
    cluster.pauseNode("broker-1");
    try {
      awaitText("#health", "Unknown");
      awaitText("#page-error", "does not answer");
    } finally {
      cluster.resumeNode("broker-1");
    }
    cluster.killNodes("storage-3");
    try {
      awaitText("#health", "is down");
      assertThat(findElement("#health").getText()).contains("Degraded: storage node");
      saveScreenshot("cluster");
    } finally {
      cluster.startNodes("storage-3");
    }
    assertThat(
            cluster.queryRows(
                "SELECT query FROM system.queries WHERE query LIKE 'SELECT * FROM system.nodes%' AND state = 'finished'"))
        .isEmpty();
  }

  @Test
  void marksOnlyABusyNodeAmongHundredsAsHot() throws IOException {
    String script =
        """
        const [scale, done] = arguments;
        import('./cluster.js').then(({ showHeatMap }) => {
          document.getElementById('query-page').hidden = true;
          document.getElementById('cluster-page').hidden = false;
          showHeatMap(Array.from({ length: 300 }, (_, id) => ({
            role: 'storage', storage_node_id: id, address: 'host-' + id, zone: 'a', state: 'up',
            stored_bytes: 1e12, cpu_utilization: scale * (id === 77 ? 0.9 : 0.25) })));
          done();
        })\
        """;
    browser.executeAsyncScript(script, 0.05);
    assertThat(listTexts(".node.hot")).isEmpty();
    browser.executeAsyncScript(script, 1);
    assertThat(listTexts(".node.hot")).singleElement().asString().contains("#77", "90%");
    assertThat(findElement("#heat-map").getSize().height)
        .isLessThan(browser.manage().window().getSize().height);
    saveScreenshot("tiles");
  }

  @Test
  void repeatedInputEventsRunStatementOnce() throws Exception {
    cluster.executeSql("CREATE TABLE submissions (id integer)");
    setText("INSERT INTO submissions VALUES (1)");
    findElement("#run").click();
    awaitText("#summary", "INSERT 0 1");
    Rectangle button = findElement("#run").getRect();
    for (String type : List.of("mousePressed", "mouseReleased")) {
      browser.executeCdpCommand(
          "Input.dispatchMouseEvent",
          Map.of(
              "type",
              type,
              "x",
              button.x + 5,
              "y",
              button.y + 5,
              "button",
              "left",
              "clickCount",
              2));
    }
    awaitText("#summary", "INSERT 0 1");
    assertThat(cluster.queryRows("SELECT count(*) FROM submissions")).containsExactly("1");

    browser.executeScript("ace.edit('sql').focus()");
    for (boolean isRepeat : List.of(false, true, true)) {
      browser.executeCdpCommand(
          "Input.dispatchKeyEvent",
          Map.of(
              "type",
              "rawKeyDown",
              "key",
              "Enter",
              "windowsVirtualKeyCode",
              13,
              "modifiers",
              2,
              "autoRepeat",
              isRepeat));
      awaitText("#summary", "INSERT 0 1");
    }
    assertThat(cluster.queryRows("SELECT count(*) FROM submissions")).containsExactly("2");
    cluster.executeSql("DROP TABLE submissions");
  }

  @Test
  void stopDoesNotClaimThatChangeWasUndone() throws Exception {
    // The response is withheld, as by a slow network.
    browser.executeScript(
        """
        const send = window.fetch;
        window.fetch = (path, options) => send(path, options).then(() => new Promise((_, reject) => {
          options.signal?.throwIfAborted();
          options.signal?.addEventListener('abort', () => reject(options.signal.reason));
        }))\
        """);
    runQuery("/* a change */ SELECT 1 AS id INTO stopped_change");
    cluster.waitUntilResult("SELECT count(*) FROM pg_class WHERE relname = 'stopped_change'", "1");
    cluster.executeSql("DROP TABLE stopped_change");
    findElement("#stop").click();
    await().atMost(TIMEOUT).until(() -> findElement("#run").isEnabled());
    assertThat(findElement("#query-form").getText())
        .contains("may have committed")
        .doesNotContain("Stopped");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DATE '2027-01-01' + n, s, CASE s WHEN 'a' THEN n ELSE -5 END FROM %s, (VALUES ('a'), ('b')) v(s) WHERE s = 'b' OR n NOT BETWEEN 10 AND 20 ORDER BY s",
        "DATE '2027-01-01' + n, n FROM %s WHERE n IN (0, 1, 4, 7, 22, 26, 30)",
        "n, n * 2 FROM %s WHERE n NOT BETWEEN 14 AND 16 ORDER BY n"
      })
  void chartLineEndsAtBucketsWithoutRows(String template) {
    runQuery("SELECT " + template.formatted("generate_series(0, 30) AS n"));
    awaitText("#summary", "rows");
    await().atMost(TIMEOUT).until(() -> hasFirstSeriesPixel(0.5 / 30));
    assertThat(hasFirstSeriesPixel(15.5 / 30)).isFalse();
  }

  /** Whether the color of the first series occurs at {@code fraction} of the plot's width. */
  private static boolean hasFirstSeriesPixel(double fraction) {
    return Boolean.TRUE.equals(
        browser.executeScript(
            """
            const canvas = document.querySelector('#plot canvas');
            const area = document.querySelector('.u-over');
            const x = Math.round((area.offsetLeft + arguments[0] * area.offsetWidth) * devicePixelRatio);
            const column = new OffscreenCanvas(1, canvas.height).getContext('2d');
            column.drawImage(canvas, -x, 0);
            const pixels = column.getImageData(0, 0, 1, canvas.height).data;
            return pixels.some((red, index) => index % 4 === 0 && pixels[index + 2] - red > 100 && pixels[index + 3] > 100)\
            """,
            fraction));
  }

  private static void submitLogin(String user, String password) {
    awaitText("#login", "Log in");
    findElement("#user").clear();
    findElement("#user").sendKeys(user);
    findElement("#password").sendKeys(password + Keys.ENTER);
  }

  private static String readToken() {
    return String.valueOf(
        browser.executeScript(
            "return JSON.parse(sessionStorage.getItem('skipline.session')).token"));
  }

  private static String readStorage() {
    return String.valueOf(
        browser.executeScript("return JSON.stringify([sessionStorage, localStorage])"));
  }

  /** Returns the HTTP status of a query on the broker of the current page. */
  private static Object fetchStatus(String token) {
    return requireNonNull(
        browser.executeAsyncScript(
            """
            const [token, done] = arguments;
            const headers = { Authorization: 'Bearer ' + token, 'Content-Type': 'application/json' };
            fetch('v1/query', { method: 'POST', credentials: 'omit', headers, body: '{"sql": "SELECT 1"}' })
              .then(response => done(response.status))\
            """,
            token));
  }

  private static String getUrl(String brokerId) {
    return "https://127.0.0.1:" + cluster.getLocalCluster().getNode(brokerId).httpPort();
  }

  private static void awaitSlowQueryCount(int expected) throws Exception {
    cluster.waitUntilResult(
        "SELECT count(*) FROM system.queries WHERE state = 'running' AND query = $$"
            + SharedCluster.SLOW_QUERY
            + "$$",
        Integer.toString(expected));
  }

  private static void runQuery(String sql) {
    setText(sql);
    findElement("#run").click();
  }

  private static void setText(String sql) {
    browser.executeScript("ace.edit('sql').setValue(arguments[0], 1)", sql);
  }

  private static WebElement findElement(String selector) {
    return browser.findElement(By.cssSelector(selector));
  }

  private static List<String> listTexts(String selector) {
    return browser.findElements(By.cssSelector(selector)).stream()
        .map(WebElement::getText)
        .toList();
  }

  private static void awaitText(String selector, String expected) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(findElement(selector).getText()).contains(expected));
  }

  private static void saveScreenshot(String name) throws IOException {
    Path outputDirectory = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(outputDirectory.resolve(name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
  }

  private static File findProgram(String name) throws IOException, InterruptedException {
    return new File(CommandResult.run("sh", "-c", "command -v " + name).assertSuccess().strip());
  }
}
