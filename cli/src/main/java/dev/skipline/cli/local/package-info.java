/** The {@code cluster} command, which runs every node on one machine. */
package dev.skipline.cli.local;
