/** The {@code admin} command: membership, backup and restore. */
package dev.skipline.cli.admin;
