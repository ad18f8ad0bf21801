package dev.skipline.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.skipline.core.auth.ScramVerifier;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.User;
import dev.skipline.planner.database.Database;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.Snapshot;
import java.net.InetAddress;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks logins against the credentials in the catalog. */
public final class Authenticator {
  private static final Pattern TOKEN_FORMAT =
      Pattern.compile("(((?:[\\w-]{4}){0,100}(?:[\\w-]{2}==|[\\w-]{3}=)?)\\.(\\d{1,18}))\\.(.+)");

  private final Database database;
  private final LoginThrottle throttle = new LoginThrottle();

  /** Per user, a digest of the verifier and the password that last matched it. */
  private final Map<String, HashCode> acceptedDigests = new ConcurrentHashMap<>();

  public Authenticator(Database database) {
    this.database = database;
  }

  /** A user and its verifier from one catalog state. No password matches an unknown user's. */
  public record Account(@Nullable User user, ScramVerifier verifier) {}

  public Account readAccount(String userName) {
    try (Snapshot snapshot = openSnapshot(database)) {
      return getAccount(snapshot.getUsers(), userName);
    }
  }

  private static Account getAccount(Map<String, User> users, String userName) {
    User user = users.get(userName);
    // Any stored verifier is a secret that all brokers share and no client knows.
    String secret = Collections.min(users.values(), Comparator.comparing(User::name)).verifier();
    return new Account(
        user,
        user != null
            ? ScramVerifier.parse(user.verifier())
            : ScramVerifier.createUnmatchable(userName, secret));
  }

  public User authenticateUser(InetAddress address, String userName, String password) {
    return checkPassword(address, userName, password, readAccount(userName));
  }

  /**
   * Like {@link #authenticateUser}, but returns false if the catalog does not answer within {@code
   * timeout}. The password then matches the last known one, which may have been revoked.
   */
  public boolean tryAuthenticateUser(
      InetAddress address, String userName, String password, Duration timeout) {
    Optional<Account> current =
        CompletableFuture.supplyAsync(
                () -> Optional.of(readAccount(userName)), Thread::startVirtualThread)
            .exceptionally(_ -> Optional.empty())
            .completeOnTimeout(Optional.empty(), timeout.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    checkPassword(
        address,
        userName,
        password,
        current.orElseGet(() -> getAccount(database.getCachedUsers(), userName)));
    return current.isPresent();
  }

  /** HTTP clients send the password with every request, so a repeat skips the key derivation. */
  private User checkPassword(
      InetAddress address, String userName, String password, Account account) {
    ScramVerifier verifier = account.verifier();
    HashCode digest = Hashing.sha256().hashString(verifier.format() + password, UTF_8);
    checkCredentials(
        address,
        userName,
        () -> digest.equals(acceptedDigests.get(userName)) || verifier.matchesPassword(password));
    acceptedDigests.put(userName, digest);
    return requireNonNull(account.user());
  }

  /**
   * Returns {@code name in base 64 URL form . expiry in epoch seconds . signature}. Every broker
   * accepts it until it expires or the password changes.
   */
  public String createToken(User user, Instant expiry) {
    String claims =
        Base64.getUrlEncoder().encodeToString(user.name().getBytes(UTF_8))
            + "."
            + expiry.getEpochSecond();
    return claims + "." + signClaims(ScramVerifier.parse(user.verifier()), claims);
  }

  /** Returns the user of a token from {@link #createToken}, or throws. */
  public User authenticateToken(InetAddress address, String token) {
    Matcher fields = TOKEN_FORMAT.matcher(token);
    if (!fields.matches() || Long.parseLong(fields.group(3)) <= Instant.now().getEpochSecond()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the token is malformed or has expired");
    }
    String userName = new String(Base64.getUrlDecoder().decode(fields.group(2)), UTF_8);
    Account account = readAccount(userName);
    byte[] expected = signClaims(account.verifier(), fields.group(1)).getBytes(UTF_8);
    checkCredentials(
        address,
        userName,
        () ->
            MessageDigest.isEqual(expected, fields.group(4).getBytes(UTF_8))
                && account.user() != null);
    return requireNonNull(account.user());
  }

  /** No SCRAM exchange signs a message with this prefix. */
  private static String signClaims(ScramVerifier verifier, String claims) {
    return verifier.signMessage("HTTP token " + claims);
  }

  /** Returns normally only if the client is not throttled and {@code credentialCheck} passes. */
  public void checkCredentials(
      InetAddress address, String userName, BooleanSupplier credentialCheck) {
    if (!throttle.checkCredentials(address, userName, credentialCheck)) {
      throw SqlException.of(
          SqlState.INVALID_PASSWORD, "password authentication failed for user \"%s\"", userName);
    }
  }

  /** Opens a snapshot outside any statement. */
  public static Snapshot openSnapshot(Database database) {
    return database.openSnapshot(
        new QueryContext(true, true, new MemoryBudget("catalog read", 1 << 20, null)));
  }
}
