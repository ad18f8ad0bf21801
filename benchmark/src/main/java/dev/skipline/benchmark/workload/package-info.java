/** Draws the queries of a mix, with the skew of the data. */
package dev.skipline.benchmark.workload;
