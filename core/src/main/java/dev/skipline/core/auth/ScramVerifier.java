package dev.skipline.core.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.saslprep.SASLprep;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/** What a server stores to check a SCRAM-SHA-256 login (RFC 5802, RFC 7677). */
public final class ScramVerifier {
  private static final int ITERATION_COUNT = 4096;

  /** An HTTP login derives the key on the broker, which takes about 50 ms at this count. */
  private static final int MAX_ITERATION_COUNT = 100_000;

  private static final int MAX_SALT_LENGTH = 1024;
  private static final int SALT_LENGTH = 16;
  private static final int KEY_LENGTH = 32;
  private static final String BASE64_KEY = "([A-Za-z0-9+/]{43}=)";
  private static final Pattern FORMAT =
      Pattern.compile(
          "SCRAM-SHA-256\\$(\\d{1,9}):([A-Za-z0-9+/=]+)\\$" + BASE64_KEY + ":" + BASE64_KEY);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final int iterationCount;
  private final String encodedSalt;
  private final byte[] storedKey;
  private final byte[] serverKey;

  private ScramVerifier(
      int iterationCount, String encodedSalt, byte[] storedKey, byte[] serverKey) {
    this.iterationCount = iterationCount;
    this.encodedSalt = encodedSalt;
    this.storedKey = storedKey;
    this.serverKey = serverKey;
  }

  /** Derives a verifier with a random salt. */
  public static ScramVerifier create(String password) {
    if (password.isEmpty()) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "password must not be empty");
    }
    byte[] salt = new byte[SALT_LENGTH];
    RANDOM.nextBytes(salt);
    return deriveVerifier(password, salt, ITERATION_COUNT);
  }

  /**
   * Returns a verifier that no password matches. Its salt depends only on the arguments, so a login
   * exchange does not reveal that {@code userName} does not exist.
   */
  public static ScramVerifier createUnmatchable(String userName, String secret) {
    byte[] digest = computeHmac(secret.getBytes(UTF_8), "SCRAM salt of " + userName);
    return new ScramVerifier(
        ITERATION_COUNT,
        encodeBase64(Arrays.copyOf(digest, SALT_LENGTH)),
        new byte[KEY_LENGTH],
        new byte[KEY_LENGTH]);
  }

  /** Parses a verifier that a client derived, and refuses parameters outside the limits. */
  public static ScramVerifier parseUntrusted(String text) {
    ScramVerifier verifier = parse(text);
    if (!verifier.isWithinLimits()) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "a SCRAM verifier needs 1 to %d iterations and a base 64 salt of 1 to %d bytes",
          MAX_ITERATION_COUNT,
          MAX_SALT_LENGTH);
    }
    return verifier;
  }

  /** Parses the output of {@link #format}. */
  public static ScramVerifier parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "malformed SCRAM verifier");
    }
    return new ScramVerifier(
        Integer.parseInt(matcher.group(1)),
        matcher.group(2),
        Base64.getDecoder().decode(matcher.group(3)),
        Base64.getDecoder().decode(matcher.group(4)));
  }

  /** Returns PostgreSQL's {@code SCRAM-SHA-256$iterations:salt$storedKey:serverKey}. */
  public String format() {
    return "SCRAM-SHA-256$"
        + iterationCount
        + ":"
        + encodedSalt
        + "$"
        + encodeBase64(storedKey)
        + ":"
        + encodeBase64(serverKey);
  }

  public int getIterationCount() {
    return iterationCount;
  }

  public String getEncodedSalt() {
    return encodedSalt;
  }

  public boolean matchesPassword(String password) {
    if (!isWithinLimits()) {
      throw SqlException.of(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "the stored SCRAM verifier, with %d iterations, is outside the limits; set the password again",
          iterationCount);
    }
    ScramVerifier derived =
        deriveVerifier(password, Base64.getDecoder().decode(encodedSalt), iterationCount);
    return MessageDigest.isEqual(derived.storedKey, storedKey);
  }

  public boolean matchesProof(String authMessage, byte[] clientProof) {
    if (clientProof.length != KEY_LENGTH) {
      return false;
    }
    byte[] clientKey = computeHmac(storedKey, authMessage);
    for (int i = 0; i < KEY_LENGTH; i++) {
      clientKey[i] ^= clientProof[i];
    }
    return MessageDigest.isEqual(computeSha256(clientKey), storedKey);
  }

  /** Returns the ServerSignature in base 64. */
  public String signMessage(String authMessage) {
    return encodeBase64(computeHmac(serverKey, authMessage));
  }

  private boolean isWithinLimits() {
    try {
      return iterationCount >= 1
          && iterationCount <= MAX_ITERATION_COUNT
          && Base64.getDecoder().decode(encodedSalt).length <= MAX_SALT_LENGTH;
    } catch (IllegalArgumentException malformedSalt) {
      return false;
    }
  }

  private static ScramVerifier deriveVerifier(String password, byte[] salt, int iterationCount) {
    byte[] saltedPassword;
    try {
      saltedPassword =
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
              .generateSecret(
                  new PBEKeySpec(
                      preparePassword(password).toCharArray(),
                      salt,
                      iterationCount,
                      8 * KEY_LENGTH))
              .getEncoded();
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(failure);
    }
    return new ScramVerifier(
        iterationCount,
        encodeBase64(salt),
        computeSha256(computeHmac(saltedPassword, "Client Key")),
        computeHmac(saltedPassword, "Server Key"));
  }

  /** Applies SASLprep. As in libpq, a password that SASLprep prohibits is used unchanged. */
  private static String preparePassword(String password) {
    try {
      return password.isEmpty() ? password : new SASLprep().prepareStored(password);
    } catch (IllegalArgumentException | IndexOutOfBoundsException prohibited) {
      return password;
    }
  }

  private static byte[] computeHmac(byte[] key, String message) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      return mac.doFinal(message.getBytes(UTF_8));
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private static byte[] computeSha256(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
