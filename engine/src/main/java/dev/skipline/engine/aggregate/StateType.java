package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.engine.vector.Vectors;
import java.util.Collections;
import java.util.List;

/**
 * The form of an aggregate's state. Aggregates with equal state types can share states.
 *
 * @param boxed whether collected values are kept as an ARRAY, NULLs included, instead of as bytes
 */
public record StateType(Kind kind, DataType valueType, boolean boxed) {
  /** What the state accumulates. */
  public enum Kind {
    COUNT,
    SUM,
    MIN,
    MAX,
    VARIANCE,
    VALUES,
    DISTINCT_VALUES,
    DISTINCT_SKETCH,
    QUANTILE_SKETCH
  }

  static StateType of(AggregateCall call) {
    Kind kind =
        switch (call.function()) {
          case COUNT -> Kind.COUNT;
          case SUM, AVG -> Kind.SUM;
          case MIN, BOOL_AND -> Kind.MIN;
          case MAX, BOOL_OR -> Kind.MAX;
          case VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP -> Kind.VARIANCE;
          case PERCENTILE_CONT, PERCENTILE_DISC, STRING_AGG, ARRAY_AGG -> Kind.VALUES;
          case APPROX_COUNT_DISTINCT -> Kind.DISTINCT_SKETCH;
          case APPROX_PERCENTILE -> Kind.QUANTILE_SKETCH;
        };
    if (call.distinct() && kind != Kind.MIN && kind != Kind.MAX && kind != Kind.DISTINCT_SKETCH) {
      kind = Kind.DISTINCT_VALUES;
    }
    DataType valueType = kind == Kind.COUNT ? DataType.BIGINT : call.arguments().getFirst().type();
    return new StateType(
        kind,
        valueType,
        call.function() == AggregateFunction.ARRAY_AGG
            || valueType.getRepresentation() == Representation.OBJECT);
  }

  /** Whether the first state column counts the values that are not NULL. */
  boolean startsWithCount() {
    return kind == Kind.COUNT || kind == Kind.SUM || kind == Kind.VARIANCE;
  }

  /** Rollups store these columns, so they are part of the file format. */
  List<DataType> getColumnTypes() {
    return switch (kind) {
      case COUNT -> List.of(DataType.BIGINT);
      case MIN, MAX -> List.of(valueType);
      case SUM, VARIANCE ->
          switch (valueType.getRepresentation()) {
            case LONG -> Collections.nCopies(kind == Kind.SUM ? 3 : 6, DataType.BIGINT);
            case DOUBLE -> List.of(DataType.BIGINT, DataType.DOUBLE, DataType.DOUBLE);
            default ->
                kind == Kind.SUM
                    ? List.of(DataType.BIGINT, valueType)
                    : List.of(DataType.BIGINT, valueType, valueType);
          };
      case VALUES, DISTINCT_VALUES ->
          kind == Kind.DISTINCT_VALUES && !boxed && !Vectors.hasSortKeys(valueType)
              ? List.of(DataType.TEXT, DataType.TEXT)
              : List.of(boxed ? DataType.ofArray(valueType) : DataType.TEXT);
      case DISTINCT_SKETCH, QUANTILE_SKETCH -> List.of(DataType.TEXT);
    };
  }

  Accumulator createAccumulator(MemoryReservation memory) {
    Representation representation = valueType.getRepresentation();
    return switch (kind) {
      case COUNT -> new CountAccumulator(memory);
      case MIN, MAX ->
          Vectors.hasSortKeys(valueType)
              ? new SortKeyExtremeAccumulator(valueType, kind == Kind.MAX, memory)
              : new VariableWidthExtremeAccumulator(valueType, kind == Kind.MAX, memory);
      case SUM ->
          switch (representation) {
            case LONG -> new LongSumAccumulator(valueType.scale(), memory);
            case DOUBLE -> new DoubleSumAccumulator(memory);
            default -> new ObjectSumAccumulator(valueType, false, memory);
          };
      case VARIANCE ->
          switch (representation) {
            case LONG -> new LongVarianceAccumulator(valueType.scale(), memory);
            case DOUBLE -> new DoubleVarianceAccumulator(memory);
            default -> new ObjectSumAccumulator(valueType, true, memory);
          };
      case VALUES, DISTINCT_VALUES -> new ValueCollector(this, memory);
      case DISTINCT_SKETCH -> new DistinctSketchAccumulator(memory);
      case QUANTILE_SKETCH -> new QuantileSketchAccumulator(memory);
    };
  }
}
