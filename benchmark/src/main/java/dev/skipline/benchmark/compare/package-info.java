/** Runs the same queries on Skipline, ClickHouse and DuckDB, and compares answers and CPU time. */
package dev.skipline.benchmark.compare;
