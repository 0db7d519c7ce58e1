# Dates in Spark's legacy calendar were shifted

**Found by.** An independent tester (a model), at c996b9a.

**How it showed.** 0001-01-01 was stored as 0001-12-30 BC, and 1500-03-01 as 1500-03-11.

**Cause.** The loader ignored the metadata that says that a file counts days in the Julian calendar before 1582-10-15.

**Fix.** `ingest/spark_metadata` applies Spark's rule: the legacy keys, a version before 3.0, or for INT96 a version
before 3.1. Dates, and timestamps written in UTC, are rebased. In other zones, Spark's result before 1900 depends on
Java's zone tables, so such values are refused. So is a leap day that only the Julian calendar has.

**Cost.** Those refusals. A file without Spark's version key is still read in the Gregorian calendar; the metadata of
other writers, such as Hive, is not examined.

**Tests.** `tests/loading/test_spark_legacy_calendar_keeps_dates.py`; the tests of legacy dates and timestamps
in `tests/loading/test_parquet_inputs.py`.
