/** Resolves the names and types of a syntax tree into a plan. */
package dev.skipline.planner.binder;
