# interrupted_join_probe_keeps_running

**Found by.** An independent tester (a model) of the last fixes.

**Symptom.** After an interrupt during the probe for an empty join side (4e9b4f7), its remote query ran on and its pin
was renewed, also after the connection was closed.

**Cause.** `RunNestedQuery` threw while its query was pending. During stack unwinding, the destructor of DuckDB's
`ClientContext` ends neither the query nor the transaction.

**Fix.** The probe is removed. `RunNestedQuery`, which PIVOT's label check and local subplans also use, ends its query
and its transaction on any error.

**Cost.** [date_cast_switches_csv_reader](date_cast_switches_csv_reader.md) is open again for outer joins with an
empty side.

**Test.** `tests/cancellation/test_interrupted_join_probe_stops.py`
