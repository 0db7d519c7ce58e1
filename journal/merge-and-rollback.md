# Corrections by key, and rollback

## Merge

A merge is a `--replace-where` whose predicate is membership in the keys of the new segments. It shares the retry loop that makes
replacements serializable.

| Where the keys travel | Result |
|---|---|
| As an `IN` list in the predicate | Rejected without a build: 2,000 ids took 16 s in the release before, and text loses types. |
| In the commit request | Rejected: a request has a size limit, and the keys are already stored. |
| **Workers read them from the new segments** | Built. Each rewrite downloads the new segments again, which is wasteful only if input and table are both large. |

The worker that loads the keys also refuses duplicates and NULLs, so the input is parsed once, but the error comes after the upload.
A merge has its own call, and the worker's response counts the keys. An older node would otherwise ignore the unknown fields and
append duplicates.

The matching rows are recorded in [deletion vectors](deletion-vectors.md).

## Rollback

The commit points the table at an earlier tree root. We first meant to keep the table id and to raise its last segment id and schema
version, but after a drop nothing records those. A new table id solves that, and also makes every write in progress conflict. Batch ids
then need a map from earlier table ids to the restored snapshot: a repeat of a surviving batch is acknowledged, and one of an undone batch refused.

Garbage collection assumed that a commit adds only its own writer's objects. It now also traverses each retained rollback.
A pin alone does not protect the restored snapshot, because a paused coordinator can lose it, so the swap requires that the horizon has not passed.
