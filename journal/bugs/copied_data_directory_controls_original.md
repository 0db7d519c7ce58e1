# copied_data_directory_controls_original

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `cluster up` on a copy of a running data directory returned the original's endpoint, so a correction meant
for the copy deleted the original's rows. `cluster down` on the copy stopped the original.

**Cause.** A process counted as running if its pid and start time matched the copied `cluster.json`.

**Fix.** The launcher also requires that the process belongs to the data directory. This was fixed with
`wrong_bundle_blocks_catalog.md`, from the same lead, while the tester was reproducing it.

**Cost.** None.

**Test.** `tests/deployment/test_copied_data_directory_spares_original.py`
