# K5: name beside char(n), substring of three strings, and regclass as text

Found by models, as testers. It includes [N232](N232-trailing-spaces-in-rare-operands.md) and N237. In each form, the result
depends on a PostgreSQL type or overload that the binder lacked.

| Symptom | Fix |
|---|---|
| `coalesce(c, nspname) = 'a '` and `c IN (current_user, 'a ')` ignored trailing spaces. | `StringType.NAME`, for casts, session functions and catalog columns. It wins over `char(n)` and `varchar`. |
| `array_remove`, `string_agg`, `count(DISTINCT)`, `mode` and `lag` did not convert a `bpchar`. | Their arguments pass through `StringOperands`. |
| `substring('4915' FROM '2' FOR '3')` read positions. | Three strings are a text, a `SIMILAR TO` pattern and an escape. |
| `'t'::regclass::text` was a number, and so was the value in `concat`, arrays and results. `oid::regclass` sorted by name. | The value is always an OID, with a marker in its `bigint` type. `ObjectIdentifiers` converts it where it becomes text. |

## Options for regclass

- Recognizing the two casts in the syntax would miss a value that passes through a subquery or a conditional.
- Refusing the cast to text would break psql and drivers, which send `oid::regclass::text`.
- A marker needs no new kernel, as with `oid`. Chosen. `SELECT 't'::regclass` now gives the name, as in PostgreSQL.

## Sweeps against PostgreSQL 15

- `StringTypeDifferentialTest` runs 45 forms on every pair of six operands. It found two more defects: `nullif(c, t)` kept the type
  `char(n)`, and a chain of set operations did not convert pair by pair.
- Without the fixes, 97 queries of that test differ.
- A script called the documented functions and operators with quoted digits, in 1,271 forms that PostgreSQL accepts. After the fix, the only
  different answers were the last digits of `atan2`, `cbrt` and `exp`.
- `'name'::regtype`, `'oid'::regtype` and `'varchar'::regtype` named other types, and an unknown schema or OID gave NULL. All are fixed.

## Not changed

The documented differences of `char(n)` remain: it loses its padding in an expression, and grouping, sorting and set operations count
the trailing spaces of a `varchar` that was merged with it. Trimming those keys would also change the printed values.
