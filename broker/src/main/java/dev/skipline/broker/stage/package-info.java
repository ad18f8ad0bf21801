/**
 * Runs the stages of a fragmented plan through the exchange, replaces their lost outputs, and
 * gathers their rows.
 */
package dev.skipline.broker.stage;
