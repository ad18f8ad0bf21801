package dev.skipline.catalog.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.skipline.core.access.AccessChange;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.dataformat.smile.SmileFactory;
import tools.jackson.dataformat.smile.SmileMapper;

/**
 * The durable encoding of log entries, snapshots, commit markers and backups: {@code int magic, int
 * formatVersion, Smile document, int CRC32C of all preceding bytes}.
 *
 * <p>Fields are stored under their record component names, so a later release may add one: older
 * data then decodes with null or zero in it. An unknown field or type is an error, since ignoring
 * it would make members diverge.
 */
public final class CatalogCodec {
  private static final int MAGIC = 0x534B4354; // "SKCT"
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 8;

  /** The stored names of the variants of each sealed type. They must never change. */
  static final Map<Class<?>, String> TYPE_NAMES =
      Map.ofEntries(
          Map.entry(Commit.class, "commit"),
          Map.entry(CatalogCommand.Initialize.class, "initialize"),
          Map.entry(CatalogCommand.ChangeSchema.class, "change_schema"),
          Map.entry(CatalogCommand.BeginWrite.class, "begin_write"),
          Map.entry(CatalogCommand.AbortWrite.class, "abort_write"),
          Map.entry(CatalogCommand.ReserveLoads.class, "reserve_loads"),
          Map.entry(CatalogCommand.SetOutcomes.class, "set_outcomes"),
          Map.entry(CatalogCommand.AbortProjection.class, "abort_projection"),
          Map.entry(CatalogCommand.StageParts.class, "stage_parts"),
          Map.entry(CatalogCommand.PublishCommit.class, "publish_commit"),
          Map.entry(CatalogCommand.AgeRemovals.class, "age_removals"),
          Map.entry(CatalogCommand.RefuseRequest.class, "refuse_request"),
          Map.entry(CatalogCommand.AdvanceErasure.class, "advance_erasure"),
          Map.entry(CatalogCommand.RecordBroker.class, "record_broker"),
          Map.entry(CatalogCommand.RemoveBroker.class, "remove_broker"),
          Map.entry(SchemaChange.BeginErasure.class, "begin_erasure"),
          Map.entry(CatalogCommand.HoldParts.class, "hold_parts"),
          Map.entry(CatalogCommand.BeginRestore.class, "begin_restore"),
          Map.entry(CatalogCommand.StageRestore.class, "stage_restore"),
          Map.entry(CatalogCommand.PublishRestore.class, "publish_restore"),
          Map.entry(CatalogCommand.SetRecoveryInfo.class, "set_recovery_info"),
          Map.entry(CatalogCommand.SetReplicaCount.class, "set_replica_count"),
          Map.entry(CatalogCommand.RaiseFeatureLevel.class, "raise_feature_level"),
          Map.entry(CatalogCommand.RegisterNode.class, "register_node"),
          Map.entry(CatalogCommand.SetNodeHealth.class, "set_node_health"),
          Map.entry(CatalogCommand.AcceptDisks.class, "accept_disks"),
          Map.entry(CatalogCommand.MarkIncomplete.class, "mark_incomplete"),
          Map.entry(CatalogCommand.SetDraining.class, "set_draining"),
          Map.entry(CatalogCommand.RemoveNode.class, "remove_node"),
          Map.entry(CatalogCommand.ChangeReplicas.class, "change_replicas"),
          Map.entry(CatalogCommand.TombstoneOrphans.class, "tombstone_orphans"),
          Map.entry(CatalogCommand.ClearTombstones.class, "clear_tombstones"),
          Map.entry(CatalogCommand.Authorized.class, "authorized"),
          Map.entry(CatalogCommand.CommitTransaction.class, "commit_transaction"),
          Map.entry(CatalogCommand.BeginStagedWrite.class, "begin_staged_write"),
          Map.entry(CatalogCommand.ReserveIds.class, "reserve_ids"),
          Map.entry(CatalogCommand.WithReservedIds.class, "with_reserved_ids"),
          Map.entry(CatalogCommand.CheckTable.class, "check_table"),
          Map.entry(CatalogCommand.CheckRows.class, "check_rows"),
          Map.entry(SchemaChange.TruncateTable.class, "truncate_table"),
          Map.entry(SchemaChange.CreateTable.class, "create_table"),
          Map.entry(SchemaChange.DropTable.class, "drop_table"),
          Map.entry(SchemaChange.AddColumn.class, "add_column"),
          Map.entry(SchemaChange.SetRetention.class, "set_retention"),
          Map.entry(SchemaChange.CreateProjection.class, "create_projection"),
          Map.entry(SchemaChange.DropProjection.class, "drop_projection"),
          Map.entry(SchemaChange.CreateUser.class, "create_user"),
          Map.entry(SchemaChange.AlterUser.class, "alter_user"),
          Map.entry(SchemaChange.DropUser.class, "drop_user"),
          Map.entry(SchemaChange.RevokeToken.class, "revoke_token"),
          Map.entry(SchemaChange.CreateWorkloadGroup.class, "create_workload_group"),
          Map.entry(SchemaChange.DropWorkloadGroup.class, "drop_workload_group"),
          Map.entry(SchemaChange.SetWorkloadGroup.class, "set_workload_group"),
          Map.entry(SchemaChange.AlterProfile.class, "alter_profile"),
          Map.entry(SchemaChange.ChangeAll.class, "change_all"),
          Map.entry(SchemaChange.RestoreTable.class, "restore_table"),
          Map.entry(SchemaChange.ExpireLoadRecords.class, "expire_load_records"),
          Map.entry(SchemaChange.PurgeRemoval.class, "purge_removal"),
          Map.entry(SchemaChange.SetGracePeriod.class, "set_grace_period"),
          Map.entry(SchemaChange.SetLearning.class, "set_learning"),
          Map.entry(SchemaChange.CreateLearnedProjection.class, "create_learned_projection"),
          Map.entry(SchemaChange.AlterLearnedProjection.class, "alter_learned_projection"),
          Map.entry(SchemaChange.ExtendLearnedProjection.class, "extend_learned_projection"),
          Map.entry(SchemaChange.DropLearnedProjection.class, "drop_learned_projection"),
          Map.entry(SchemaChange.ChangeAccess.class, "change_access"),
          Map.entry(AccessChange.ChangeGrants.class, "change_grants"),
          Map.entry(AccessChange.ChangeDefaultGrants.class, "change_default_grants"),
          Map.entry(AccessChange.ChangeMembership.class, "change_membership"),
          Map.entry(AccessChange.AlterRole.class, "alter_role"),
          Map.entry(AccessChange.SetOwner.class, "set_owner"),
          Map.entry(AccessChange.ReassignOwned.class, "reassign_owned"),
          Map.entry(AccessChange.DropOwned.class, "drop_owned"),
          Map.entry(AccessChange.CopySchemaAccess.class, "copy_schema_access"),
          Map.entry(AccessChange.InitializeSchema.class, "initialize_schema"),
          Map.entry(SchemaChange.CreateSchema.class, "create_schema"),
          Map.entry(SchemaChange.DropSchemas.class, "drop_schemas"),
          Map.entry(SchemaChange.DefineView.class, "define_view"),
          Map.entry(SchemaChange.DropViews.class, "drop_views"),
          Map.entry(SchemaChange.DropDependentViews.class, "drop_dependent_views"),
          Map.entry(SchemaChange.CommentOnSchema.class, "comment_on_schema"),
          Map.entry(SchemaChange.CommentOnRelation.class, "comment_on_relation"),
          Map.entry(SchemaChange.RenameRelation.class, "rename_relation"),
          Map.entry(SchemaChange.RenameColumn.class, "rename_column"),
          Map.entry(SchemaChange.DropColumn.class, "drop_column"),
          Map.entry(SchemaChange.RestoreColumn.class, "restore_column"),
          Map.entry(SchemaChange.WidenColumn.class, "widen_column"),
          Map.entry(SchemaChange.SetClusterColumns.class, "set_cluster_columns"),
          Map.entry(Projection.Index.class, "index"),
          Map.entry(Projection.Rollup.class, "rollup"),
          Map.entry(Expression.ColumnReference.class, "column"),
          Map.entry(Expression.Constant.class, "constant"),
          Map.entry(Expression.Parameter.class, "parameter"),
          Map.entry(Expression.Call.class, "call"));

