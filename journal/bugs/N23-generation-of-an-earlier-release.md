# N23: a forced restore reuses the generation of one by f259730

Found by a model while testing D27's fix, in two of two runs. **Open; no fix was attempted, and it has no test.**

After a forced restore on f259730 and an upgrade, the same restore with the storage nodes stopped repeats load versions and file IDs,
and overwrites the first history's files. The old release began a generation but no incarnation, so
`CatalogRestore.planStateForLateNodes` ignores the marker positions that show the generation to be used.
