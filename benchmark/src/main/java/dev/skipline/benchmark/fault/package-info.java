/** A private cluster in network namespaces, and the faults that it is given. */
package dev.skipline.benchmark.fault;
