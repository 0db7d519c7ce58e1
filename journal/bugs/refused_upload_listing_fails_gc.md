# A failed listing of uploads failed garbage collection

**Found by.** A model, by reading. Reproduced with a proxy that answers `ListMultipartUploads` with status 400.

**Symptom.** Every collection failed with `UNAVAILABLE` and deleted nothing.

**Cause.** Only the statuses 403 and 501 counted as a refusal of that optional request.

**Fix.** Every client error other than 408 and 429 is a refusal, also of an abort. After any other lasting failure of the
listing, the collection logs a warning and deletes the objects.

**Cost.** A collection during an outage of the store fails 15 s later.

**Test.** `tests/storage/test_gc_survives_refused_upload_listing.py`
