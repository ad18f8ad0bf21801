/** The calls that the catalog serves, and the client that keeps a copy of its state. */
package dev.skipline.catalog;
