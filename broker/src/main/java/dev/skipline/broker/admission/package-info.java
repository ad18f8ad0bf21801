/**
 * Refuses statements under overload, and bounds the memory that they take on the storage nodes; see
 * journal/admission.md.
 */
package dev.skipline.broker.admission;
