/** Sorting and top-N of rows. */
package dev.skipline.engine.sort;
