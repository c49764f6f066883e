# An import took `Ana.` and `Ana` for two nodes

**Found by** the check of [spreadsheet variants](../decisions/spreadsheet-input.md).

**Symptom.** A stray full stop in one cell split a node's contacts between two nodes, with no message.

**Cause.** Ids were compared only after Unicode and case normalization.

**Fix.** The file does not say which is meant, so the import names both ids and stops. `--case-sensitive-ids` keeps them apart.

**Rejected.** Merging them, which would be as silent a guess.

**Test.** `ids_that_differ_only_in_final_punctuation_are_ambiguous` in `lab/scenario`.

**Cost.** A trace with such a pair needs the option.
