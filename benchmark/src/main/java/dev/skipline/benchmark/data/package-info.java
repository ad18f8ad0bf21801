/** Seeded synthetic call records, and their Parquet and CSV files. */
package dev.skipline.benchmark.data;
