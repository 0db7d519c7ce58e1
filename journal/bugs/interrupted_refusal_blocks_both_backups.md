# interrupted_refusal_blocks_both_backups

**Found by.** An independent tester (a model) of the fix of [two_restore_claims_block_both_backups](two_restore_claims_block_both_backups.md).

**Symptom.** One restore claimed the bucket and crashed while another copied. The second was killed between its own claim and that claim's deletion. Both were then refused.

**Cause.** That fix had removed the listing before the claim as redundant.

**Fix.** The listing is back, so a refused claim needs the other between that listing and its own write.

**Cost.** One listing.

**Test.** `tests/backup/test_restore_after_interrupted_refusal.py`
