# An integer sum read an empty optional

**Found by.** A model, by reading `worker/operators/chunk_evaluator.cpp`. No wrong sum or crash has been observed.

**Cause.** A stored column with wide codes has no operation, but `SumIntegers` read that operation's opcode. A stale
`kScale` or `kMultiply` would have indexed an empty list of operands.

**Fix.** Such a column is summed before the operation is read.

**Cost.** None.

**Tests.** None fails without the fix, because no query is known that controls the bytes of the empty optional.
