package dev.skipline.server.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.auth.ScramVerifier;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The server's side of a SCRAM-SHA-256 login, without channel binding.
 *
 * <pre>
 * ← AuthenticationSASL          SCRAM-SHA-256
 * → SASLInitialResponse         n,,n=,r=clientNonce
 * ← AuthenticationSASLContinue  r=clientNonce+serverNonce,s=salt,i=iterations
 * → SASLResponse                c=base64(n,,),r=clientNonce+serverNonce,p=proof
 * ← AuthenticationSASLFinal     v=signature
 * ← AuthenticationOk
 * </pre>
 */
final class ScramExchange {
  private static final String MECHANISM = "SCRAM-SHA-256";
  private static final int AUTHENTICATION_OK = 0;
  private static final int SASL = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("(?<header>[ny],,)(?<bare>n=[^,]*,r=(?<nonce>[!-+\\--~]+)(,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile(
          "(?<signed>c=(?<header>[^,]*),r=(?<nonce>[^,]*)(,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=)");
  private static final SecureRandom RANDOM = new SecureRandom();

  private ScramExchange() {}

  /** {@code proofChecker} runs the check of the client's proof, and throws unless it passes. */
  static void authenticate(
      MessageReader reader,
      MessageWriter writer,
      ScramVerifier verifier,
      Consumer<BooleanSupplier> proofChecker)
      throws IOException {
    writer.writeAuthentication(SASL, MECHANISM + "\0\0");
    MessageBody initialResponse = awaitResponse(reader, writer);
    String mechanism = initialResponse.readString();
    byte[] data = initialResponse.readValue();
    if (!mechanism.equals(MECHANISM) || data == null) {
      throw createMalformedError();
    }
    Matcher clientFirst = matchMessage(CLIENT_FIRST, new String(data, UTF_8));

    byte[] serverNonce = new byte[18];
    RANDOM.nextBytes(serverNonce);
    String nonce = clientFirst.group("nonce") + Base64.getEncoder().encodeToString(serverNonce);
    String serverFirst =
        "r=" + nonce + ",s=" + verifier.getEncodedSalt() + ",i=" + verifier.getIterationCount();
    writer.writeAuthentication(SASL_CONTINUE, serverFirst);

    Matcher clientFinal =
        matchMessage(CLIENT_FINAL, awaitResponse(reader, writer).readRemainingText());
    String encodedHeader =
        Base64.getEncoder().encodeToString(clientFirst.group("header").getBytes(UTF_8));
    if (!clientFinal.group("header").equals(encodedHeader)
        || !clientFinal.group("nonce").equals(nonce)) {
      throw createMalformedError();
    }
    String authMessage =
        clientFirst.group("bare") + "," + serverFirst + "," + clientFinal.group("signed");
    byte[] proof = Base64.getDecoder().decode(clientFinal.group("proof"));
    proofChecker.accept(() -> verifier.matchesProof(authMessage, proof));
    writer.writeAuthentication(SASL_FINAL, "v=" + verifier.signMessage(authMessage));
    writer.writeAuthentication(AUTHENTICATION_OK, "");
  }

  private static MessageBody awaitResponse(MessageReader reader, MessageWriter writer)
      throws IOException {
    writer.flush();
    if (reader.readHeader() != 'p') {
      throw new ProtocolException("expected a SASL response");
    }
    return reader.readBody(MessageReader.MAX_LOGIN_MESSAGE_BYTES);
  }

  private static Matcher matchMessage(Pattern pattern, String message) {
    Matcher matcher = pattern.matcher(message);
    if (!matcher.matches()) {
      throw createMalformedError();
    }
    return matcher;
  }

  private static SqlException createMalformedError() {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
  }
}
