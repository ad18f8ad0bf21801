package dev.skipline.server.session;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Striped;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.TextTruncation;
import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * Logs failed logins and limits their rate: per user at one address, and per address over all
 * users. No limit applies to a user name alone, so that nobody can lock out a user elsewhere. A
 * user who has logged in from an address is exempt from that address's limit, because a proxy gives
 * many clients one address.
 */
public final class LoginThrottle {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoginThrottle.class);
  private static final int MAX_TRACKED_KEYS = 100_000;
  private static final int MAX_NAME_LENGTH = 100;

  /** A login that was refused without a check of its credentials. */
  public static final class ThrottledException extends SqlException {
    private ThrottledException(String message) {
      super(SqlState.TOO_MANY_CONNECTIONS, message);
    }
  }

  private record Client(InetAddress address, String userName) {}

  private final FailureRate<Client> clientFailures = new FailureRate<>(10, Duration.ofSeconds(5));
  private final FailureRate<InetAddress> addressFailures =
      new FailureRate<>(100, Duration.ofMillis(500));
  private final Cache<Client, Boolean> knownClients =
      CacheBuilder.newBuilder().maximumSize(MAX_TRACKED_KEYS).build();
  private final Striped<Lock> locks = Striped.lock(64);

  /**
   * Returns the result of {@code credentialCheck}, or throws {@link ThrottledException} instead of
   * running it. One client's checks run one at a time, so that parallel attempts gain nothing.
   */
  public boolean checkCredentials(
      InetAddress address, String userName, BooleanSupplier credentialCheck) {
    Client client =
        new Client(address, TextTruncation.truncateText(userName, MAX_NAME_LENGTH, "..."));
    Lock lock = locks.get(client);
    lock.lock();
    try {
      boolean isKnown = knownClients.getIfPresent(client) != null;
      long waitNanos =
          Math.max(
              clientFailures.getWaitNanos(client),
              isKnown ? 0 : addressFailures.getWaitNanos(address));
      if (waitNanos > 0) {
        throw new ThrottledException(
            "too many failed logins from %s; retry in %d s"
                .formatted(address.getHostAddress(), Math.ceilDiv(waitNanos, 1_000_000_000)));
      }
      boolean isValid = credentialCheck.getAsBoolean();
      if (!isValid) {
        clientFailures.addFailure(client);
        addressFailures.addFailure(address);
        LOGGER.warn(
            "Authentication failed for user {} from {}",
            JsonMapper.shared().writeValueAsString(client.userName()),
            address.getHostAddress());
      } else if (!isKnown) {
        knownClients.put(client, true);
      }
      return isValid;
    } finally {
      lock.unlock();
    }
  }

  /** Allows each key a burst of failures, and then one per interval. */
  private static final class FailureRate<K> {
    private final long intervalNanos;
    private final long toleranceNanos;

    /** The time at which each key has its whole burst again. */
    private final Cache<K, Long> recoveryTimes =
        CacheBuilder.newBuilder().maximumSize(MAX_TRACKED_KEYS).build();

    FailureRate(int burstCount, Duration interval) {
      intervalNanos = interval.toNanos();
      toleranceNanos = (burstCount - 1) * intervalNanos;
    }

    long getWaitNanos(K key) {
      Long recoveryTime = recoveryTimes.getIfPresent(key);
      return recoveryTime == null ? 0 : recoveryTime - System.nanoTime() - toleranceNanos;
    }

    void addFailure(K key) {
      long now = System.nanoTime();
      recoveryTimes
          .asMap()
          .merge(
              key, now + intervalNanos, (time, _) -> now + Math.max(0, time - now) + intervalNanos);
    }
  }
}
