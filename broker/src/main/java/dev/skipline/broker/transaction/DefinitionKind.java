package dev.skipline.broker.transaction;

/** Decides when a DDL statement runs if it is the first change of its transaction. */
public enum DefinitionKind {
  /** Changes only the definitions of relations. It commits with its transaction. */
  METADATA,

  /**
   * Like {@link #METADATA}, and discards no rows. Outside a block it commits before a {@link
   * #REWRITE} that follows, so that a script can replace an index while loads go on.
   */
  AMENDMENT,

  /** Changes users or settings of the cluster. Outside a block it commits at once. */
  ADMINISTRATION,

  /**
   * Writes files, and adapts to concurrent loads only if it commits alone. Outside a block it
   * commits at once, and in a block it runs with the next statement.
   */
  REWRITE
}
