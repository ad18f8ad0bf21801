/** Splits and decodes Parquet, CSV and COPY input. */
package dev.skipline.formats;
