/** Records what clients send and receive, and checks the record against the guarantees. */
package dev.skipline.benchmark.history;
