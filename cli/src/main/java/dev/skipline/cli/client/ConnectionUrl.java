package dev.skipline.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.TimeZone;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.PGConnection;

/** A {@code postgresql://user:password@host:port[,host:port...]/database?option=value} URL. */
public final class ConnectionUrl {
  private static final Pattern FORMAT =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:@/]*)(?::(?<password>[^@/]*))?@)?"
              + "(?<hosts>[^@/?]+)(?:/(?<database>[^?@]+)?)?(?<query>\\?.*)?");

  private static final Pattern OPTIONS = Pattern.compile("[?&]options=([^&]*)");
  private static final Pattern TIME_ZONE_OPTION =
      Pattern.compile("(?i)(?:^|\\s)(?:-c\\s*|--)timezone=(\\S+)");

  /** How long a host may be silent during a login. It is short if there are others to try. */
  private static final int FAILOVER_TIMEOUT_SECONDS = 10;

  private static final int LOGIN_TIMEOUT_SECONDS = 60;

  private final String jdbcUrl;
  private final int loginTimeoutSeconds;
  private final Properties credentials;

  private ConnectionUrl(String jdbcUrl, Properties credentials, int loginTimeoutSeconds) {
    this.jdbcUrl = jdbcUrl;
    this.loginTimeoutSeconds = loginTimeoutSeconds;
    this.credentials = credentials;
  }

  /** Parses {@code url}. Without a password in it, PGPASSWORD and then ~/.pgpass apply. */
  public static ConnectionUrl parse(String url) {
    Matcher matcher = FORMAT.matcher(url);
    if (!matcher.matches()) {
      // The message omits the URL, which may hold a password.
      throw new IllegalArgumentException(
          "the URL must have the form postgresql://user:password@host:port/skipline");
    }
    Properties credentials = new Properties();
    String environmentPassword = System.getenv("PGPASSWORD");
    if (environmentPassword != null) {
      credentials.setProperty("password", environmentPassword);
    }
    for (String name : List.of("user", "password")) {
      String value = matcher.group(name);
      if (value != null) {
        credentials.setProperty(name, URLDecoder.decode(value.replace("+", "%2B"), UTF_8));
      }
    }
    return new ConnectionUrl(
        "jdbc:postgresql://"
            + matcher.group("hosts")
            + "/"
            + Objects.requireNonNullElse(matcher.group("database"), "skipline")
            + Objects.requireNonNullElse(matcher.group("query"), ""),
        credentials,
        matcher.group("hosts").contains(",") ? FAILOVER_TIMEOUT_SECONDS : LOGIN_TIMEOUT_SECONDS);
  }

  /** Returns a URL for each of this URL's hosts. */
  public List<ConnectionUrl> splitHosts() {
    int start = jdbcUrl.indexOf("//") + 2;
    int end = jdbcUrl.indexOf('/', start);
    return Stream.of(jdbcUrl.substring(start, end).split(","))
        .map(host ->
            new ConnectionUrl(
                jdbcUrl.substring(0, start) + host + jdbcUrl.substring(end),
                credentials,
                loginTimeoutSeconds))
        .toList();
  }

  public Connection connect() throws SQLException {
    return connect(new Properties());
  }

  /**
   * Connects with additional pgjdbc {@code properties}, in the URL's time zone or else the user's.
   */
  public Connection connect(Properties properties) throws SQLException {
    return connectInZone(properties, "UTC");
  }

  /**
   * Like {@link #connect(Properties)}, but RESET returns to the same zone. That takes a second
   * login unless the zone is UTC. No other thread may connect meanwhile.
   */
  Connection connectWithResetZone(Properties properties) throws SQLException {
    Connection connection = connect(properties);
    String zone = connection.unwrap(PGConnection.class).getParameterStatus("TimeZone");
    if (zone == null || zone.equals("UTC")) {
      return connection;
    }
    connection.close();
    // pgjdbc inverts the sign that follows an upper-case GMT.
    return connectInZone(properties, zone.replaceFirst("^GMT", "gmt"));
  }

  private Connection connectInZone(Properties properties, String startupZone) throws SQLException {
    // pgjdbc always sends the ID of the JVM's default zone, which overrides the URL's options.
    TimeZone defaultZone = TimeZone.getTimeZone(ZoneOffset.UTC);
    defaultZone.setID(startupZone);
    TimeZone.setDefault(defaultZone);
    Connection connection;
    try {
      connection = openConnection(properties);
    } finally {
      TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
    }
    try (Statement statement = connection.createStatement()) {
      String userZone =
          connection.unwrap(PGConnection.class).getParameterStatus("skipline.user_time_zone");
      if (userZone != null) {
        setTimeZone(statement, userZone);
      }
      Matcher options = OPTIONS.matcher(jdbcUrl);
      Matcher zone =
          TIME_ZONE_OPTION.matcher(
              options.find() ? URLDecoder.decode(options.group(1), UTF_8) : "");
      while (zone.find()) {
        setTimeZone(statement, zone.group(1));
      }
    } catch (SQLException failure) {
      connection.close();
      throw failure;
    }
    return connection;
  }

  private static void setTimeZone(Statement statement, String zone) throws SQLException {
    statement.execute("SET TimeZone = " + statement.enquoteLiteral(zone));
  }

  private Connection openConnection(Properties properties) throws SQLException {
    Properties merged = new Properties();
    merged.setProperty("socketFactory", ConnectTimeoutSocketFactory.class.getName());
    merged.putAll(credentials);
    merged.putAll(properties);
    if (merged.containsKey("socketTimeout") || jdbcUrl.matches(".*[?&]socketTimeout=.*")) {
      return DriverManager.getConnection(jdbcUrl, merged);
    }
    // Unlike loginTimeout, a socket timeout makes pgjdbc go on to the next host.
    merged.setProperty("socketTimeout", String.valueOf(loginTimeoutSeconds));
    Connection connection = DriverManager.getConnection(jdbcUrl, merged);
    connection.setNetworkTimeout(Runnable::run, 0);
    return connection;
  }
}
