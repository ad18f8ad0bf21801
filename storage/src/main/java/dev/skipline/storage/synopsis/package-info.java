/** Summaries of a unit's values, and the pruner that tests filters against them. */
package dev.skipline.storage.synopsis;
