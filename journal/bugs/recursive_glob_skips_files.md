# `load` omitted files that `**` should match

**Found by.** An independent tester (a model), in a review of the loader; c996b9a has it too.

**How it showed.** `**/*.csv` omitted the working directory's files, and `export/**` omitted symbolic links, with exit
status 0.

**Cause.** In DuckDB's `Glob`, a leading `**` needs at least one directory, and `**` skips symbolic links.

**Fix.** The loader expands patterns with `**` itself (`ingest/input_file`). It follows a linked directory unless the
target contains a directory that it has visited, which ends cycles and keeps `latest -> day=1` from loading rows twice.
Patterns in queries keep DuckDB's meaning.

**Cost.** A pattern can match more files than before.

**Tests.** `tests/loading/test_recursive_glob_finds_every_file.py`.
