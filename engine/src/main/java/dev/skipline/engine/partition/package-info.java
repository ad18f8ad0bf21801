/** Packs rows into hash partitions that fit the CPU cache. */
package dev.skipline.engine.partition;
