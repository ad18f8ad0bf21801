/** Finds the first groups of an aggregation without building all of them. */
package dev.skipline.broker.topgroups;
