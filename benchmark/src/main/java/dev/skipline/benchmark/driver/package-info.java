/** Sends a query mix at a fixed rate while loads commit, and reports latency and cost. */
package dev.skipline.benchmark.driver;
