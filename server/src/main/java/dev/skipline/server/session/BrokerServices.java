package dev.skipline.server.session;

import dev.skipline.broker.session.SessionManager;

/** What the PostgreSQL and HTTP front ends of a broker share. */
public record BrokerServices(
    SessionManager sessions, Authenticator authenticator, StatementMetrics metrics) {
  /** The stack of a thread that runs a session; parsing and binding are recursive. */
  public static final long SESSION_STACK_BYTES = 4 << 20;
}
