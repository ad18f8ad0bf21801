/** Loops over vectors that several operators share. */
package dev.skipline.engine.vector;
