# N25: a deleted marker directory blocks changes

Found by a model while testing D36's fix, in two of two runs. **Open; no fix was attempted, and it has no test.**

If one of three running storage nodes loses `markers/`, loads and DDL fail until it restarts, and the status stays healthy.
