# N124: an incomplete retry doubled rows

Found by a model, as a tester. Its causes, fix and tests are with [N120](N120-incomplete-retry-after-another-load.md).
