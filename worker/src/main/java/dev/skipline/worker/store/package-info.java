/** A storage node's files: uploads, identity checks and scrubbing. */
package dev.skipline.worker.store;
