# An open session read a file instead of a new table of that name

**Found by** an independent tester of the known leads on SQL, a model.

**Symptom.** After `load routes.csv FILE --create`, an open session still read the file `routes.csv`, and a new one the
table.

**Cause.** A name with a dot that the cached schemas lacked was taken for a file without asking the cluster.

**Fix.** Every name that reaches the warehouse and is not cached is looked up in the current schemas. In a `BEGIN`
block, looking up a file name takes no pin. A `splitplan sql` script that has not connected still reads the file,
because it must work offline.

**Other attempts.** The first version let that lookup pin a block's snapshot, which an existing test caught.

**Cost.** With the warehouse on the search path, as in `splitplan sql`, `FROM 'file.csv'` costs a round trip each time
it is bound, and needs the cluster. `read_csv('file.csv')` does not.

**Tests.** `tests/snapshots/test_new_table_precedes_file.py`.
