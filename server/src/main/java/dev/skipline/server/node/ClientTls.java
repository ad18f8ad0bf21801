package dev.skipline.server.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.net.InetAddresses;
import dev.skipline.storage.io.DurableFiles;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.slf4j.LoggerFactory;

/** The TLS identity that a node presents to PostgreSQL and HTTP clients. */
final class ClientTls {
  private static final Duration VALIDITY = Duration.ofDays(3650);

  private ClientTls() {}

  static SSLContext loadContext(Path certificateFile, Path keyFile) throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile());
    var context = (JdkSslContext) builder.sslProvider(SslProvider.JDK).build();
    try {
      runHandshake(context);
    } catch (DecoderException failure) {
      throw new IOException(
          "a TLS handshake with the key %s and the certificate %s fails; check that they match: %s"
              .formatted(keyFile, certificateFile, failure.getMessage()),
          failure);
    }
    return context.context();
  }

  /** Connects in memory. The JDK pairs any key with any certificate; only a client notices. */
  private static void runHandshake(SslContext serverContext) throws IOException {
    SslContext clientContext =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm("")
            .build();
    var server = new EmbeddedChannel(serverContext.newHandler(UnpooledByteBufAllocator.DEFAULT));
    var client = new EmbeddedChannel(clientContext.newHandler(UnpooledByteBufAllocator.DEFAULT));
    try {
      while (!client.outboundMessages().isEmpty()) {
        transferMessages(client, server);
        transferMessages(server, client);
      }
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  private static void transferMessages(EmbeddedChannel source, EmbeddedChannel target) {
    for (Object message = source.readOutbound(); message != null; message = source.readOutbound()) {
      target.writeInbound(message);
    }
  }

  /** Uses the self-signed certificate in {@code dataDirectory}, which the first start creates. */
  static SSLContext loadGeneratedContext(Path dataDirectory, String host) throws IOException {
    Path certificateFile = dataDirectory.resolve("tls-certificate.pem");
    Path keyFile = dataDirectory.resolve("tls-key.pem");
    if (!Files.exists(certificateFile) || !Files.exists(keyFile)) {
      Files.deleteIfExists(certificateFile);
      try {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        KeyPair keys = generator.generateKeyPair();
        writePem(keyFile, "PRIVATE KEY", keys.getPrivate().getEncoded());
        writePem(certificateFile, "CERTIFICATE", createCertificate(keys, host).getEncoded());
      } catch (NoSuchAlgorithmException | OperatorCreationException failure) {
        throw new IOException("cannot generate " + certificateFile, failure);
      }
    }
    LoggerFactory.getLogger(ClientTls.class)
        .info("Clients must use TLS. They can verify this broker with {}", certificateFile);
    return loadContext(certificateFile, keyFile);
  }

  private static X509CertificateHolder createCertificate(KeyPair keys, String host)
      throws IOException, OperatorCreationException {
    BigInteger serialNumber = new BigInteger(127, new SecureRandom());
    // Distinct subjects let a client keep the certificates of all brokers in one file.
    X500Principal subject = new X500Principal("CN=Skipline broker " + serialNumber.toString(36));
    GeneralName[] hostNames =
        Stream.of(host, "localhost", "127.0.0.1")
            .distinct()
            .map(name ->
                new GeneralName(
                    InetAddresses.isInetAddress(name) ? GeneralName.iPAddress : GeneralName.dNSName,
                    name))
            .toArray(GeneralName[]::new);
    Instant start = Instant.now().minus(Duration.ofDays(1));
    return new JcaX509v3CertificateBuilder(
            subject,
            serialNumber,
            Date.from(start),
            Date.from(start.plus(VALIDITY)),
            subject,
            keys.getPublic())
        .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hostNames))
        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
  }

  private static void writePem(Path file, String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    DurableFiles.writeFile(file, text.toString().getBytes(US_ASCII));
  }
}
