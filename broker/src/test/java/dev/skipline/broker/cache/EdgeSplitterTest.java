package dev.skipline.broker.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.planner.access.PartRead;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EdgeSplitterTest {
  private static final long HOUR = TimeUnit.HOURS.toMicros(1);
  private static final Column TIME = new Column(1, "time", DataType.TIMESTAMP);
  private static final Table TABLE =
      new Table(
          new TableSchema(1, "events", 1, List.of(TIME), TIME.id(), List.of(), List.of(), 0),
          Map.of());

  private static PartRead createRead(long minTime, long maxTime, LongDomain times) {
    StoredFile file = new StoredFile(new FileId(1, 0), 1, 0, List.of(1));
    return new PartRead(
        new Part(
            Projection.BASE_ID, 0, minTime, maxTime, 1 << 24, 1, List.of(1L), file, List.of(file)),
        new Filter.InDomain(TIME.toReference(), times));
  }

  @Test
  void selectsEachTimeOfThePartExactlyOnce() {
    Random random = new Random(1);
    LongSupplier times =
        () -> random.nextInt(24) * HOUR + random.nextInt(3) * HOUR / 3 + random.nextInt(-1, 2);
    for (int round = 0; round < 5000; round++) {
      long[] bounds = LongStream.generate(times).limit(2).sorted().toArray();
      LongDomain window =
          LongDomain.ofRange(times.getAsLong(), times.getAsLong())
              .union(LongDomain.ofRange(times.getAsLong(), times.getAsLong()));
      List<PartRead> partialHourReads = new ArrayList<>();
      List<PartRead> hours =
          EdgeSplitter.splitReads(
              TABLE, List.of(createRead(bounds[0], bounds[1], window)), partialHourReads);
      LongDomain selected = LongDomain.EMPTY;
      for (PartRead read : Stream.concat(hours.stream(), partialHourReads.stream()).toList()) {
        Domain domain = ((Filter.InDomain) read.filter()).domain();
        assertThat(selected.intersect(domain)).isEqualTo(LongDomain.EMPTY);
        selected = selected.union(domain);
      }
      assertThat(selected).isEqualTo(window.intersect(LongDomain.ofRange(bounds[0], bounds[1])));
    }
  }

  @Test
  void windowSlidingWithinAnHourKeepsItsReusableRead() {
    for (long start : new long[] {5 * HOUR + 1, 6 * HOUR - 1, 6 * HOUR}) {
      PartRead read = createRead(7, 24 * HOUR - 7, LongDomain.ofRange(start, start + 24 * HOUR));
      assertThat(EdgeSplitter.splitReads(TABLE, List.of(read), new ArrayList<>()))
          .extracting(PartRead::filter)
          .containsExactly(
              new Filter.InDomain(TIME.toReference(), LongDomain.ofRange(6 * HOUR, 24 * HOUR - 7)));
    }
  }
}
