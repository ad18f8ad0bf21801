package dev.skipline.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.skipline.core.auth.ScramVerifier;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Authorization;
import dev.skipline.core.schema.RevokedTokens;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import dev.skipline.planner.database.Database;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.Snapshot;
import java.net.InetAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Checks logins against the credentials in the catalog. */
public final class Authenticator {
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Database database;
  private final LoginThrottle throttle = new LoginThrottle();

  /** Per user, a digest of the verifier and the password that last matched it. */
  private final Map<String, HashCode> acceptedDigests = new ConcurrentHashMap<>();

  public Authenticator(Database database) {
    this.database = database;
  }

  /**
   * A user and its verifier from one catalog state. No password matches that of an unknown user or
   * of a role without LOGIN.
   */
  public record Account(@Nullable User user, ScramVerifier verifier) {}

  public Account readAccount(String userName) {
    try (Snapshot snapshot = openSnapshot(database)) {
      return getAccount(snapshot.getUsers(), userName);
    }
  }

  private static Account getAccount(Map<String, User> users, String userName) {
    User role = users.get(userName);
    User user = role != null && role.getAttributes().canLogin() ? role : null;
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

  /** Every broker accepts the token until it expires or is revoked, or the password changes. */
  public String createToken(User user, Instant expiry) {
    long nonce = supportsRevocation() ? RANDOM.nextLong(1, BearerToken.NONCE_BOUND) : 0;
    return new BearerToken(user.name(), new RevokedTokens.TokenId(expiry.getEpochSecond(), nonce))
        .formatSigned(ScramVerifier.parse(user.verifier()));
  }

  /** Returns the user of a token from {@link #createToken}, or throws. */
  public User authenticateToken(InetAddress address, String token) {
    BearerToken claims = BearerToken.parseClaims(token);
    Account account = readAccount(claims.userName());
    checkCredentials(
        address,
        claims.userName(),
        () -> claims.matchesSigned(token, account.verifier()) && account.user() != null);
    User user = requireNonNull(account.user());
    if (user.hasRevokedToken(claims.id())) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the token was revoked by a logout");
    }
    return user;
  }

  /** Returns once no broker accepts {@code token}, which must be valid. */
  public void revokeToken(InetAddress address, String token) {
    User user = authenticateToken(address, token);
    if (!supportsRevocation()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a token cannot be revoked before \"skipline admin finalize-upgrade\" has run; change the password instead");
    }
    QueryContext context = createContext();
    context.addAuthorization(Authorization.of(user, null));
    database.changeSchema(
        new SchemaChange.RevokeToken(user.name(), BearerToken.parseClaims(token).id()), context);
  }

  private boolean supportsRevocation() {
    try (Snapshot snapshot = openSnapshot(database)) {
      return snapshot.getFeatureLevel() >= RevokedTokens.FEATURE_LEVEL;
    }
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
    return database.openSnapshot(createContext());
  }

  private static QueryContext createContext() {
    return new QueryContext(true, true, new MemoryBudget("catalog read", 1 << 20, null));
  }
}
