/**
 * PostgreSQL's regular expressions, matched on UTF-8 bytes by lazily built automata. {@link
 * dev.skipline.core.regex.Regex} is the entry point.
 */
package dev.skipline.core.regex;
