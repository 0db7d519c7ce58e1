# Backups

A copy of a running cluster's bucket races with collection, and was not restorable. `backup create` pins one snapshot instead.

One index of all segments per backup was rejected, unmeasured, because its metadata would not be incremental. Objects keep their
keys, and a small record completes each backup. A restore writes fences first, because collection would delete objects whose
writers are not registered, and then reuses `catalog restore`. Throughput has not been measured.
