/** Rewrites plans so that filters, joins and aggregates reach the scans. */
package dev.skipline.planner.optimizer;
