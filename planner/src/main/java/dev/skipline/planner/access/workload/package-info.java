/** What table reads cost, by what a learned rollup or index would need to answer them. */
package dev.skipline.planner.access.workload;
