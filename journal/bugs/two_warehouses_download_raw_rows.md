# A statement over two warehouses downloaded the larger table

**Found by** an independent tester of the clients, a model.

**Symptom.** `max(note)` over `wh.routes UNION ALL archive.shipments` downloaded every shipment, as did `NOT IN`.

**Cause.** An operator ran in the warehouse of its first remote child.

**Fix.** It runs in the warehouse of the child with the most estimated rows.

**Cost.** The smaller side still passes through the client. A correlated subquery or recursive CTE still runs in the
warehouse of its first table; the one such query that was tried stayed within the download bound.

**Tests.** `tests/downloads/test_two_warehouses_download_no_raw_rows.py`.
