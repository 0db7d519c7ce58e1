# A repeated rollback or drop removed later batches

**Found by.** An independent tester, a model, who followed the known leads on lost data.

**Symptom.** After a lost reply, `table rollback` and `table drop` failed with a retryable error. Repeating them removed
a batch that had been acknowledged in between.

**Cause.** Each process drew its own batch id and never printed it.

**Fix.** All four table commands take `--batch-id`, and name the id in every retryable error and on Ctrl-C. A rollback
now looks the id up before it pins its snapshot, which can have expired since.

**Cost.** None. A repetition without the option is still a new command.

**Tests.** `tests/corrections/test_repeated_rollback_keeps_later_batches.py`,
`tests/commits/test_repeated_commands.py`.
