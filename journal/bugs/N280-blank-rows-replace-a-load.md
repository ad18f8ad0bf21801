# N280: a file of blank rows can replace a load

A model tester found this beside K7. In a file of one column a blank line is the only way to write NULL, and with `--null` a line of separators is a
row of empty strings (K6). Both are rows, so a failed export that leaves a header and such a line passes K7's check and replaces the load.

Open; no fix was attempted. A fix would count those rows in `DecodeFindings`, add the counts of all shards at the commit, and refuse a replacement that has no other row.
