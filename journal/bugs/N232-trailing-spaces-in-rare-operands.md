# N232: trailing spaces in three rare operands

**Found by** a model, as a tester of the fix of N50. Fixed with [K5](K5-types-that-clients-see-as-text.md).

| Expression, with `c` a `char(4)` | Cause, by reading |
|---|---|
| `c IN (current_user, 'a ')` is true for `'a'`. That fix caused this. | `StringType` has no `name`, so the items become `bpchar`. |
| `array_remove(ARRAY[c], 'a ')` keeps the element. | `StringOperands` trims only for `array_position`. |
| `string_agg(coalesce(c, v), ',')` keeps the spaces of the `varchar` `v`. | The arguments of aggregates are not converted. |

The fix of N50 stays, since it corrected far more common comparisons.

**Test.** `StringTypeDifferentialTest`, which replaces three expected failures.
