# one_user_fills_admission_queue

**Found by.** An independent tester (a model) of isolation and access.

**Symptom.** One user with a full queue made every other user's query fail with `OVERLOADED`, although a quarter of the
slots was free.

**Cause.** The queue's length was checked before the user or the free slots.

**Fix.** The queue has twice `max_running_queries` entries, and a user can hold only as many as remain free. One user
can still queue as many queries as before.

**Cost.** Up to twice as many queries can wait. About ten users who each queue all that they can, one after another,
still fill it.

**Test.** `tests/scheduling/test_admission_queue_has_user_limit.py`,
`tests/unit/coordinator/admission_controller_test.cpp`
