# slow_view_stalls_other_views

**Found by.** An independent tester (a model) of isolation and access.

**Symptom.** The build of a slow view went on after the view was dropped, and no view of any table covered new rows
meanwhile.

**Cause.** One thread updated the tables in turn, and a build was cancelled only at shutdown.

**Fix.** Each table's update runs on its own thread. The views of a table share one for at most 20 s, and after that or
a failure each has its own until it is complete. Every build checks once a second that its view still exists.

**Rejected or failed.** A timeout for builds would keep a large view from ever being built.

**Cost.** A shared update that reaches 20 s loses its running tasks, and the separate updates make one commit per view.
A slow view that nobody drops keeps using the background share.

**Test.** `tests/views/test_views_advance_beside_slow_view.py`
