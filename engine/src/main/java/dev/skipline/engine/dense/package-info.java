/** Aggregation into arrays indexed by small codes. */
package dev.skipline.engine.dense;
