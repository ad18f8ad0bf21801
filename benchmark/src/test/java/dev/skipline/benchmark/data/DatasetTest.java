package dev.skipline.benchmark.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatasetTest {
  private static final Dataset DATASET = new Dataset(7, 250, 100_000, LocalDate.of(2026, 10, 1));

  @Test
  void definesDistinctFields() {
    assertThat(CallFields.ALL.stream().map(field -> field.name().hashCode()).distinct())
        .hasSize(250);
  }

  @Test
  void generatesAnyRowIndependently() {
    GeneratedBlock whole = new GeneratedBlock(DATASET, 30, 0, 5000);
    GeneratedBlock tail = new GeneratedBlock(DATASET, 30, 4321, 679);
    for (Field field : CallFields.ALL) {
      assertThat(whole.getCodes(field)).as(field.name()).endsWith(tail.getCodes(field));
    }
  }

  @Test
  void decodesDistinctCodesToDistinctValuesAndHasNoConstantField() {
    GeneratedBlock block = new GeneratedBlock(DATASET, 30, 0, 20_000);
    for (Field field : CallFields.ALL) {
      long[] codes =
          LongStream.of(block.getCodes(field))
              .filter(code -> code != ValueType.NULL)
              .distinct()
              .toArray();
      assertThat(LongStream.of(codes).mapToObj(field.type()::decode).distinct().count())
          .as(field.name())
          .isEqualTo(codes.length)
          .isGreaterThan(1);
    }
  }

  @Test
  void delaysTwoPercentOfRows() {
    long start = DATASET.getStartMillis(50);
    long[] times = new GeneratedBlock(DATASET, 50, 0, 100_000).getCodes(CallFields.START_TIME);
    assertThat(LongStream.of(times).filter(time -> time < start).count()).isBetween(1800L, 2200L);
    assertThat(start - LongStream.of(times).min().orElseThrow())
        .isBetween(30 * Dataset.HOUR_MILLIS, Dataset.MAX_LATENESS_MILLIS);
    assertThat(LongStream.of(times).max().orElseThrow()).isLessThan(DATASET.getStartMillis(51));
  }

  @Test
  void writesParquetOfRealisticSize(@TempDir Path directory) throws IOException {
    Path file = LoadFileFormat.PARQUET.writeLoad(DATASET, "calls", 3, directory);
    assertThat(Files.size(file) / DATASET.getRowCount(3)).isBetween(200L, 250L);
  }
}
