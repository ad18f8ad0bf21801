/** The sets and lists of values behind DISTINCT and ordered aggregates. */
package dev.skipline.engine.collect;
