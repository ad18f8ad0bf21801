package dev.skipline.rpc;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.Certificate;
import java.security.spec.ECPrivateKeySpec;
import java.security.spec.ECPublicKeySpec;
import java.time.Instant;
import java.util.Date;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManager;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.jcajce.provider.asymmetric.util.EC5Util;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * The identity that nodes of one cluster share. Each node derives the same P-256 key from the
 * secret and trusts that key alone, which gives mutual TLS with no certificates to distribute or
 * renew.
 */
public final class ClusterSecret {
  /** The public key allows offline guessing, so the secret must be long and random. */
  public static final int MIN_LENGTH = 24;

  private final KeyManager keyManager;
  private final TrustManager trustManager;

  public ClusterSecret(String value) {
    checkArgument(
        value.length() >= MIN_LENGTH,
        "the cluster secret must have at least %s characters",
        MIN_LENGTH);
    try {
      KeyStore keyStore = deriveKeyStore(value);
      KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
      keyManagers.init(keyStore, new char[0]);
      keyManager = keyManagers.getKeyManagers()[0];
      trustManager = new PinnedKeyTrustManager(keyStore.getCertificate("node").getPublicKey());
    } catch (GeneralSecurityException | OperatorCreationException | IOException failure) {
      throw new IllegalStateException(
          "cannot derive the TLS identity from the cluster secret", failure);
    }
  }

  public KeyManager getKeyManager() {
    return keyManager;
  }

  /** Returns a trust manager for the cluster's key. It ignores host names. */
  public TrustManager getTrustManager() {
    return trustManager;
  }

  private static KeyStore deriveKeyStore(String value)
      throws GeneralSecurityException, OperatorCreationException, IOException {
    var curve = CustomNamedCurves.getByName("secp256r1");
    byte[] seed =
        Hashing.hmacSha512(value.getBytes(UTF_8))
            .hashString("skipline node key 1", UTF_8)
            .asBytes();
    BigInteger scalar =
        new BigInteger(1, seed).mod(curve.getN().subtract(BigInteger.ONE)).add(BigInteger.ONE);
    KeyFactory keys = KeyFactory.getInstance("EC");
    var parameters = EC5Util.convertToSpec(curve);
    PrivateKey privateKey = keys.generatePrivate(new ECPrivateKeySpec(scalar, parameters));
    PublicKey publicKey =
        keys.generatePublic(
            new ECPublicKeySpec(EC5Util.convertPoint(curve.getG().multiply(scalar)), parameters));

    // The validity period is unbounded so that clock skew cannot disconnect a node.
    X500Principal name = new X500Principal("CN=skipline");
    Certificate certificate =
        new JcaX509CertificateConverter()
            .getCertificate(
                new JcaX509v3CertificateBuilder(
                        name,
                        BigInteger.ONE,
                        Date.from(Instant.EPOCH),
                        Date.from(Instant.parse("9999-12-31T23:59:59Z")),
                        name,
                        publicKey)
                    .build(new JcaContentSignerBuilder("SHA256withECDSA").build(privateKey)));
    KeyStore keyStore = KeyStore.getInstance("JKS");
    keyStore.load(null, null);
    keyStore.setKeyEntry("node", privateKey, new char[0], new Certificate[] {certificate});
    return keyStore;
  }
}
