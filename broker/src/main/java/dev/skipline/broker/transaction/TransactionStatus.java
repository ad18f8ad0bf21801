package dev.skipline.broker.transaction;

/** The state that ReadyForQuery reports. */
public enum TransactionStatus {
  IDLE,
  IN_BLOCK,
  FAILED
}
