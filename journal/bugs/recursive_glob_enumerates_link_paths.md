# recursive_glob_enumerates_link_paths

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `**` took exponential time on directories that link to each other, and silently stopped after a chain of 40
links.

**Cause.** Each link had its own copy of the visited directories, and `ELOOP` counted as no match.

**Fix.** The walk visits a directory once for each set of partitions, and reports every failed `stat`.

**Cost.** A path through over 40 links is refused.

**Test.** `tests/loading/test_recursive_glob_bounds_link_paths.py`
