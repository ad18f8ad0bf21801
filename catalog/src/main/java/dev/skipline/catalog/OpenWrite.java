package dev.skipline.catalog;

import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.core.schema.TableSchema;

/**
 * A load or rewrite that has begun.
 *
 * @param writeId names the write's files, and is the load number of a load's rows
 */
public record OpenWrite(long writeId, TableSchema schema, PlacementInput placement) {}
