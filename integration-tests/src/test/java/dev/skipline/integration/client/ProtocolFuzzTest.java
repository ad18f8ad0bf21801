package dev.skipline.integration.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Sends seeded mutations of valid conversations. The broker must end each one without hanging,
 * without an internal error, and without admitting a client that has not logged in.
 */
class ProtocolFuzzTest {
  private static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 4000);
  private static final int[] BOUNDARY_VALUES = {
    0, 1, -1, -2, 4, 9999, 10_000, 0x4000, 0x7fff, 0xffff, Integer.MAX_VALUE, Integer.MIN_VALUE
  };

  private record Message(char type, byte[] body) {
    static Message of(char type, Object... fields) throws IOException {
      return new Message(type, WireClient.encodeFields(fields));
    }
  }

  private final SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 1));

  @Test
  void neverAdmitsAMutatedLogin() throws Exception {
    TestCluster cluster = SharedCluster.getCluster();
    byte[] clientFinal = ("c=biws,r=x,p=" + "A".repeat(43) + "=").getBytes(UTF_8);
    byte[] login =
        WireClient.encodeFields(
            20,
            WireClient.PROTOCOL_3_0,
            "user",
            "admin",
            "",
            'p',
            31,
            "SCRAM-SHA-256",
            9,
            "n,,n=,r=x".getBytes(UTF_8),
            'p',
            clientFinal.length + 4,
            clientFinal,
            'Q',
            13,
            "SELECT 1");

    Set<String> responses = new HashSet<>();
    for (int iteration = 0; iteration < ITERATION_COUNT / 4; iteration++) {
      try (WireClient client = WireClient.connect(cluster)) {
        client.sendBytes(mutateBytes(login));
        client.shutDownOutput();
        responses.add(client.readResponse());
      }
    }
    assertThat(responses)
        .contains("R R E:08P01 closed")
        .allSatisfy(response ->
            assertThat(response).endsWith(WireClient.CLOSED).doesNotContain("E:XX", "K"));
  }

  @Test
  void answersMutatedMessagesWithoutAnInternalError() throws Exception {
    TestCluster cluster = SharedCluster.getCluster();
    List<List<Message>> conversations = buildConversations();
    int errorCount = 0;
    try (WireClient client = WireClient.logIn(cluster)) {
      for (List<Message> conversation : conversations) {
        assertThat(sendConversation(client, conversation))
            .contains("C:SELECT")
            .doesNotContain("E:");
      }
      for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
        List<Message> messages =
            new ArrayList<>(conversations.get(random.nextInt(conversations.size())));
        // Bind has the most structure, so it gets half of the mutations.
        int index = random.nextBoolean() ? 2 : random.nextInt(messages.size());
        Message original = messages.get(index);
        switch (random.nextInt(10)) {
          case 0 -> Collections.swap(messages, index, random.nextInt(messages.size()));
          case 1 ->
              messages.set(
                  index, new Message("PBDECHdcf".charAt(random.nextInt(9)), original.body()));
          default ->
              messages.set(index, new Message(original.type(), mutateBytes(original.body())));
        }
        String response = sendConversation(client, messages);
        assertThat(response)
            .as("iteration %d", iteration)
            .endsWith("Z:I")
            .doesNotContain("E:XX", "E:53200");
        errorCount += response.contains("E:") ? 1 : 0;
      }
      assertThat(client.runQuery("SELECT count(*) FROM numbers")).contains("D:200000");
    }
    assertThat(errorCount).isBetween(ITERATION_COUNT / 4, ITERATION_COUNT - 1);
  }

  private static String sendConversation(WireClient client, List<Message> messages)
      throws IOException {
    for (Message message : messages) {
      client.sendMessage(message.type(), message.body());
    }
    return client.synchronize();
  }

  /** Returns a round trip of a text and of a binary value of each type. */
  private static List<List<Message>> buildConversations() throws IOException {
    List<List<Message>> conversations = new ArrayList<>();
    addRoundTrips(conversations, 16, "true", '\1');
    addRoundTrips(conversations, 21, "-12", (short) -12);
    addRoundTrips(conversations, 23, "123456", 123_456);
    addRoundTrips(conversations, 20, "1234567890123", 1_234_567_890_123L);
    addRoundTrips(conversations, 700, "1.5e10", Float.floatToIntBits(1.5f));
    addRoundTrips(conversations, 701, "-Infinity", Double.doubleToLongBits(0.1));
    addRoundTrips(
        conversations,
        1700,
        "12.5e2",
        (short) 2,
        (short) 0,
        (short) 0,
        (short) 1,
        (short) 12,
        (short) 5000);
    addRoundTrips(conversations, 25, "naïve", "naïve".getBytes(UTF_8));
    addRoundTrips(conversations, 1082, "2027-01-08", 9869);
    addRoundTrips(conversations, 1114, "2027-01-08 09:30:00.5", 852_715_800_000_000L);
    addRoundTrips(conversations, 1184, "2027-01-08T09:30:00+05:30", -1L);
    addRoundTrips(conversations, 1186, "1 mon 2 days 03:04:05", 5L, 2, 1);
    addRoundTrips(conversations, 1007, "{7,NULL}", 1, 1, 23, 2, 1, 4, 7, -1);
    addRoundTrips(conversations, 1009, "{\"a\\\"b\",c}", 1, 0, 25, 1, 1, 1, 'c');
    return conversations;
  }

  private static void addRoundTrips(
      List<List<Message>> conversations, int oid, String text, Object... binaryFields)
      throws IOException {
    for (short format = 0; format <= 1; format++) {
      byte[] value = format == 0 ? text.getBytes(UTF_8) : WireClient.encodeFields(binaryFields);
      conversations.add(
          List.of(
              Message.of('P', "", "SELECT $1", (short) 1, oid),
              Message.of('D', 'S', ""),
              Message.of(
                  'B',
                  "",
                  "",
                  (short) 1,
                  format,
                  (short) 1,
                  value.length,
                  value,
                  (short) 1,
                  (short) (1 - format)),
              Message.of('D', 'P', ""),
              Message.of('E', "", 0),
              Message.of('C', 'P', "")));
    }
  }

  private byte[] mutateBytes(byte[] original) {
    byte[] bytes = original.clone();
    do {
      int offset = random.nextInt(bytes.length);
      int boundary = BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)];
      byte[] boundaryBytes = ByteBuffer.allocate(4).putInt(boundary).array();
      switch (random.nextInt(6)) {
        case 0 -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length + 8));
        case 1 ->
            System.arraycopy(boundaryBytes, 0, bytes, offset, Math.min(4, bytes.length - offset));
        case 2 ->
            System.arraycopy(boundaryBytes, 2, bytes, offset, Math.min(2, bytes.length - offset));
        case 3 -> bytes[offset] = (byte) random.nextInt(256);
        default -> bytes[offset] = (byte) (bytes[offset] ^ (1 << random.nextInt(8)));
      }
    } while (bytes.length > 0 && random.nextInt(4) == 0);
    return bytes;
  }
}
