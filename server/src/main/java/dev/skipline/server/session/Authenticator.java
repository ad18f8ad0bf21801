package dev.skipline.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.skipline.core.auth.ScramVerifier;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.User;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.planner.database.Database;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.Snapshot;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Looks up the credentials of users in the catalog. */
public final class Authenticator {
  private final Database database;

  /** Per user, a digest of the verifier and the password that last matched it. */
  private final Map<String, HashCode> acceptedDigests = new ConcurrentHashMap<>();

  public Authenticator(Database database) {
    this.database = database;
  }

  /** A user and its verifier from one catalog state. No password matches an unknown user's. */
  public record Account(@Nullable User user, ScramVerifier verifier) {}

  public Account readAccount(String userName) {
    try (Snapshot snapshot = openSnapshot(database)) {
      User user = snapshot.getUsers().get(userName);
      // Any stored verifier is a secret that all brokers share and no client knows.
      String secret =
          Collections.min(snapshot.getUsers().values(), Comparator.comparing(User::name))
              .verifier();
      return new Account(
          user,
          user != null
              ? ScramVerifier.parse(user.verifier())
              : ScramVerifier.createUnmatchable(userName, secret));
    }
  }

  /** HTTP clients send the password with every request, so a repeat skips the key derivation. */
  public User authenticateUser(String userName, String password) {
    Account account = readAccount(userName);
    ScramVerifier verifier = account.verifier();
    HashCode digest = Hashing.sha256().hashString(verifier.format() + password, UTF_8);
    if (digest.equals(acceptedDigests.get(userName)) || verifier.matchesPassword(password)) {
      acceptedDigests.put(userName, digest);
      return requireNonNull(account.user());
    }
    throw createLoginFailure(userName);
  }

  /** Opens a snapshot outside any statement. */
  public static Snapshot openSnapshot(Database database) {
    return database.openSnapshot(
        new QueryContext(true, true, new MemoryBudget("catalog read", 1 << 20, null)));
  }

  public static SqlException createLoginFailure(String userName) {
    return SqlException.of(
        SqlState.INVALID_PASSWORD, "password authentication failed for user \"%s\"", userName);
  }
}
