/** Recomputes answers from regenerated rows, with no code of the server. */
package dev.skipline.benchmark.verify;
