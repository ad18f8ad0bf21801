/** The {@code sql} command, connection URLs and result formats. */
package dev.skipline.cli.client;
