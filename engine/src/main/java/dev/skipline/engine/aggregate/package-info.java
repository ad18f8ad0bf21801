/** Aggregate states, and the merging and partitioning of partial aggregates. */
package dev.skipline.engine.aggregate;
