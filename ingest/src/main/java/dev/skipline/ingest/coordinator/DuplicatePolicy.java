package dev.skipline.ingest.coordinator;

import dev.skipline.formats.InputOptions;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The COPY options that say what a load does if its content is already loaded.
 *
 * @param idPrefix the start of the IDs of the loads whose files it must not repeat; null for none
 * @param isPerFile whether it is one file, which a load with other options also counts as holding
 * @param reportsRepetition whether repeating the load with its own ID is a DUPLICATE_FILE error
 */
record DuplicatePolicy(@Nullable String idPrefix, boolean isPerFile, boolean reportsRepetition) {
  static final DuplicatePolicy NONE = new DuplicatePolicy(null, false, false);

  /** Removes the policy's COPY options from {@code options}. */
  static DuplicatePolicy removeOptions(Map<String, String> options) {
    String idPrefix = options.remove("unique_id_prefix");
    boolean isContentUnique = InputOptions.removeBoolean(options, "unique_content");
    return new DuplicatePolicy(
        idPrefix == null && isContentUnique ? "" : idPrefix,
        idPrefix != null,
        InputOptions.removeBoolean(options, "report_repetition"));
  }
}
