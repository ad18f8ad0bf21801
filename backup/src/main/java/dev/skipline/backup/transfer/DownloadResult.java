package dev.skipline.backup.transfer;

import java.util.Map;

/**
 * The outcome of a download whose object was intact.
 *
 * @param failuresByNode the targets that did not store the file, by ID
 */
public record DownloadResult(Map<Integer, String> failuresByNode) {}
