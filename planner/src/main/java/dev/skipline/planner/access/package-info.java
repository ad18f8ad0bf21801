/** Chooses projections for a table query, prunes their parts and caches partial aggregates. */
package dev.skipline.planner.access;
