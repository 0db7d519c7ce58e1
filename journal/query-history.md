# The query history

**Problem.** Finished queries must be visible from any coordinator and after restarts, with plans from which views can be proposed.
A query must cause no write, and no private value may be stored.

## Where it lives

| Option | Outcome |
|---|---|
| The catalog | Rejected: it is on every query's path and has a quota. |
| A file on each coordinator | Rejected: coordinators are stateless, and a stopped one would hide its part. |
| One object per flush | Rejected: with one query per flush, a history of 10,000 queries takes 10,000 reads. |
| **Chosen:** one open page per coordinator, replaced at each flush until it holds 1/64 of the capacity | About 64 objects. The key holds the size, so one listing enforces the bound. |

A record of a two-table join takes about 770 bytes, so 16 MiB hold about 20,000. Listing 1,184 records took 0.35 s on a busy machine.
At 100 queries per second that is only a few minutes of history, and one user can displace the others' records. Sampling by plan
shape would serve a view advisor better; it is not built.

The prefix is outside `data/`, so collection, backup and restore never see it. If writes fail, memory holds at most half of the capacity.

## Redaction

Storing the serialized plan with its constants replaced was rejected. Values also hide in bind data (separators, patterns,
quantiles), ENUM labels, struct field names, aliases and limits, and each DuckDB release can add a place. The writer instead
assembles SQL from an allow-list: node kinds, function names, type ids and remote column names. An unknown node yields its kind and operands.
Projections are inlined, so that an aggregate reads `sum((t5.price * ?))` and can be matched without resolving bindings.

`status = 'my-secret'` must not be kept just because `status` has few values, so a literal is kept only if it occurs in the column.
Manifests cannot tell: their sketches are HyperLogLog, and their bounds are two values. The coordinator therefore samples the first
row group of up to four segments, in the background, once in ten minutes per column. A rare value that the sample misses becomes `?`,
which is the safe error. Cluster keys are excluded, because a row group holds few of their values however many the table has.

The stage planner checks no grant for a scan that it removes, so the history checks the grant itself. Otherwise it would tell
a user which values another table holds.
