package dev.skipline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.skipline.rpc.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** The last entry that a removed member receives is usually the joint configuration. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void removedMembersDoNotReplaceTheLogOfTheRemainingMember(int remainingIndex) {
    List<NodeAddress> voters = MEMBERS.subList(0, 3);
    NodeAddress remaining = voters.get(remainingIndex);
    NodeAddress removed = voters.get((remainingIndex + 1) % 3);
    NodeAddress lagging = voters.get((remainingIndex + 2) % 3);
    LogId oldId = new LogId(1, 1);
    LogId newId = new LogId(1, 2);
    Map<NodeAddress, MemberStatus> statuses = new HashMap<>();
    statuses.put(remaining, createStatus(newId, 30, List.of(remaining)));
    statuses.put(removed, createStatus(oldId, 20, List.of(List.of(remaining), voters), false));
    statuses.put(lagging, createStatus(oldId, 19, voters));

    assertThat(RecoveryStep.chooseStep(remaining, statuses, voters, false))
        .isInstanceOf(RecoveryStep.Resume.class);
    assertThat(List.of(removed, lagging))
        .extracting(member -> RecoveryStep.chooseStep(member, statuses, voters, false))
        .containsOnly(new RecoveryStep.JoinLog(newId, List.of(remaining)));

    // No removed member's log has the change.
    statuses.put(removed, createStatus(new LogId(2, 1), -1, voters));
    assertThat(RecoveryStep.chooseStep(remaining, statuses, voters, false))
        .isInstanceOf(RecoveryStep.Resume.class);
    assertThat(RecoveryStep.chooseStep(lagging, statuses, voters, false))
        .isEqualTo(new RecoveryStep.Wait());

    // A disk from an earlier period as the single member lacks the entries up to index 19.
    statuses.put(remaining, createStatus(newId, 10, List.of(remaining)));
    assertThat(RecoveryStep.chooseStep(remaining, statuses, voters, false))
        .isEqualTo(new RecoveryStep.JoinLog(oldId, voters));
  }

  /** The members went from A, B and C to A, and then to A and B. A has its disk of before that. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 20})
  void removedMemberDoesNotConfirmTheOldDiskOfASingleMember(int removedLastIndex) {
    List<NodeAddress> configured = MEMBERS.subList(0, 3);
    List<NodeAddress> current = MEMBERS.subList(0, 2);
    NodeAddress single = MEMBERS.getFirst();
    LogId currentId = new LogId(1, 1);
    Map<NodeAddress, MemberStatus> statuses = new HashMap<>();
    statuses.put(single, createStatus(new LogId(1, 2), 30, List.of(single)));
    statuses.put(
        MEMBERS.get(2),
        createStatus(currentId, removedLastIndex, List.of(List.of(single), configured), false));
    assertThat(RecoveryStep.chooseStep(single, statuses, configured, false))
        .isEqualTo(new RecoveryStep.Wait());

    statuses.put(MEMBERS.get(1), createStatus(currentId, 40, current));
    assertThat(RecoveryStep.chooseStep(single, statuses, configured, false))
        .isEqualTo(new RecoveryStep.JoinLog(currentId, current));
    assertThat(RecoveryStep.chooseStep(MEMBERS.get(1), statuses, configured, false))
        .isEqualTo(new RecoveryStep.Wait());
  }

  @Test
  void singleMemberKeepsItsLogBesideAGreaterCopyThatOnlyItCouldLead() {
    NodeAddress single = MEMBERS.getFirst();
    Map<NodeAddress, MemberStatus> statuses =
        Map.of(
            single,
            createStatus(new LogId(1, 2), 19, List.of(single)),
            MEMBERS.get(1),
            createStatus(new LogId(1, 1), 21, List.of(single)));

    assertThat(RecoveryStep.chooseStep(single, statuses, MEMBERS.subList(0, 2), false))
        .isInstanceOf(RecoveryStep.Resume.class);
  }

  /** The removed members have disks of index 20, and have elected a leader in a later term. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsItsLogBesideOneThatIsGreaterOnlyByAnElection(int memberCount) {
    List<NodeAddress> former =
        Stream.concat(MEMBERS.stream(), Stream.of(new NodeAddress("catalog.invalid", 5))).toList();
    List<NodeAddress> current = former.subList(0, memberCount);
    Map<NodeAddress, MemberStatus> statuses = new HashMap<>();
    for (NodeAddress member : former) {
      statuses.put(
          member,
          current.contains(member)
              ? createStatus(new LogId(1, 2), 40, current)
              : new MemberStatus(
                  0,
                  new LogId(1, 1),
                  9,
                  9,
                  21,
                  List.of(former),
                  true,
                  true,
                  Set.of(),
                  new LogRank(true, 9, 21),
                  false,
                  new LogRank(true, 1, 20)));
    }

    assertThat(RecoveryStep.chooseStep(former.getFirst(), statuses, former, false))
        .isInstanceOf(RecoveryStep.Resume.class);
    assertThat(RecoveryStep.chooseStep(former.getFirst(), statuses, former, true))
        .isNotInstanceOf(RecoveryStep.JoinLog.class);
  }

  /** The former members have founded a log from disks of before the change, and served it. */
  @Test
  void addedMemberKeepsItsLogBesideAGreaterOneThatOmitsIt() {
    List<NodeAddress> former = MEMBERS.subList(0, 3);
    List<NodeAddress> current = MEMBERS.subList(1, 4);
    Map<NodeAddress, MemberStatus> statuses =
        new HashMap<>(
            Maps.toMap(former, _ -> createStatus(new LogId(2, 1), 50, List.of(former), true)));
    statuses.put(current.getLast(), createStatus(new LogId(1, 1), 40, current));

    assertThat(RecoveryStep.chooseStep(current.getLast(), statuses, current, false))
        .isEqualTo(new RecoveryStep.Wait());
  }

  @Test
  void outdatedLeaderJoinsOnlyALogThatListsIt() {
    NodeAddress leader = MEMBERS.get(1);
    NodeAddress other = MEMBERS.getFirst();
    LogId otherId = new LogId(1, 2);
    Map<NodeAddress, MemberStatus> statuses = new HashMap<>();
    statuses.put(leader, createStatus(new LogId(1, 1), 40, List.of(List.of(leader)), true));
    statuses.put(other, createStatus(otherId, 20, List.of(List.of(other)), true));
    assertThat(RecoveryStep.chooseStepOfOutdatedLeader(leader, statuses, List.of(List.of(other))))
        .isEqualTo(new RecoveryStep.Wait());

    List<NodeAddress> both = List.of(other, leader);
    statuses.put(other, createStatus(otherId, 20, both));
    assertThat(RecoveryStep.chooseStepOfOutdatedLeader(leader, statuses, List.of(both)))
        .isEqualTo(new RecoveryStep.JoinLog(otherId, both));
  }

  @Test
  void emptyMembersDoNotResumeALogThatTheyHaveOnlyJoined() {
    List<NodeAddress> voters = MEMBERS.subList(0, 3);
    Map<NodeAddress, MemberStatus> statuses =
        Maps.toMap(voters, _ -> createStatus(new LogId(1, 1), -1, voters));

    assertThat(RecoveryStep.chooseStep(voters.getFirst(), statuses, voters, false))
        .isInstanceOf(RecoveryStep.FoundLog.class);
  }

  private static MemberStatus createStatus(LogId logId, long lastIndex, List<NodeAddress> voters) {
    return createStatus(logId, lastIndex, List.of(voters), false);
  }

  private static MemberStatus createStatus(
      LogId logId, long lastIndex, List<List<NodeAddress>> voterSets, boolean hasLeader) {
    return new MemberStatus(
        0,
        logId,
        1,
        lastIndex < 0 ? 0 : 1,
        lastIndex,
        voterSets,
        false,
        hasLeader,
        Set.of(),
        null,
        false,
        null);
  }
}
