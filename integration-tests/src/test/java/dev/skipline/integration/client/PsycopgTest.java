package dev.skipline.integration.client;

import dev.skipline.integration.CommandResult;
import org.junit.jupiter.api.Test;

class PsycopgTest {
  @Test
  void passesThePythonTests() throws Exception {
    ProcessBuilder python = new ProcessBuilder("python3", "src/test/python/test_psycopg.py");
    python.environment().put("SKIPLINE_URL", SharedCluster.getCluster().getUrl());
    python.environment().put("SLOW_QUERY", SharedCluster.SLOW_QUERY);
    CommandResult.run(python, "").assertSuccess();
  }
}
