package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.skipline.integration.CommandResult;
import dev.skipline.integration.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Drives the web console in Chromium, and saves screenshots in {@code target/screenshots}. */
class ConsoleTest {
  private static TestCluster cluster;
  private static ChromeDriver browser;

  @BeforeAll
  static void startClusterAndBrowser() throws Exception {
    cluster = TestCluster.start(3, 1);
    SharedCluster.createNumbersTable(cluster);
    ChromeOptions options = new ChromeOptions();
    options.setBinary(findProgram("chromium"));
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-dev-shm-usage",
        "--disable-quic",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        "--window-size=1280,900");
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
    browser.get("http://127.0.0.1:" + cluster.getLocalCluster().getNode("broker-1").httpPort());
    typeText("#password", cluster.getLocalCluster().readPassword() + Keys.ENTER);
    awaitText("#run", "Run");
  }

  @Test
  void refusesAWrongPasswordAfterLogout() {
    findElement("#log-out").click();
    awaitText("#login", "Log in");
    typeText("#password", "wrong" + Keys.ENTER);
    awaitText("#login-error", "password authentication failed");
    assertThat(findElement("#run").isDisplayed()).isFalse();
  }

  @Test
  void showsRowsChartAndPruning() throws IOException {
    runQuery(
        "SELECT bucket, sum(id * bucket) AS total FROM numbers WHERE id < 100 GROUP BY 1 ORDER BY 1");
    awaitText("#summary", "10 rows");
    assertThat(listTexts("#rows tr")).hasSize(11).startsWith("bucket total", "0 0", "1 460");
    assertThat(listTexts("#chart .bar")).hasSize(10);
    assertThat(findElement("#pruning-card").getText()).contains("skipped", "of 200,000 rows");
    saveScreenshot("bars");

    runQuery(
        "SELECT DATE '2027-01-01' + id AS day, id * id % 17 AS calls FROM numbers WHERE id < 30");
    awaitText("#summary", "30 rows");
    assertThat(findElement("#chart polyline").getDomAttribute("points").split(" ")).hasSize(30);
    saveScreenshot("line");
  }

  @Test
  void showsValuesAsExactTextAndRemovesThemOnError() {
    runQuery("SELECT '<img src=x>' AS \"<b>name</b>\", 9007199254740993 AS id, NULL AS missing");
    awaitText("#summary", "1 row");
    assertThat(listTexts("#rows tr"))
        .containsExactly("<b>name</b> id missing", "<img src=x> 9007199254740993 NULL");
    runQuery("SELECT \"<i>\"");
    awaitText("#query-error", "<i>");
    assertThat(findElement("#rows").isDisplayed()).isFalse();
  }

  @Test
  void showsNodeLoadAndReplicationHealth() throws Exception {
    findElement("#cluster-link").click();
    awaitText("#replication", "Healthy");
    awaitText("#heat-map", "3 of 3 storage nodes up");
    awaitText("#loads", "200000");
    cluster.killNodes("storage-3");
    awaitText("#heat-map", "2 of 3 storage nodes up");
    awaitText("#replication", "Degraded");
    saveScreenshot("cluster");
  }

  private static void runQuery(String sql) {
    typeText("#sql", sql);
    findElement("#run").click();
  }

  private static void typeText(String selector, String text) {
    findElement(selector).clear();
    findElement(selector).sendKeys(text);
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
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(findElement(selector).getText()).contains(expected));
  }

  private static void saveScreenshot(String name) throws IOException {
    Path directory = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(directory.resolve(name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
  }

  private static File findProgram(String name) throws IOException, InterruptedException {
    return new File(CommandResult.run("sh", "-c", "command -v " + name).assertSuccess().strip());
  }
}
