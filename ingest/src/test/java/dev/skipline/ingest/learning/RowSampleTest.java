package dev.skipline.ingest.learning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Timestamps;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowSampleTest {
  @Test
  void sparseUniqueKeyIsNotHiddenByAnotherKey() {
    Random random = new Random(1);
    Expression site = new Expression.ColumnReference(1, DataType.INTEGER);
    Expression session = new Expression.ColumnReference(2, DataType.BIGINT);
    RowSample sample = new RowSample(20_000_000);
    sample.addValues(site, random.ints(60_000, 0, 30_000).toArray());
    sample.addValues(
        session, IntStream.range(0, 60_000).map(row -> row % 4 == 0 ? row : -1).toArray());

    assertThat(sample.estimateGroupShare(List.of(site), Timestamps.MICROS_PER_DAY))
        .isLessThan(0.02);
    assertThat(sample.estimateGroupShare(List.of(site, session), Timestamps.MICROS_PER_DAY))
        .isBetween(0.2, 0.4);
  }
}