  static final List<Class<?>> SEALED_TYPES =
      List.of(
          CatalogCommand.class,
          SchemaChange.class,
          AccessChange.class,
          Projection.class,
          Expression.class);

  private static final SmileMapper MAPPER = createMapper();

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  private interface SealedTypeMixIn {}

  /** Annotates {@link Expression.Constant}. */
  interface ConstantMixIn {
    @JsonSerialize(converter = StoredValue.Encoder.class)
    @JsonDeserialize(converter = StoredValue.Decoder.class)
    Object value();
  }

  private CatalogCodec() {}

  public static byte[] encodeRecord(Record value) {
    byte[] document = MAPPER.writeValueAsBytes(value);
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + document.length + Integer.BYTES);
    buffer.putInt(MAGIC).putInt(FORMAT_VERSION).put(document);
    return buffer.putInt(computeChecksum(buffer.array(), buffer.position())).array();
  }

  /** Throws DATA_CORRUPTED for damaged bytes. */
  public static void verifyChecksum(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int end = bytes.length - Integer.BYTES;
    if (end < HEADER_BYTES
        || buffer.getInt(0) != MAGIC
        || buffer.getInt(end) != computeChecksum(bytes, end)) {
      throw SqlException.of(
          SqlState.DATA_CORRUPTED,
          "catalog data of %d bytes has a wrong magic number or checksum",
          bytes.length);
    }
  }

  /** Throws DATA_CORRUPTED for damaged bytes, and FEATURE_NOT_SUPPORTED for a later release's. */
  public static <T extends Record> T decodeRecord(Class<T> type, byte[] bytes) {
    verifyChecksum(bytes);
    int end = bytes.length - Integer.BYTES;
    int version = ByteBuffer.wrap(bytes).getInt(Integer.BYTES);
    if (version != FORMAT_VERSION) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "catalog data has format version %d; this release reads version %d",
          version,
          FORMAT_VERSION);
    }
    try {
      return MAPPER.readValue(bytes, HEADER_BYTES, end - HEADER_BYTES, type);
    } catch (JacksonException failure) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "this release cannot read the catalog data: " + failure.getMessage(),
          failure);
    }
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  /**
   * Returns a factory without Jackson's limits. Snapshots and markers nest a command's values
   * deeper and use some as map keys, so any limit could reject them after the command has
   * committed.
   */
  private static SmileFactory createFactory() {
    return SmileFactory.builder()
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxNestingDepth(Integer.MAX_VALUE)
                .maxNameLength(Integer.MAX_VALUE)
                .maxStringLength(Integer.MAX_VALUE)
                .build())
        .streamWriteConstraints(
            StreamWriteConstraints.builder().maxNestingDepth(Integer.MAX_VALUE).build())
        .disable(TokenStreamFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
        .build();
  }

  private static SmileMapper createMapper() {
    SmileMapper.Builder builder =
        SmileMapper.builder(createFactory())
            .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .disable(
                EnumFeature.READ_ENUMS_USING_TO_STRING, EnumFeature.WRITE_ENUMS_USING_TO_STRING)
            .changeDefaultPropertyInclusion(
                inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
            .addMixIn(Expression.Constant.class, ConstantMixIn.class);
    SEALED_TYPES.forEach(type -> builder.addMixIn(type, SealedTypeMixIn.class));
    TYPE_NAMES.forEach((type, name) -> builder.registerSubtypes(new NamedType(type, name)));
    return builder.build();
  }
}
