# Testing lease renewal without a short TTL

## Problem

Two tests slept beyond a lease TTL of 4 s, and failed when a loaded machine delayed a renewal. Commit 9d4f6b7 raised the TTL
to 20 s and waited for two renewals in the catalog instead. It also revoked the leases of killed coordinators, where the storage
tests had waited for a TTL of 3 s. A model that did not write the change checked whether the tests were as strict.

## Mutations

| Defect put into the source | Before 9d4f6b7 | 9d4f6b7 | Now |
|---|---|---|---|
| None | Pass | Pass | Pass |
| The client never renews its pin or write lease | Both fail | Both fail | Both fail |
| It renews less often than the TTL | Only the pin test fails | Both fail | Both fail |
| It renews twice | Both fail | **Both pass** | Both fail |
| It stops renewing one TTL after the grant, as a deadline that is computed once would | Both fail | **Both pass** | Both fail |
| A coordinator's pin has 1,000 times the TTL (`test_background_maintenance_continues_after_its_coordinator_dies`) | Fails | **Passes** | Fails |

Each cell is one run.

## Judgement

They were not as strict. Two renewals end after half a TTL, so the rest of each test would have succeeded without any renewal,
and no test used a lease after its first TTL. Revoking a lease also hid how long it would have lasted.

The tests now wait for seven renewals, which takes 1.75 TTLs for a pin and 1.4 for a write, and fail as soon as the lease has
expired. The TTL stays 20 s, so a renewal can be 15 s late. That adds 25 s and 20 s to the two tests. Before it revokes a
coordinator's lease, the harness asserts that its granted TTL is at most the configured one.
