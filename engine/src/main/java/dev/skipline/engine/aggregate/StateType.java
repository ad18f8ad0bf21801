package dev.skipline.engine.aggregate;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.engine.vector.Vectors;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The form of an aggregate's state. Aggregates with equal state types can share states.
 *
 * @param keyType the type of the second argument of {@code arg_min} or {@code arg_max}
 * @param boxed whether collected values are kept as an ARRAY, NULLs included, instead of as bytes
 */
public record StateType(Kind kind, DataType valueType, @Nullable DataType keyType, boolean boxed) {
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
    QUANTILE_SKETCH,
    HISTOGRAM,
    REGRESSION,
    ARG_MIN,
    ARG_MAX
  }

  public static StateType of(AggregateCall call) {
    DataType valueType =
        call.function() == AggregateFunction.COUNT && !call.distinct()
            ? DataType.BIGINT
            : call.arguments().getFirst().type();
    boolean isObject = valueType.getRepresentation() == Representation.OBJECT;
    Kind kind =
        switch (call.function()) {
          case COUNT -> Kind.COUNT;
          case SUM, AVG -> Kind.SUM;
          case MIN, BOOL_AND -> Kind.MIN;
          case MAX, BOOL_OR -> Kind.MAX;
          case VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP -> Kind.VARIANCE;
          case PERCENTILE_CONT, PERCENTILE_DISC, MODE -> isObject ? Kind.VALUES : Kind.HISTOGRAM;
          case STRING_AGG, ARRAY_AGG -> Kind.VALUES;
          case ARG_MIN -> Kind.ARG_MIN;
          case ARG_MAX -> Kind.ARG_MAX;
          case CORR,
              COVAR_POP,
              COVAR_SAMP,
              REGR_AVGX,
              REGR_AVGY,
              REGR_COUNT,
              REGR_INTERCEPT,
              REGR_R2,
              REGR_SLOPE,
              REGR_SXX,
              REGR_SXY,
              REGR_SYY ->
              Kind.REGRESSION;
          case APPROX_COUNT_DISTINCT -> Kind.DISTINCT_SKETCH;
          case APPROX_PERCENTILE -> Kind.QUANTILE_SKETCH;
        };
    if (kind == Kind.ARG_MIN || kind == Kind.ARG_MAX) {
      return new StateType(kind, valueType, call.arguments().get(1).type(), false);
    }
    if (call.distinct() && kind != Kind.MIN && kind != Kind.MAX && kind != Kind.DISTINCT_SKETCH) {
      kind = Kind.DISTINCT_VALUES;
    }
    return new StateType(
        kind,
        valueType,
        null,
        call.function() == AggregateFunction.ARRAY_AGG
            // A set of sort keys would lose the sign of a sole -0.0.
            || (call.function() == AggregateFunction.SUM
                && call.distinct()
                && valueType.kind().isFloatingPoint())
            || isObject);
  }

  /** Whether the first state column counts the values that are not NULL. */
  public boolean startsWithCount() {
    return kind == Kind.COUNT || kind == Kind.SUM || kind == Kind.VARIANCE;
  }

  /** Whether the state grows with the number of rows or of distinct values. */
  public boolean isUnbounded() {
    return kind == Kind.VALUES || kind == Kind.DISTINCT_VALUES || kind == Kind.HISTOGRAM;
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
      case DISTINCT_SKETCH, QUANTILE_SKETCH, HISTOGRAM -> List.of(DataType.TEXT);
      case REGRESSION -> RegressionAccumulator.COLUMN_TYPES;
      case ARG_MIN, ARG_MAX -> List.of(valueType, requireNonNull(keyType));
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
      case HISTOGRAM -> new HistogramAccumulator(valueType, memory);
      case REGRESSION -> new RegressionAccumulator(memory);
      case ARG_MIN, ARG_MAX ->
          new ArgumentExtremeAccumulator(
              valueType, requireNonNull(keyType), kind == Kind.ARG_MAX, memory);
    };
  }
}
