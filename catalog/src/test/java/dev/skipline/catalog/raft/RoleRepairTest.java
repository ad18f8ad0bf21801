package dev.skipline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RoleRepairTest {
  private static final NodeAddress SELF = new NodeAddress("self.invalid", 1);
  private static final LogId LOG_ID = new LogId(0, 1);
  private static final RecoveryFloor FLOOR = new RecoveryFloor(0, TermIndex.INITIAL_VALUE, true);
  private static final ClusterSecret SECRET =
      new ClusterSecret("s".repeat(ClusterSecret.MIN_LENGTH));

  @TempDir Path directory;

  @Test
  void campaignsAgainAfterAFailedWriteOfTheTerm() throws Exception {
    CountDownLatch voteRequest = new CountDownLatch(1);
    try (RpcClient rpc = new RpcClient(SECRET);
        RpcServer voter = new RpcServer(SECRET);
        RaftMember member =
            new RaftMember(
                SELF,
                List.of(SELF, startVoter(voter, voteRequest)),
                directory,
                LOG_ID,
                rpc,
                new RecentCallers(Ticker.systemTicker()))) {
      // A directory at the path of the temporary file fails each write of the term.
      Path temporaryPath = directory.resolve(LOG_ID + "/current/raft-meta.tmp");
      Files.createDirectories(temporaryPath.resolve("child"));
      member.getTransport().setFloor(FLOOR);
      while (member.getTerm() < 2) {
        member.superviseRole();
        Thread.sleep(50);
      }
      assertThat(voteRequest.getCount()).isOne();

      Files.move(temporaryPath, directory.resolve("moved"));
      while (!voteRequest.await(50, TimeUnit.MILLISECONDS)) {
        member.superviseRole();
      }
    }
  }

  @Test
  void votesBeforeItsLogListsIt() throws IOException {
    NodeAddress candidate = new NodeAddress("candidate.invalid", 1);
    try (RpcClient rpc = new RpcClient(SECRET);
        RaftMember member = openOutsideConfiguration(candidate, rpc)) {
      member.getTransport().setFloor(FLOOR);
      var request =
          RequestVoteRequestProto.newBuilder()
              .setCandidateTerm(2)
              .setCandidateLastEntry(TermIndex.valueOf(1, 5).toProto());
      request
          .getServerRequestBuilder()
          .setRequestorId(RaftSettings.toPeer(candidate).getId().toByteString())
          .setReplyId(RaftSettings.toPeer(SELF).getId().toByteString())
          .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(LOG_ID.toGroupId()));
      var envelope =
          new RaftTransport.Envelope(
              request.build().toByteArray(), LeaderLog.UNVERIFIED, new EntryId(0, ""));

      byte[] reply = member.getTransport().handleRequestVote(envelope).message();
      assertThat(RequestVoteReplyProto.parseFrom(reply).getServerReply().getSuccess()).isTrue();
    }
  }

  private RaftMember openOutsideConfiguration(NodeAddress onlyVoter, RpcClient rpc)
      throws IOException {
    var entry = LogEntryProto.newBuilder();
    entry
        .getConfigurationEntryBuilder()
        .addPeers(RaftSettings.toPeer(onlyVoter).getRaftPeerProto());
    new RaftDirectory(directory).raiseToFirstTerm(LOG_ID);
    new ConfigurationFile(directory.resolve(LOG_ID + "/current")).writeEntry(entry.build());
    return new RaftMember(
        SELF,
        List.of(SELF, onlyVoter),
        directory,
        LOG_ID,
        rpc,
        new RecentCallers(Ticker.systemTicker()));
  }

  /** The voter grants every pre-vote, and counts down {@code voteRequest} at a real request. */
  private static NodeAddress startVoter(RpcServer voter, CountDownLatch voteRequest) {
    voter.registerBlocking(
        RaftTransport.REQUEST_VOTE,
        envelope -> {
          var request = RequestVoteRequestProto.parseFrom(envelope.message());
          if (!request.getPreVote()) {
            voteRequest.countDown();
          }
          var reply = RequestVoteReplyProto.newBuilder();
          reply
              .getServerReplyBuilder()
              .setReplyId(request.getServerRequest().getReplyId())
              .setSuccess(request.getPreVote());
          return new RaftTransport.Reply(reply.build().toByteArray(), Set.of());
        });
    return new NodeAddress("127.0.0.1", voter.listen("127.0.0.1", 0));
  }
}
