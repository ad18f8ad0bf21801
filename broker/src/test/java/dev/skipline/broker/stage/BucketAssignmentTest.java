package dev.skipline.broker.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketAssignmentTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "30, 2", "30, 3", "1000, 2", "1000, 3"})
  void everyNodeGetsOneOfItsBuckets(int nodeCount, int replicaCount) {
    List<Set<Integer>> holderIds =
        Stream.<Set<Integer>>generate(HashSet::new).limit(nodeCount).toList();
    List<Integer> nodeIds = new ArrayList<>(IntStream.range(0, nodeCount).boxed().toList());
    Random random = new Random(nodeCount);
    for (int replica = 0; replica < replicaCount; replica++) {
      Collections.shuffle(nodeIds, random);
      IntStream.range(0, nodeCount)
          .forEach(bucket -> holderIds.get(bucket).add(nodeIds.get(bucket)));
    }

    Map<Integer, Integer> assigned = BucketAssignment.assignBuckets(holderIds);

    assertThat(assigned.values()).hasSize(nodeCount).doesNotHaveDuplicates();
    assigned.forEach((bucket, nodeId) -> assertThat(holderIds.get(bucket)).contains(nodeId));
  }

  @Test
  void bucketWithoutAFreeHolderIsNotAssigned() {
    assertThat(
            BucketAssignment.assignBuckets(
                List.of(Set.of(1), Set.of(1), Set.of(2, 3, 4), Set.of())))
        .containsOnlyKeys(0, 2);
  }
}
