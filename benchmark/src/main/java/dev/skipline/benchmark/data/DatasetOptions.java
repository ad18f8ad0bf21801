package dev.skipline.benchmark.data;

import java.time.LocalDate;
import picocli.CommandLine.Option;

/** The options that identify a data set. Every command that uses one needs the same values. */
public final class DatasetOptions {
  @Option(
      names = "--seed",
      paramLabel = "N",
      defaultValue = "1",
      description = "Determines the rows and the saved dashboards.")
  private long seed;

  @Option(
      names = "--columns",
      paramLabel = "N",
      defaultValue = "40",
      description = "250 is the full record, 40 the profile for small disks, 12 the narrowest.")
  private int columnCount;

  @Option(
      names = "--rows-per-load",
      paramLabel = "N",
      defaultValue = "210000",
      description = "The daily mean; production has 80000000.")
  private int rowsPerLoad;

  @Option(
      names = "--start-date",
      paramLabel = "DATE",
      defaultValue = "2026-10-01",
      description = "The day of load 0.")
  private LocalDate startDate;

  public Dataset getDataset() {
    return new Dataset(seed, columnCount, rowsPerLoad, startDate);
  }
}
