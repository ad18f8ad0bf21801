/**
 * The sessions of a broker: each dispatches one client's statements, and all can be listed, limited
 * and canceled across brokers.
 */
package dev.skipline.broker.session;
