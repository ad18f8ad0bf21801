package dev.skipline.catalog;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Streams;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.access.AccessChange;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.Table;
import java.util.stream.Stream;

/**
 * Bounds the definitions in the catalog. Every member and broker keeps them in its heap, and a
 * snapshot that exceeds one message can be neither marked nor read. Thread-safe.
 */
final class DefinitionLimits {
  private static final int MAX_PROJECTION_BYTES = 512 << 10;
  private static final int MAX_TOTAL_BYTES = 128 << 20;

  /** By identity, since a state shares its unchanged definitions with its predecessor. */
  private static final LoadingCache<Record, Integer> ENCODED_SIZES =
      CacheBuilder.newBuilder()
          .weakKeys()
          .build(CacheLoader.from(definition -> CatalogCodec.encodeRecord(definition).length));

  private DefinitionLimits() {}

  /** Throws PROGRAM_LIMIT_EXCEEDED if {@code change} adds too much to {@code state}. */
  static void checkChange(CatalogState state, SchemaChange change) {
    if (!addsDefinition(change)) {
      return;
    }
    int addedBytes = CatalogCodec.encodeRecord(new CatalogCommand.ChangeSchema(change)).length;
    if ((change instanceof SchemaChange.CreateProjection
            || change instanceof SchemaChange.DefineView)
        && addedBytes > MAX_PROJECTION_BYTES) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the definition of a view or materialized view may take %d KiB",
          MAX_PROJECTION_BYTES >> 10);
    }
    if (countDefinitionBytes(state) + addedBytes > MAX_TOTAL_BYTES) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the definitions of all tables, views, comments, users and settings may take %d MiB; drop some, or purge dropped tables",
          MAX_TOTAL_BYTES >> 20);
    }
  }

  private static boolean addsDefinition(SchemaChange change) {
    return switch (change) {
      case SchemaChange.ChangeAll all ->
          all.changes().stream().anyMatch(DefinitionLimits::addsDefinition);
      case SchemaChange.ChangeAccess(AccessChange.ChangeGrants grants) ->
          !grants.clause().action().isRevocation();
      case SchemaChange.ChangeAccess(AccessChange.ChangeDefaultGrants grants) ->
          !grants.clause().action().isRevocation();
      case SchemaChange.AlterProfile profile -> !profile.defaults().isEmpty();
      case SchemaChange.CommentOnRelation comment -> comment.comment() != null;
      case SchemaChange.CommentOnSchema comment -> comment.comment() != null;
      case SchemaChange.CreateTable _,
          SchemaChange.CreateSchema _,
          SchemaChange.DefineView _,
          SchemaChange.AddColumn _,
          SchemaChange.CreateProjection _,
          SchemaChange.CreateUser _,
          SchemaChange.CreateWorkloadGroup _ ->
          true;
      default -> false;
    };
  }

  private static long countDefinitionBytes(CatalogState state) {
    return Streams.<Record>concat(
            state.tables().values().stream().map(Table::schema),
            state.retained().streamDroppedTables(),
            state.users().values().stream(),
            Stream.of(state.workloads(), state.namespace()))
        .mapToLong(ENCODED_SIZES::getUnchecked)
        .sum();
  }
}
