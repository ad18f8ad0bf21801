# The HTTP server, TLS defaults and login limits

## A disconnect must stop the statement

The JDK's `HttpServer` reads a socket only while it parses a request, and gives a handler no access to it. A
statement whose client had left ran until it next wrote rows, which for an aggregate is the end.

| Option | Outcome |
|---|---|
| Write white space to the response every 250 ms, and see the write fail | Needs status 200 before the statement ends, so every slow error would lose its status. Rejected on paper. |
| Send `102 Processing` as a probe | The JDK server allows one status line per exchange. Rejected on paper. |
| Jetty | Also stops reading during an HTTP/1.1 request unless asked, and is a new dependency on 300 storage nodes. Not built. |
| Netty's codec | Netty is already the RPC transport, and its event loop sees the end of the stream at once. Chosen. |

Netty's `HttpObjectAggregator` was the first plan. It would buffer 8 MiB for each of 2,000 connections before any
password is checked, which the old server did not do. `HttpExchange` stops reading until the handler asks for the body.

Pipelined requests are not queued: the connection closes after the first response, as HTTP allows. A queue would have
needed either unbounded memory or a paused socket, and a paused socket hides the disconnect.

A wrong first attempt: a malformed request line reached `appendBody` as failed content, which closed the socket before
the 400 was written. The test with raw sockets found it.

## BEGIN and SET over HTTP

Each request has its own session, so BEGIN, DROP TABLE, ROLLBACK reported three successes and dropped the table.
Sessions kept between requests would need affinity to one broker, expiry, and a second copy of the idle-transaction
rules. Every session command except SHOW is refused instead, and the message names `settings`.

## TLS by default

A broker bound beyond loopback generates a certificate. Refusing to start without one was the alternative; it would
stop every existing deployment at its upgrade. With a generated one, libpq and pgjdbc (`sslmode=prefer`) keep working
and only HTTP clients change their URL. A key derived from the cluster secret would let one file verify all brokers,
but it would publish a value that allows offline guessing of the secret to anyone who can reach the SQL port.

Catalog and storage nodes keep plain HTTP by default. They serve no rows and take no passwords, and health probes
of 300 machines would otherwise all break.

## Login limits

- A delay after each failure does not limit anything: a client opens more connections and does not wait for a late answer.
- A limit per user name lets anyone lock out the administrator.
- A limit per address alone locks out everyone behind one proxy.
- Taking a token before each check and returning it on success would refuse 2,200 dashboards that log in at once.

So there are two limits, by (address, user) and by address, and the second spares users who have logged in from that
address. Checks of one (address, user) run under a lock, so parallel attempts see each other's failures. A throttled
attempt is refused even with the right password; otherwise the refusal itself would be a fast test of a guess.
