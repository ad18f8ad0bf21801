/** Predicates as sets of column values, which synopses and encodings can test. */
package dev.skipline.core.filter;
