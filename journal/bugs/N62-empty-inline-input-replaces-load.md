# N62: an empty file in a psql script replaced a load

**Found by** a model, as a tester. A script had `COPY ... FROM STDIN`, the content of a file of zero bytes, and the line
`\.`. The replacement committed and left no rows, although `\copy` of the same file was refused.

**Cause.** psql sends the end-of-data marker as input, and the check counted its bytes.

**Fix.** `TextSplitter` marks an input as empty if nothing precedes the marker.

**Test.** `LoadIdTest.endOfDataMarkerAloneReplacesNoLoad`. Only the tester's script was seen to fail without the fix. It passes.

**Cost.** None.
