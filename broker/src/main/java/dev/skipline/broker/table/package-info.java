/** Executes one table query's access plan, and gives the optimizer a table's statistics. */
package dev.skipline.broker.table;
