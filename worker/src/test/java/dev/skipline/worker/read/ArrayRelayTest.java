package dev.skipline.worker.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorList;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.worker.read.ReadProtocol.ArrayReference;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ArrayRelayTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(45);
  private static final String DIGEST = "digest";

  /** Two pages and a part of a third. */
  private static final Vector ARRAY = LongVector.of(new Random(1).longs(300_000).toArray());

  private final ClusterSecret secret = new ClusterSecret("0123456789abcdef0123456789abcdef");
  private final RpcClient client = new RpcClient(secret);
  private final MemoryBudget taskMemory = new MemoryBudget("query", Long.MAX_VALUE, null);
  private final Cancellation cancellation = new Cancellation();
  private final List<Node> nodes = Stream.generate(Node::new).limit(3).toList();

  private final class Node {
    final RpcServer server = new RpcServer(secret);
    final ArrayRelay relay =
        new ArrayRelay(
            server, client, new ArrayCache(MemoryBudget.createNodePool("node", 64 << 20)));
    final NodeAddress address = new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0));

    CompletableFuture<Optional<VectorList>> acquireArray(
        @Nullable ByteBuffer content, @Nullable Node source) {
      var reference =
          new ArrayReference(
              DIGEST, ARRAY.estimateBytes(), content, source == null ? null : source.address);
      return RpcServer.runBlocking(() -> {
        try (ArrayCache.Lease lease =
            relay.acquireArrays(List.of(reference), cancellation, taskMemory)) {
          return Optional.ofNullable(lease.getArrays().get(DIGEST));
        }
      });
    }
  }

  @AfterEach
  void closeEndpoints() {
    client.close();
    nodes.forEach(node -> node.server.close());
  }

  @Test
  void copiesAnArrayFromASourceThatStillAwaitsIt() {
    List<CompletableFuture<Optional<VectorList>>> results =
        List.of(
            nodes.get(2).acquireArray(null, nodes.get(1)),
            nodes.get(2).acquireArray(null, nodes.get(1)),
            nodes.get(1).acquireArray(null, nodes.get(0)),
            nodes.get(0).acquireArray(RecordCodec.encode(Vector.class, ARRAY), null));
    results.forEach(result -> assertThat(result).succeedsWithin(TIMEOUT));
    for (CompletableFuture<Optional<VectorList>> result : results) {
      assertThat(new VectorList(ARRAY).getDigest())
          .isEqualTo(result.join().orElseThrow().getDigest());
    }
    assertThat(taskMemory.getReservedBytes()).isZero();
  }

  @Test
  void arrayStaysMissingIfItsSourceIsDownOrNeverGetsIt() {
    nodes.get(0).server.close();
    var fromFailedSource = nodes.get(1).acquireArray(null, nodes.get(0));
    var fromEmptySource = nodes.get(2).acquireArray(null, nodes.get(1));
    assertThat(fromFailedSource).succeedsWithin(TIMEOUT).isEqualTo(Optional.empty());
    assertThat(fromEmptySource).succeedsWithin(TIMEOUT).isEqualTo(Optional.empty());
  }
}
