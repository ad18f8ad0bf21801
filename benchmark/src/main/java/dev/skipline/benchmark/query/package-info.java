/** Benchmark queries as data, and their SQL in each engine's dialect. */
package dev.skipline.benchmark.query;
