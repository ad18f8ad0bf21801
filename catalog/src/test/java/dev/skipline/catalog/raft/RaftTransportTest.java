package dev.skipline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.NodeConfig;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RaftTransportTest {
  private static final NodeAddress FOLLOWER = new NodeAddress("follower.invalid", 1);
  private static final NodeAddress LEADER = new NodeAddress("leader.invalid", 1);
  private static final ClusterSecret SECRET =
      new ClusterSecret("s".repeat(ClusterSecret.MIN_LENGTH));

  /** The injection point at the start of the thread that writes Ratis's log. */
  private static final String LOG_WRITER_START = "SegmentedRaftLogWorker.runWorker";

  /** In term 1 the second append is a longer retry; in term 2 it replaces the first one's entry. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void storesAnAppendThatOverlapsAnUnflushedOne(long secondTerm, @TempDir Path directory)
      throws IOException, InterruptedException {
    CountDownLatch diskStall = new CountDownLatch(1);
    CodeInjectionForTesting.put(
        LOG_WRITER_START,
        (_, _, _) -> {
          Uninterruptibles.awaitUninterruptibly(diskStall);
          return true;
        });
    NodeConfig config =
        new NodeConfig(directory, "", 0, FOLLOWER, List.of(FOLLOWER, LEADER), "zone", SECRET);
    try (RpcClient rpc = new RpcClient(SECRET);
        RaftMember member =
            new RaftMember(
                config.address(),
                config.catalogMembers(),
                directory,
                new LogId(0, 1),
                rpc,
                new RecentCallers(Ticker.systemTicker()))) {
      // A member below its floor accepts appends, but does not campaign.
      member.getTransport().setFloor(new RecoveryFloor(0, TermIndex.valueOf(9, 9), true));
      var first = startAppend(member, 1, 1);
      var second = startAppend(member, secondTerm, 2);
      diskStall.countDown();

      assertThat(first.join().getMatchIndex()).isEqualTo(0);
      assertThat(second.join().getMatchIndex()).isEqualTo(1);
      assertThat(member.getStatus().getLastEntry()).isEqualTo(TermIndex.valueOf(secondTerm, 1));
    } finally {
      CodeInjectionForTesting.remove(LOG_WRITER_START);
    }
  }

  /**
   * Sends {@code entryCount} entries from index 0, and gives them time to reach the log's queue.
   */
  private static CompletableFuture<AppendEntriesReplyProto> startAppend(
      RaftMember member, long term, int entryCount) throws InterruptedException {
    var request = AppendEntriesRequestProto.newBuilder().setLeaderTerm(term).setLeaderCommit(-1);
    request
        .getServerRequestBuilder()
        .setRequestorId(RaftSettings.toPeer(LEADER).getId().toByteString())
        .setReplyId(RaftSettings.toPeer(FOLLOWER).getId().toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(member.getLogId().toGroupId()));
    for (int index = 0; index < entryCount; index++) {
      request
          .addEntriesBuilder()
          .setTerm(term)
          .setIndex(index)
          .getMetadataEntryBuilder()
          .setCommitIndex(-1);
    }
    var envelope =
        new RaftTransport.Envelope(
            request.build().toByteArray(), LeaderLog.UNVERIFIED, new EntryId(0, ""));
    var reply =
        RpcServer.runBlocking(() ->
            AppendEntriesReplyProto.parseFrom(
                member.getTransport().handleAppendEntries(envelope).message()));
    Thread.sleep(1000);
    return reply;
  }
}
