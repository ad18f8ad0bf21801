/** The entry point of the {@code skipline} command. */
package dev.skipline.cli;
