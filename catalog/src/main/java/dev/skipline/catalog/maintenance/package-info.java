/** The catalog leader's work: failure detection, repair, rebalancing and file collection. */
package dev.skipline.catalog.maintenance;
