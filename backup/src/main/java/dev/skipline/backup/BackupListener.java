package dev.skipline.backup;

/** Observes a job. Concurrent transfers call it concurrently. */
public interface BackupListener {
  void printNotice(String message);

  /** Reports the bytes that the job has to transfer, before it begins. */
  void setTotalBytes(long byteCount);

  void addTransferredBytes(long byteCount);
}
