package dev.skipline.benchmark.workload;

import dev.skipline.benchmark.data.CallFields;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.data.GeneratedBlock;
import dev.skipline.benchmark.data.ValueType;
import dev.skipline.benchmark.query.CallSchema;
import dev.skipline.benchmark.query.Condition;
import dev.skipline.benchmark.query.Output;
import dev.skipline.benchmark.query.Output.Aggregate;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Draws fields, predicates and aggregates. Literals come from rows, so they share their skew. */
public final class ClauseSampler {
  private final Dataset dataset;
  private final SplittableRandom random;

  public ClauseSampler(Dataset dataset, SplittableRandom random) {
    this.dataset = dataset;
    this.random = random;
  }

  public <T> T sampleElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  boolean sampleBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Draws uniformly from the table's fields that satisfy {@code predicate}. */
  Field sampleField(Predicate<Field> predicate) {
    return sampleElement(dataset.getFields().stream().filter(predicate).toList());
  }

  Field sampleDimension() {
    return sampleField(field -> field.usage() == Field.Usage.DIMENSION);
  }

  public Field sampleMeasure() {
    return sampleField(field -> field.usage() == Field.Usage.MEASURE);
  }

  /** Returns a non-null code from a random row of a load, or of the next load that has one. */
  public long sampleCode(Field field, int loadIndex) {
    for (int attempt = 0; ; attempt++) {
      int load = loadIndex + attempt / 1000;
      long code =
          new GeneratedBlock(dataset, load, random.nextInt(dataset.getRowCount(load)), 1)
              .getCodes(field)[0];
      if (code != ValueType.NULL) {
        return code;
      }
    }
  }

  Condition sampleEquality(Field field) {
    return Condition.ofEqual(field, sampleCode(field, 0));
  }

  /** Returns a range of {@code towerCount} IDs that contains a tower drawn by its traffic. */
  public Condition sampleTowerRange(int towerCount) {
    long first =
        Math.clamp(
            sampleCode(CallFields.TOWER_ID, 0) - random.nextInt(towerCount),
            0,
            CallFields.TOWER_COUNT - towerCount);
    return new Condition.Range(CallFields.TOWER_ID, first, first + towerCount - 1);
  }

  /** Draws a predicate on any dimension or measure, with literals from load {@code loadIndex}. */
  public Condition sampleCondition(int loadIndex) {
    if (sampleBoolean(0.1)) {
      return new Condition.Or(sampleCondition(loadIndex), sampleCondition(loadIndex));
    }
    Field field = sampleField(candidate -> candidate.usage() != Field.Usage.IDENTIFIER);
    List<Long> codes = Stream.generate(() -> sampleCode(field, loadIndex)).limit(8).toList();
    if (field.usage() == Field.Usage.MEASURE) {
      return switch (random.nextInt(3)) {
        case 0 -> new Condition.Range(field, Collections.max(codes), null);
        case 1 -> new Condition.Range(field, null, Collections.min(codes));
        default ->
            new Condition.Range(
                field, Math.min(codes.get(0), codes.get(1)), Math.max(codes.get(0), codes.get(1)));
      };
    }
    return switch (random.nextInt(5)) {
      case 0 -> new Condition.NotEqual(field, codes.getFirst());
      case 1 -> new Condition.In(field, codes.stream().limit(3).distinct().toList());
      default -> Condition.ofEqual(field, codes.getFirst());
    };
  }

  /** Draws a prefix or substring match on any text field, identifiers included. */
  Condition sampleLike() {
    Field field = sampleField(candidate -> candidate.type().kind() == ValueType.Kind.TEXT);
    String text = field.type().formatter().apply(sampleCode(field, 0)).split("_", -1)[0];
    if (sampleBoolean(0.4)) {
      return new Condition.Like(field, text.substring(0, (text.length() * 2 + 2) / 3), true);
    }
    int length = Math.min(text.length(), 4);
    int start = random.nextInt(text.length() - length + 1);
    return new Condition.Like(field, text.substring(start, start + length), false);
  }

  /** Returns count(*) and one or two aggregates that the rollups store. */
  List<Aggregate> sampleStandardAggregates() {
    return sampleAggregates(() ->
        sampleElement(
            CallSchema.ROLLUP_AGGREGATES.subList(1, CallSchema.ROLLUP_AGGREGATES.size())));
  }

  /** Returns count(*) and one or two aggregates of any measure. */
  List<Aggregate> sampleArbitraryAggregates() {
    return sampleAggregates(this::sampleMeasureAggregate);
  }

  public Aggregate sampleMeasureAggregate() {
    Field field = sampleMeasure();
    Output.Kind kind =
        sampleElement(
            List.of(
                Output.Kind.AVG,
                Output.Kind.AVG,
                Output.Kind.SUM,
                Output.Kind.SUM,
                Output.Kind.MIN,
                Output.Kind.MAX));
    // The engines disagree on the precision of sum(REAL).
    boolean isRealSum = kind == Output.Kind.SUM && field.type().kind() == ValueType.Kind.REAL;
    return new Aggregate(isRealSum ? Output.Kind.AVG : kind, field);
  }

  private List<Aggregate> sampleAggregates(Supplier<Aggregate> supplier) {
    return Stream.concat(
            Stream.of(Output.ROW_COUNT), Stream.generate(supplier).limit(random.nextInt(1, 3)))
        .distinct()
        .toList();
  }
}
