# Delivering a result exactly once

**Problem.** Rows that reached the user cannot be withdrawn, and a second execution need not produce the same order.

**Worker loss.** Forwarding batches while they are fetched fails if the worker dies within a unit. The coordinator
instead buffers one task's output, spilling if needed, and verifies it first. If a nondeterministic stage feeds several
result tasks, it buffers all of them. The download limit bounds the buffer. The cost is a later first row; it was not
measured.

**Coordinator loss.** The first design was a resume token with the stage plan, split boundaries and delivered units. Its
size grows with the task count, it is untrusted input, and it is safe only where a stage is proved deterministic. We chose
a chunk count and a running checksum: the next coordinator runs the query again, and skips a prefix only after
reproducing its checksum. That needs no proof and also covers sorted results. It repeats the delivered work.

**A mistake.** Tasks were first divided over the workers that a coordinator considered responsive. In a test that ran
just after a worker's pause, the second coordinator failed to reproduce an unordered result. Tasks are now divided over
the registered workers, and health affects only where an attempt runs. A change of membership still prevents resuming.

**A weak test.** The first seeded fault tests passed with a single partition, because their segments had no row count. A
test that required a retry to occur exposed it.
