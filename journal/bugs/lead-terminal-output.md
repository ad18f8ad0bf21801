# Control characters in errors, and IPv6 addresses without brackets

**Found by** a model, by reading the code. Neither was reproduced before its fix.

**Cause.** Only table cells and quoted input values were escaped, so a file or column name could send a terminal
commands. `NodeAddress` printed `::1:7000`, which no option accepts.

**Fix.** `TerminalText` escapes the errors, notes and retry messages of all commands. `NodeAddress` prints brackets.

**Tests.** `CommandInputTest.escapesControlCharactersInErrors` and
`ClusterReconfigurationTest.printsIpv6AddressAsOptionsAcceptIt`.
