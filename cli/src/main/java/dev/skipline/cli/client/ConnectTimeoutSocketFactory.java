package dev.skipline.cli.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.sql.SQLException;
import java.util.Properties;
import javax.net.SocketFactory;
import org.postgresql.PGProperty;

/**
 * Gives each socket the full {@code connectTimeout}. pgjdbc shares one among all hosts of a URL,
 * which leaves 1 ms for the hosts after a silent one.
 */
public final class ConnectTimeoutSocketFactory extends SocketFactory {
  private final int timeoutMillis;

  /** Called by pgjdbc through reflection, with the connection's {@code properties}. */
  public ConnectTimeoutSocketFactory(Properties properties) throws SQLException {
    timeoutMillis = PGProperty.CONNECT_TIMEOUT.getInt(properties) * 1000;
  }

  /** Returns an unconnected socket. pgjdbc calls no other overload. */
  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public void connect(SocketAddress endpoint, int remainingMillis) throws IOException {
        super.connect(endpoint, timeoutMillis);
      }
    };
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException();
  }
}
