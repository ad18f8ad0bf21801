/** Plan nodes and their EXPLAIN text. */
package dev.skipline.planner.plan;
