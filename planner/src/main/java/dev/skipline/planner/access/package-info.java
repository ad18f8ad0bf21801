/** Chooses the projections that answer a table query, and prunes their parts. It reads no rows. */
package dev.skipline.planner.access;
