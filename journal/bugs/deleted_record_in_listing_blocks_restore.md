# deleted_record_in_listing_blocks_restore

**Found by.** A tester (a model).

**Symptom.** One of three object store hosts missed the expiry of commit records. Until it had caught up, `catalog restore` failed with
`OBJECT_NOT_FOUND`, although nothing was lost.

**Cause.** Garage filters tombstones on each replica before it merges a listing, so that host listed keys for which a read found the tombstone.
The restore failed at the first such read.

**Fix.** The restore reads every listed record, which makes Garage repair the replica. It skips a record only if it is below the horizon, no
endpoint returns it, and a later listing of all endpoints lacks it. It reads one that stays listed again, and after 30 s fails with `UNAVAILABLE`.
A missing record at or above the horizon is still `OBJECT_NOT_FOUND`.

**Rejected.**

- Skipping every unreadable record below the horizon. Batch ids outlive the horizon, so a repeated load could apply twice.
- Selecting the chain again from the later listing. That listing could omit a record that the first one had.

**Other listings.** These were read, not run.

| Caller | Effect of a listed, deleted key |
|---|---|
| Collection | It deletes the key again. |
| Scrub, `backup verify`, the objects of `backup create` | None: their keys come from manifests or the catalog. |
| Query history | It skips the page. |
| `backup restore` after an interrupted restore of another backup | If a host missed the deletion of that restore's records or horizon, a repetition can be refused until the host has caught up. |
| `missing_object_keys`, and objects shared with the previous backup | An object that was deleted outside splitplan counts as present until the host has caught up. |

**Cost.** None without such a record. Each one takes a read at every endpoint, and the restore at least one more listing.

**Tests.** `tests/catalog/test_restore_with_deleted_record_in_listing.py`, `StaleListingRestoreTest`.
