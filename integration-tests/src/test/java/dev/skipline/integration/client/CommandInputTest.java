package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.skipline.integration.CommandResult;
import dev.skipline.integration.PortBlock;
import dev.skipline.integration.TestCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code bin/skipline} from shell scripts, with their signals, locales and time zones. */
class CommandInputTest {
  @TempDir private static Path directory;
  private static TestCluster cluster;

  /** Lays out a distribution whose only jar refers to the test class path. */
  @BeforeAll
  static void installLauncher() throws Exception {
    cluster = SharedCluster.getCluster();
    Path binDirectory = Files.createDirectory(directory.resolve("bin"));
    for (String name : List.of("skipline", "find-jdk.sh")) {
      Files.copy(
          Path.of("../bin", name), binDirectory.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
    }
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.put(
        Attributes.Name.CLASS_PATH,
        Splitter.on(File.pathSeparator)
            .omitEmptyStrings()
            .splitToStream(System.getProperty("java.class.path"))
            .map(entry -> Path.of(entry).toUri().toString())
            .collect(Collectors.joining(" ")));
    Path jar = Files.createDirectory(directory.resolve("lib")).resolve("class-path.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
  }

  /** The script runs in its own process group and, as under cron, in the POSIX locale. */
  private static ProcessBuilder buildScript(String script) throws Exception {
    Path file = Files.writeString(Files.createTempFile(directory, "script", ".sh"), script);
    ProcessBuilder builder =
        new ProcessBuilder("setsid", "env", "--default-signal", "bash", "-e", file.toString())
            .directory(directory.toFile());
    builder.environment().put("LC_ALL", "POSIX");
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("PATH", directory.resolve("bin") + ":" + System.getenv("PATH"));
    builder.environment().put("SKIPLINE_URL", cluster.getUrl());
    builder.environment().put("SKIPLINE_JAVA_OPTIONS", "-Xmx256m");
    return builder;
  }

  private static CommandResult runScript(String script) throws Exception {
    return CommandResult.run(buildScript(script), "");
  }

  private static void assertRefused(String script, String expectedMessage) throws Exception {
    CommandResult result = runScript(script);
    assertThat(result.errors()).contains(expectedMessage).doesNotContain("\tat ");
    assertThat(result.exitStatus()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"INT", "TERM", "HUP", "QUIT"})
  void signalToPipelineCommitsNoRows(String signal) throws Exception {
    String table = "signaled_" + signal;
    cluster.executeSql("CREATE TABLE " + table + " (id integer)");
    String sql = "COPY " + table + " FROM STDIN";
    String runningCountSql =
        "SELECT count(*) FROM system.queries WHERE state = 'running' AND query = '" + sql + "'";
    Process shell =
        buildScript(
                "ulimit -c 0; (seq 1000; sleep 300) | skipline sql -c '" + sql + "' &>/dev/null")
            .start();
    try {
      cluster.waitUntilResult(runningCountSql, "1");
    } finally {
      runScript("kill -s " + signal + " -- -" + shell.pid()).assertSuccess();
    }
    assertThat(shell.waitFor(Duration.ofMinutes(1))).isTrue();
    cluster.waitUntilResult(runningCountSql, "0");
    assertThat(cluster.queryRows("SELECT count(*) FROM " + table)).containsExactly("0");
  }

  @Test
  void serverIgnoresSighup() throws Exception {
    Files.copy(
        Path.of("../server/src/main/resources/jvm.options"), directory.resolve("lib/jvm.options"));
    try (PortBlock ports = PortBlock.reserve()) {
      ProcessBuilder script =
          buildScript(
              """
              export SKIPLINE_SECRET=0123456789abcdef0123456789abcdef
              export SKIPLINE_ADMIN_PASSWORD=0123456789abcdef
              skipline server --role=catalog --data-directory=node --ready-file=ready \\
                --port="$PORT" --catalog="127.0.0.1:$PORT" >&2 &
              until [[ -e ready ]]; do kill -0 $!; sleep 0.1; done
              kill -HUP $!
              sleep 2
              kill -TERM $!
              wait $!
              """);
      script.environment().put("PORT", Integer.toString(ports.getFirstPort()));
      CommandResult result = CommandResult.run(script, "");
      assertThat(result.exitStatus()).as("128 + SIGTERM: %s", result.errors()).isEqualTo(143);
    }
  }

  @Test
  void refusesCopyThatWouldMissItsRows() throws Exception {
    runScript(
            """
            echo "CREATE TABLE inline_rows (id integer); BEGIN; SET skipline.load_id = 'old';
              COPY inline_rows FROM STDIN; COMMIT;" >first.sql
            echo 1 | skipline sql -f first.sql
            """)
        .assertSuccess();
    String replacement = "SET skipline.replace_load_id = 'old'; COPY inline_rows FROM stdin;";
    for (String rows : List.of("\n2\n\\.\n", "\n2\n")) {
      Files.writeString(directory.resolve("dump.sql"), replacement + rows);
      assertRefused("skipline sql -f dump.sql", "must come from standard input");
    }
    assertRefused(
        "echo 2 | skipline sql -c 'COPY inline_rows FROM STDIN' -c \"" + replacement + '"',
        "only one COPY FROM STDIN");
    assertThat(cluster.queryRows("SELECT id FROM inline_rows")).containsExactly("1");
  }

  @Test
  void inputOfZeroBytesReplacesNoLoad() throws Exception {
    cluster.executeSql("CREATE TABLE emptied (id integer)");
    runScript(
            """
            copy='COPY emptied FROM STDIN'
            echo 1 | skipline sql -c "SET skipline.load_id = 'old'; $copy"
            skipline sql -c "$copy"
            for options in '' '(HEADER)'; do
              skipline sql -c "SET skipline.replace_load_id = 'old'; $copy $options" || true
            done
            """)
        .assertSuccess();
    assertThat(cluster.queryRows("SELECT id FROM emptied")).containsExactly("1");
  }

  @Test
  void readsArgumentsAndEnvironmentAsUtf8InAnyLocale() throws Exception {
    cluster.executeSql("CREATE TABLE cities (id integer, city text)");
    cluster.executeSql("CREATE USER cron_user PASSWORD 'пароль'");
    String script =
        """
        printf 'id,city\\n1,Köln\\n' >köln.csv
        skipline load --table cities --load-id Київ köln.csv >/dev/null
        LC_ALL=xx_XX.UTF-8 skipline sql --format csv -c "SELECT id FROM cities WHERE city = 'Köln'"
        PGPASSWORD=пароль skipline sql --url "postgresql://cron_user@${SKIPLINE_URL#*@}" -c ''
        """;
    assertThat(runScript(script).assertSuccess()).isEqualTo("id\n1\n");
    assertThat(cluster.queryRows("SELECT load_id FROM system.loads WHERE table_name = 'cities'"))
        .containsExactly("Київ");
    assertRefused("skipline load --table cities --load-id $'K\\xf6ln' köln.csv", "argument 5");
    assertRefused("PGPASSWORD=$'\\xf6' skipline sql -c 'SELECT 1'", "PGPASSWORD contains");
  }

  @Test
  void ignoresTimeZoneOfClientMachine() throws Exception {
    String script =
        """
        export TZ=Asia/Tokyo
        for query in '' '?options=-c%20TimeZone%3DEurope/Dublin'; do
          skipline sql --url "$SKIPLINE_URL$query" --format csv -c 'SHOW TimeZone'
        done
        """;
    assertThat(runScript(script).assertSuccess())
        .isEqualTo("TimeZone\nUTC\nTimeZone\nEurope/Dublin\n");
  }

  @Test
  void resetsToTimeZoneOfUserOrUrl() throws Exception {
    cluster.executeSql("CREATE USER tokyo PASSWORD 'tokyo-password'");
    cluster.executeSql("ALTER USER tokyo SET TimeZone = 'Asia/Tokyo'");
    String script =
        """
        url=postgresql://tokyo:tokyo-password@${SKIPLINE_URL#*@}
        for query in '' '?options=-c%20TimeZone%3DGMT%2B3'; do
          skipline sql --url "$url$query" --format csv \\
            -c "SET TimeZone = 'Europe/Dublin'; RESET TimeZone; SHOW TimeZone" | tail -n 1
        done
        """;
    assertThat(runScript(script).assertSuccess()).isEqualTo("Asia/Tokyo\nGMT+3\n");
  }

  @Test
  void quotesEndOfDataMarkerInCsv() throws Exception {
    assertThat(runScript("skipline sql --format csv -c \"SELECT '\\.' AS a\"").assertSuccess())
        .isEqualTo("a\n\"\\.\"\n");
  }

  @Test
  void escapesControlCharactersInErrors() throws Exception {
    assertRefused("skipline sql -c $'SELECT \"a\\e[2J\"'", "a\\x1B[2J");
    assertRefused("skipline load --table numbers $'a\\e[2J.csv'", "a\\x1B[2J.csv");
  }

  @Test
  void missingFileStopsOtherFilesOnlyInOneLoad() throws Exception {
    cluster.executeSql("CREATE TABLE sites (site text, tower_count integer)");
    Files.writeString(directory.resolve("sites.csv"), "PAR1,7\n");
    assertRefused("skipline load --table sites missing.csv sites.csv", "no such file");
    assertRefused("skipline load --table sites --per-file '' sites.csv", "must not be empty");
    assertRefused("skipline load --table sites --replace '' sites.csv", "must not be empty");
    assertThat(cluster.queryRows("SELECT site FROM sites")).isEmpty();
    assertRefused("skipline load --table sites --per-file missing.csv sites.csv", "no such file");
    assertThat(cluster.queryRows("SELECT site FROM sites")).containsExactly("PAR1");
  }

  @Test
  void acceptsOneShardPerStorageNodeOfLargestCluster() throws Exception {
    cluster.executeSql("CREATE TABLE many_shards (id integer)");
    runScript(
            """
            echo 1 | skipline sql -c "BEGIN; SET skipline.load_id = 'a';
              COPY many_shards FROM STDIN (SHARD '999/1000'); ROLLBACK"
            """)
        .assertSuccess();
  }
}
