# K9: an HTTP/1.0 client took a failed result for a complete one

The broker signalled a late failure by closing the connection before the final chunk. HTTP/1.0 has no chunks, so a close is the
normal end of a body. `curl --http1.0 --fail` exited with 0 on a CSV result that had failed midway. Any proxy that speaks
HTTP/1.0 to the broker passes the same partial body on. A shutdown, a timeout or a killed broker looked the same.

| Option | Verdict |
|---|---|
| Reset the connection instead of closing it | Covers only failures that the broker survives to signal, and each client and proxy decides what a reset means. Not built. |
| Append an error line | It was there already. CSV readers take it for a row. |
| Refuse results over 256 KiB on HTTP/1.0 | Safe, but breaks every deployment behind such a proxy. Not built. |
| Spill the body, then send it with `Content-Length` | Chosen. A failed statement gets its error status, and a broken transfer is shorter than announced. It costs disk space within the spill quota, and the first byte waits for the last row. |

Chunks are now used only if the request's version is at least 1.1. The old test was Netty's `isKeepAliveDefault`, which is also
true for a version that Netty does not know, such as 0.9.

`HttpFramingTest` covers both formats, the error trailer and `Connection: close`.

A model tester later sent HTTP/1.0 requests to a broker with a spill quota of 1 MiB. Larger CSV and JSON results got status 500 and
`53100`, a late error got status 400, and a result that fitted had the right `Content-Length`.
