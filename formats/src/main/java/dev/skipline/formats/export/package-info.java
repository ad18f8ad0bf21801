/** Encodes query results as Parquet files. */
package dev.skipline.formats.export;
