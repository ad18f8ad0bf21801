/** Decides when a statement's work may start on the storage nodes; see journal/admission.md. */
package dev.skipline.broker.admission;
