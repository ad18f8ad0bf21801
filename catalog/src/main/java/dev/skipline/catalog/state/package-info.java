/** The catalog's immutable state, the commands that change it, and their stored form. */
package dev.skipline.catalog.state;
