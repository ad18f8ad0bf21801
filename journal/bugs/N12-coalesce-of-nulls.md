# N12: `coalesce` of only NULL constants failed with XX000

Found by a model, as a tester, in unreleased code. A correlated subquery reached it whenever all the outer values were NULL.
The binder dropped the NULL constants and compiled a call without operands. It now returns a typed NULL, at no cost.
The query is in rewrites.sql (`RewriteDifferentialTest`). Only the tester's script was seen to fail before the fix.
