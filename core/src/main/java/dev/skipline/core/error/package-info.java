/** Errors with SQLSTATEs, and the exit of a node after a fatal error. */
package dev.skipline.core.error;
