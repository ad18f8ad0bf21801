package dev.skipline.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Streams;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.access.AccessChange;
import dev.skipline.core.access.AccessControl;
import dev.skipline.core.access.DefaultAccess;
import dev.skipline.core.access.ObjectAccess;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.stream.Stream;

/**
 * Bounds the definitions in the catalog. Every member and broker keeps them in its heap, and a
 * snapshot that exceeds one message can be neither marked nor read. Thread-safe.
 */
public final class DefinitionLimits {
  private static final int MAX_PROJECTION_BYTES = 512 << 10;
  private static final int MAX_TOTAL_BYTES = 128 << 20;

  /** What a change that adds no definition may add beyond the limit, such as a REVOKE. */
  private static final int MAX_INCIDENTAL_BYTES = 64 << 10;

  /** The encoded size of a grant or a comment without its text. */
  private static final int ENTRY_BYTES = 24;

  /** By identity, since a state shares its unchanged definitions with its predecessor. */
  private static final LoadingCache<Record, Long> ENCODED_SIZES =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(DefinitionLimits::measureBytes));

  private DefinitionLimits() {}

  /**
   * Throws PROGRAM_LIMIT_EXCEEDED if {@code change} itself is too large for {@code state}. This
   * early check on the broker sees neither concurrent changes nor what a change expands to.
   */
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
      throw createSizeError(MAX_TOTAL_BYTES);
    }
  }

  /**
   * Throws PROGRAM_LIMIT_EXCEEDED if {@code changes}, which lead from {@code before} to {@code
   * after}, add too much.
   *
   * @param availableBytes lowers the limit on a small heap
   */
  public static void checkGrowth(
      CatalogState before, CatalogState after, List<SchemaChange> changes, long availableBytes) {
    long maxBytes = Math.min(MAX_TOTAL_BYTES, availableBytes);
    long byteCount = countDefinitionBytes(after);
    if (byteCount > maxBytes
        && byteCount - countDefinitionBytes(before)
            > (changes.stream().anyMatch(DefinitionLimits::addsDefinition)
                ? 0
                : MAX_INCIDENTAL_BYTES)) {
      throw createSizeError(maxBytes);
    }
  }

  private static SqlException createSizeError(long maxBytes) {
    return SqlException.of(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "the definitions of all tables, views, comments, users, grants and settings may take %d MiB; drop some, or purge dropped tables",
        maxBytes >> 20);
  }

  private static boolean addsDefinition(SchemaChange change) {
    return switch (change) {
      case SchemaChange.ChangeAll all ->
          all.changes().stream().anyMatch(DefinitionLimits::addsDefinition);
      case SchemaChange.ChangeAccess(AccessChange.ChangeGrants grants) ->
          !grants.clause().action().isRevocation();
      case SchemaChange.ChangeAccess(AccessChange.ChangeDefaultGrants grants) ->
          !grants.clause().action().isRevocation();
      case SchemaChange.ChangeAccess(AccessChange.ChangeMembership membership) ->
          !membership.action().isRevocation();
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
    Namespace namespace = state.namespace();
    AccessControl access = namespace.access();
    Stream<Record> definitions =
        Streams.concat(
            state.tables().values().stream().map(Table::schema),
            state.retained().streamDroppedTables(),
            state.users().values().stream(),
            namespace.views().values().stream(),
            access.relations().values().stream(),
            access.schemas().values().stream(),
            access.defaults().stream().map(DefaultAccess::access),
            Stream.of(state.workloads(), access.database()));
    Stream<String> texts =
        Streams.concat(
            namespace.schemas().stream(),
            namespace.droppedSchemas().stream(),
            namespace.views().keySet().stream(),
            namespace.schemaComments().values().stream(),
            namespace.relationComments().values().stream()
                .flatMap(comments -> comments.values().stream()));
    return definitions.mapToLong(ENCODED_SIZES::getUnchecked).sum()
        + texts.mapToLong(text -> ENTRY_BYTES + countBytes(text)).sum();
  }

  private static int countBytes(String text) {
    return text.getBytes(UTF_8).length;
  }

  /** The grants of one object may be too many to encode at each change. */
  private static long measureBytes(Record definition) {
    return definition instanceof ObjectAccess access
        ? access
            .streamGrants()
            .mapToLong(
                grant -> ENTRY_BYTES + countBytes(grant.grantee()) + countBytes(grant.grantor()))
            .sum()
        : CatalogCodec.encodeRecord(definition).length;
  }
}
