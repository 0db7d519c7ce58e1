# recursive_glob_loads_alias_twice

**Found by.** An independent tester (a model) of the last CSV and client fixes.

**Symptom.** `load` with `**` committed a linked partition twice if a second link pointed to it, and refused a tree with
a link to one of its files.

**Cause.** In the fix of `recursive_glob_skips_files`, sibling links did not share the set of visited directories.

**Fix.** They share it, and a pattern with `**` matches each file once. A file precedes links to it, and a link precedes
its aliases.

**Cost.** None.

**Test.** `tests/loading/test_recursive_glob_loads_alias_once.py`
