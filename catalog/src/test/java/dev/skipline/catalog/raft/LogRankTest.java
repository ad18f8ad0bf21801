package dev.skipline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.rpc.NodeAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class LogRankTest {
  private static final long TERM = new LogId(1, 0).getFirstTerm();
  private static final long FOUNDED_TERM = new LogId(2, 0).getFirstTerm();
  private static final List<LogRank.Entry> NEWEST_FIRST =
      List.of(
          new LogRank.Entry(TermIndex.valueOf(FOUNDED_TERM, 8), true),
          new LogRank.Entry(TermIndex.valueOf(TERM + 2, 7), true),
          new LogRank.Entry(TermIndex.valueOf(TERM + 1, 6), true),
          new LogRank.Entry(TermIndex.valueOf(TERM, 5), false),
          new LogRank.Entry(TermIndex.valueOf(TERM, 4), true));

  @Test
  void ignoresElectionsOfASingleMember() {
    assertThat(computeRank(NEWEST_FIRST.subList(1, 5), 1)).isEqualTo(new LogRank(true, TERM, 5));
  }

  @Test
  void countsElectionsOfSeveralMembersOnlyInTheGenerationOfTheLastCommand() {
    assertThat(computeRank(NEWEST_FIRST, 3)).isEqualTo(new LogRank(true, TERM + 2, 7));
  }

  @Test
  void ranksALogWithoutCommandsJustAboveAnEmptyOne() {
    assertThat(computeRank(NEWEST_FIRST.subList(0, 3), 3))
        .isGreaterThan(computeRank(List.of(), 3))
        .isLessThan(new LogRank(true, TERM, 0));
  }

  @Test
  void ranksANewClusterWithoutStorageNodesBelowAnOlderOne() {
    assertThat(new LogRank(false, FOUNDED_TERM, 8)).isLessThan(new LogRank(true, TERM, 5));
  }

  private static LogRank computeRank(List<LogRank.Entry> newestFirst, int voterCount) {
    List<NodeAddress> voters =
        IntStream.rangeClosed(1, voterCount)
            .mapToObj(port -> new NodeAddress("catalog.invalid", port))
            .toList();
    return LogRank.computeRank(true, newestFirst.iterator(), List.of(voters));
  }
}
