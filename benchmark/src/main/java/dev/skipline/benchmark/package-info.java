/**
 * The commands that generate data, measure a cluster and inject faults. No server depends on them.
 */
package dev.skipline.benchmark;
