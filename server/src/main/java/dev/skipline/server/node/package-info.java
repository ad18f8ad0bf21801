/** The {@code server} command, and the start of each role. */
package dev.skipline.server.node;
