/**
 * Cuts optimized plans into the fragments that storage nodes run, and the exchanges between them.
 */
package dev.skipline.planner.fragment;
