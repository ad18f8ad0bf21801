/** What accompanies a statement's work on every node: its context, cancellation and memory. */
package dev.skipline.core.task;
