/** Aggregates many groups by scattering their rows over partitions that fit the CPU cache. */
package dev.skipline.engine.radix;
