/** The interfaces through which statements read and change a database. */
package dev.skipline.planner.database;
