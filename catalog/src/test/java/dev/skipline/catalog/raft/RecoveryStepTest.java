package dev.skipline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.rpc.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoveryStepTest {
  private static final List<NodeAddress> MEMBERS =
      IntStream.rangeClosed(1, 4)
          .mapToObj(port -> new NodeAddress("catalog.invalid", port))
          .toList();

  @Test
  void emptyMemberDoesNotConfirmTheOldLogOfASingleMember() {
    NodeAddress self = MEMBERS.getFirst();
    List<NodeAddress> voters = MEMBERS.subList(0, 3);
    LogId oldId = new LogId(1, 1);
    LogId currentId = new LogId(2, 1);
    Map<NodeAddress, MemberStatus> statuses =
        Map.of(
            self,
            createStatus(oldId, 10, List.of(self)),
            MEMBERS.get(1),
            createStatus(currentId, 20, voters),
            MEMBERS.get(2),
            createStatus(currentId, 20, voters),
            MEMBERS.get(3),
            createStatus(oldId, -1, MEMBERS.subList(1, 4)));

    assertThat(RecoveryStep.chooseStep(self, statuses, voters, false))
        .isEqualTo(new RecoveryStep.JoinLog(currentId, voters));
  }

  @Test
  void sourceOfAnInterruptedFoundingKeepsItsEntries() {
    NodeAddress self = MEMBERS.getFirst();
    List<NodeAddress> voters = MEMBERS.subList(0, 3);
    Map<NodeAddress, MemberStatus> statuses =
        Map.of(
            self,
            createStatus(new LogId(2, 1), 30, voters),
            MEMBERS.get(1),
            createStatus(new LogId(1, 1), 20, voters),
            MEMBERS.get(2),
            createStatus(new LogId(1, 1), 20, voters));

    assertThat(RecoveryStep.chooseStep(self, statuses, voters, false))
        .isEqualTo(new RecoveryStep.FoundLog(voters, Set.of(), true));
  }

  @Test
  void interruptedFoundingDoesNotOutrankLaterEntriesOfTheOldLog() {
    List<NodeAddress> voters = MEMBERS.subList(0, 3);
    Map<NodeAddress, MemberStatus> statuses =
        Map.of(
            MEMBERS.get(0),
            createStatus(new LogId(1, 1), 30, voters),
            MEMBERS.get(1),
            createStatus(new LogId(2, 1), 20, voters),
            MEMBERS.get(2),
            createStatus(new LogId(1, 1), 25, voters));

    assertThat(RecoveryStep.chooseStep(MEMBERS.getFirst(), statuses, voters, false))
        .isEqualTo(new RecoveryStep.FoundLog(voters, Set.of(), false));
  }

  @Test
  void restartedMemberWaitsForTheAbsentOne() {
    List<NodeAddress> voters = MEMBERS.subList(0, 3);
    MemberStatus status = createStatus(new LogId(1, 1), 30, voters);
    Map<NodeAddress, MemberStatus> statuses = Map.of(voters.get(0), status, voters.get(1), status);

    assertThat(RecoveryStep.chooseStep(voters.getFirst(), statuses, voters, false))
        .isEqualTo(new RecoveryStep.Wait());
  }

  private static MemberStatus createStatus(LogId logId, long lastIndex, List<NodeAddress> voters) {
    return new MemberStatus(
        0, logId, 1, lastIndex < 0 ? 0 : 1, lastIndex, List.of(voters), false, false, Set.of());
  }
}
