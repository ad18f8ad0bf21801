/**
 * Estimates the cost of scans, assigns them to replicas, retries and hedges them, and merges large
 * partial aggregates.
 */
package dev.skipline.broker.routing;
