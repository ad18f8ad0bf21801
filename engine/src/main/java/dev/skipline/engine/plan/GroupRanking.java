package dev.skipline.engine.plan;

/**
 * Selects the {@code limit} groups of greatest <i>weight</i>, which is a count or an exact sum.
 *
 * @param stateColumn the index of the weight's first state column in a partial batch
 * @param nullsFirst whether a NULL sum ranks above all numbers instead of below them
 */
public record GroupRanking(int stateColumn, boolean isSum, boolean nullsFirst, int limit) {}
