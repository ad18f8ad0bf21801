/** Binds, plans, runs and explains the queries of a statement. */
package dev.skipline.broker.query;
