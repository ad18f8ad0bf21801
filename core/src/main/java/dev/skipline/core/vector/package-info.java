/** Columns of values in memory, and batches of them. */
package dev.skipline.core.vector;
