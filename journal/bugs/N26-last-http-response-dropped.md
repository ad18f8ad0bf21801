# N26: a stopping broker dropped the response of its last HTTP statement

Found by `BrokerShutdownTest`, which failed once on a busy machine: the statement ran, and the client saw the connection close.

- **Cause.** A handler only queues its response on the event loop. The shutdown waited for the handlers and then stopped the
  event loops, which close their channels with any pending writes. A response larger than the socket buffers was always cut.
- **Fix.** The shutdown also waits for pending writes, within the same 15 s.
- **Same kind.** The PostgreSQL port writes from the session's thread. A dropped RPC reply looks like a killed node, which callers handle.
- **Test.** `HttpShutdownTest`, seen failing without the fix.
- **Cost.** A client that does not read its response can delay a stop by up to 15 s.
