# The part of a killed multipart upload stays in the bundled object store

**Found by** an independent tester of disks, catalog and upgrades, a model.

**Symptom.** A load was killed between `UploadPart` and `CompleteMultipartUpload`. `gc` never freed the part, which can
have 224 MiB.

**Cause.** The collector listed only complete objects, and nothing aborted an upload.

**Rejected.** A lifecycle rule can lose data in Garage 2.2.0, by its source; this was not run. Each node's lifecycle
worker reads only its own replica and aborts every old version that is still uploading there
(`src/model/s3/lifecycle_worker.rs`). In the merge of two states, aborted wins over complete
(`src/model/s3/object_table.rs`). A host that missed a completion and returns two days later could thus delete a
committed segment on all hosts. The manual now advises against that rule on a replicated Garage.

**Fix.** The collector calls `ListMultipartUploads` and aborts the uploads of keys that it would delete as complete
objects, which is safe whichever state wins. A store that refuses the listing is treated as having no uploads.

**Cost.** One more listing per collection. The part of a failed attempt whose repetition was committed stays until that
segment is collected.

**Test.** `tests/storage/test_killed_upload_is_collected.py`.
