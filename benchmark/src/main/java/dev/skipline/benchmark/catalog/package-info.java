/** Measures real catalog processes with simulated storage nodes. */
package dev.skipline.benchmark.catalog;
