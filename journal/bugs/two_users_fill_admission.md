# two_users_fill_admission

**Found by.** An independent tester (a model) of the known leads on hangs.

**Symptom.** Two users with 256 long queries each kept a third user's short query from starting.

**Cause.** The limit of three quarters applied to each user alone, and no slot was reserved.

**Fix.** A quarter of `max_running_queries` is added as a reserve. A user gets a reserved slot only while more than four
are free per running query of that user.

**Rejected or failed.** Preemption would fail queries that were admitted. A reserve within the limit would start fewer
queries than the setting allows.

**Cost.** A coordinator can run up to 1.25 times `max_running_queries`. Enough users with long queries still fill the
reserve.

**Test.** `tests/scheduling/test_admission_beside_two_heavy_users.py`, `tests/unit/coordinator/admission_controller_test.cpp`
