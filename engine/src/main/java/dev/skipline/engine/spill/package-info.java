/** Temporary files for the state that operators and exchanges cannot keep in memory. */
package dev.skipline.engine.spill;
