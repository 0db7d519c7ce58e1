# Tokens survived the restore of an outdated catalog

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A revoked token worked again after `catalog restore` on old catalog disks.

**Cause.** The restore cleared only the keys under `database/`.

**Fix.** The same transaction deletes the tokens and invalidates the coordinators' caches. It is now conditional on a
key that it deletes, so a delayed duplicate cannot erase the restored history. `backup restore` keeps the new cluster's
tokens. The variant without a restore is [a separate bug](revoked_token_returns_with_old_catalog.md).

**Cost.** None beyond the documented loss of all tokens but the root's.

**Test.** `tests/security/test_tokens_after_catalog_restore.py`.
