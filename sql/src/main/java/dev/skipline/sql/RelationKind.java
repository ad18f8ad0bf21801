package dev.skipline.sql;

/** The kinds of objects that share the namespace of tables. */
public enum RelationKind {
  TABLE("table", "r"),
  INDEX("index", "i"),
  MATERIALIZED_VIEW("materialized view", "m"),
  /** A stored view, or a table that the broker computes. */
  VIEW("view", "v");

  private final String sqlName;
  private final String catalogCode;

  RelationKind(String sqlName, String catalogCode) {
    this.sqlName = sqlName;
    this.catalogCode = catalogCode;
  }

  public String getSqlName() {
    return sqlName;
  }

  /** Returns the value of {@code pg_class.relkind}. */
  public String getCatalogCode() {
    return catalogCode;
  }
}
