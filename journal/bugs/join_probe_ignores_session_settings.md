# join_probe_ignores_session_settings

**Found by.** An independent tester (a model) of the last fixes.

**Symptom.** An outer join of a CSV column of dates such as `14 Mar 2026` with a remote subquery uploaded values under
`SET SESSION splitplan_upload_policy = 'keys_only'`, and ran past the statement timeout.

**Cause.** The probe for an empty join side (4e9b4f7) ran on a new connection without the session's `splitplan_*`
settings.

**Fix.** The probe is removed. PIVOT's label check also runs on a new connection, but `ComputeEnumType` already copied
all session settings; tests now show that for the upload policy, the download limit and the timeout.

**Cost.** [date_cast_switches_csv_reader](date_cast_switches_csv_reader.md) is open again for outer joins with an
empty side.

**Test.** `tests/placement/test_join_probe_uses_session_settings.py`
