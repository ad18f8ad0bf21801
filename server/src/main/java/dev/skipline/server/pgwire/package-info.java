/** The PostgreSQL protocol. */
package dev.skipline.server.pgwire;
