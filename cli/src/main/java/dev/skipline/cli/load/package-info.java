/** The {@code load} command, which sends files to brokers and retries. */
package dev.skipline.cli.load;
