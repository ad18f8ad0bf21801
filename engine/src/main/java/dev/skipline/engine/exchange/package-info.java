/**
 * The exchange between the fragments of a plan. A task writes its rows into 512 <i>buckets</i> and
 * seals them; each consuming task pulls a range of buckets from every producing task.
 */
package dev.skipline.engine.exchange;
