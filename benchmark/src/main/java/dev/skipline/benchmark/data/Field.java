package dev.skipline.benchmark.data;

/** A generated column. Fields are compared by identity. */
public final class Field {
  /** How analysts use a field in queries. */
  public enum Usage {
    /** Has at most tens of thousands of values; filtered by equality and grouped by. */
    DIMENSION,
    /** Filtered by range and aggregated. */
    MEASURE,
    /** Has very many values; filtered by equality. */
    IDENTIFIER
  }

  /** Replaces each element of {@code codes}, initially 64 random bits, with that row's code. */
  @FunctionalInterface
  interface Generator {
    void generateCodes(GeneratedBlock block, long[] codes);
  }

  private final String name;
  private final ValueType type;
  private final Usage usage;
  private final Generator generator;

  private Field(String name, ValueType type, Usage usage, Generator generator) {
    this.name = name;
    this.type = type;
    this.usage = usage;
    this.generator = generator;
  }

  static Field ofDimension(String name, ValueType type, Generator generator) {
    return new Field(name, type, Usage.DIMENSION, generator);
  }

  static Field ofMeasure(String name, ValueType type, Generator generator) {
    return new Field(name, type, Usage.MEASURE, generator);
  }

  static Field ofIdentifier(String name, ValueType type, Generator generator) {
    return new Field(name, type, Usage.IDENTIFIER, generator);
  }

  public String name() {
    return name;
  }

  public ValueType type() {
    return type;
  }

  public Usage usage() {
    return usage;
  }

  Generator generator() {
    return generator;
  }

  @Override
  public String toString() {
    return name;
  }
}
