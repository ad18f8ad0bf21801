/** The run-time parameters of SET and SHOW, and the parsers of their values. */
package dev.skipline.broker.settings;
