package dev.skipline.integration.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.exception.ScramException;
import dev.skipline.integration.TestCluster;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** Sends raw protocol messages, including those that no driver would send. */
final class WireClient implements AutoCloseable {
  static final int PROTOCOL_3_0 = 3 << 16;

  /** The summary of the end of the stream. */
  static final String CLOSED = "closed";

  private static final Pattern SQLSTATE_FIELD = Pattern.compile("\0C(\\w{5})\0");

  private final Socket socket;
  private final DataInputStream input;
  private ByteBuffer body;
  private byte[] cancelKey;

  WireClient(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(120_000);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  static WireClient connect(TestCluster cluster) throws IOException {
    return new WireClient(cluster.getLocalCluster().getNode("broker-1").sqlPort());
  }

  static WireClient logIn(TestCluster cluster) throws IOException, ScramException {
    ScramClient scram =
        ScramClient.builder()
            .advertisedMechanisms(List.of("SCRAM-SHA-256"))
            .username("admin")
            .password(cluster.getLocalCluster().readPassword().toCharArray())
            .build();
    WireClient client = connect(cluster);
    client.sendStartup(PROTOCOL_3_0, "user", "admin", "");
    client.readAuthenticationData();
    byte[] clientFirst = scram.clientFirstMessage().toString().getBytes(UTF_8);
    client.sendMessage('p', "SCRAM-SHA-256", clientFirst.length, clientFirst);
    scram.serverFirstMessage(client.readAuthenticationData());
    client.sendMessage('p', scram.clientFinalMessage().toString().getBytes(UTF_8));
    scram.serverFinalMessage(client.readAuthenticationData());
    assertThat(client.readResponse()).endsWith("Z:I");
    return client;
  }

  /** Encodes a Character as a byte, a String with a terminator, and numbers in their own size. */
  static byte[] encodeFields(Object... fields) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    for (Object field : fields) {
      switch (field) {
        case Character value -> output.writeByte(value);
        case Short value -> output.writeShort(value);
        case Integer value -> output.writeInt(value);
        case Long value -> output.writeLong(value);
        case String value -> output.write((value + "\0").getBytes(UTF_8));
        default -> output.write((byte[]) field);
      }
    }
    return bytes.toByteArray();
  }

  void sendBytes(Object... fields) throws IOException {
    socket.getOutputStream().write(encodeFields(fields));
  }

  void sendStartup(Object... fields) throws IOException {
    byte[] bytes = encodeFields(fields);
    sendBytes(bytes.length + 4, bytes);
  }

  void sendMessage(char type, Object... fields) throws IOException {
    byte[] bytes = encodeFields(fields);
    sendBytes(type, bytes.length + 4, bytes);
  }

  void sendParse(String statement, String sql) throws IOException {
    sendMessage('P', statement, sql, (short) 0);
  }

  void sendBind(String portal, String statement) throws IOException {
    sendMessage('B', portal, statement, (short) 0, (short) 0, (short) 0);
  }

  /** Sends Parse, Bind with untyped text {@code values}, and Execute. */
  void sendStatement(String sql, String... values) throws IOException {
    sendParse("", sql);
    sendValues(values);
  }

  void sendValues(String... values) throws IOException {
    List<Object> fields = new ArrayList<>(List.of("", "", (short) 0, (short) values.length));
    for (String value : values) {
      byte[] bytes = value.getBytes(UTF_8);
      fields.add(bytes.length);
      fields.add(bytes);
    }
    fields.add((short) 0);
    sendMessage('B', fields.toArray());
    sendMessage('E', "", 0);
  }

  String runQuery(String sql) throws IOException {
    sendMessage('Q', sql);
    return readResponse();
  }

  String synchronize() throws IOException {
    sendMessage('S');
    return readResponse();
  }

  /** Returns the summaries of the messages up to ReadyForQuery or the end of the stream. */
  String readResponse() throws IOException {
    StringJoiner summaries = new StringJoiner(" ");
    String summary;
    do {
      summary = readMessage();
      summaries.add(summary);
    } while (!summary.startsWith("Z") && !summary.equals(CLOSED));
    return summaries.toString();
  }

  /** Returns the message's type and, after a colon, its SQLSTATE, tag, status or only value. */
  String readMessage() throws IOException {
    char type;
    try {
      type = (char) input.readUnsignedByte();
      body = ByteBuffer.wrap(input.readNBytes(input.readInt() - 4));
    } catch (EOFException | SocketException closed) {
      return CLOSED;
    }
    String text = StandardCharsets.ISO_8859_1.decode(body.duplicate()).toString();
    if (type == 'K') {
      cancelKey = text.getBytes(StandardCharsets.ISO_8859_1);
    }
    return switch (type) {
      case 'E' -> "E:" + SQLSTATE_FIELD.matcher(text).results().findFirst().orElseThrow().group(1);
      case 'C' -> "C:" + text.substring(0, text.length() - 1);
      case 'D' -> "D:" + text.substring(Math.min(6, text.length()));
      case 'Z' -> "Z:" + text;
      default -> String.valueOf(type);
    };
  }

  /** Returns the process ID and the secret key. */
  byte[] getCancelKey() {
    return cancelKey.clone();
  }

  void shutDownOutput() throws IOException {
    socket.shutdownOutput();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  String readAuthenticationData() throws IOException {
    assertThat(readMessage()).isEqualTo("R");
    return UTF_8.decode(body.position(4)).toString();
  }
}
