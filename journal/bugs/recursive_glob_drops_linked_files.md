# recursive_glob_drops_linked_files

**Found by.** An independent tester (a model) of the last batch of fixes.

**Symptom.** `load` with `**` exited with 0 and omitted files: those behind a link to the parent of another link's
target, and a partition whose file another partition also links to.

**Cause.** The fix of recursive_glob_loads_alias_twice shared the visited directories between sibling links, so the
check for cycles skipped a parent. It also took any two paths of one file for aliases.

**Fix.** Each link again has its own copy of the visited directories. `RemoveAliases` omits a path only if another path
of the file has all of its NAME=VALUE directories.

**Rejected or failed.** Those two changes alone loaded `day=latest -> day=2` twice when `day=2` is a link. A link to
another link of the tree is therefore skipped.

**Cost.** A directory that several links name is listed once per link.

**Test.** `tests/loading/test_recursive_glob_keeps_linked_files.py`
