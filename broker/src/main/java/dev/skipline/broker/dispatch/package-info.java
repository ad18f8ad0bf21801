/**
 * Sends one query's requests to storage nodes, retries and hedges them, and tracks the results that
 * the nodes hold.
 */
package dev.skipline.broker.dispatch;
