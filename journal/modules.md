# Modules, named passes and unity builds

## Problem

`planner` had 30,000 lines in seven folders that included each other, and `coordinator` held the scheduler, the writes and the views.
None of them could be redesigned alone. A full build took 166 CPU minutes (151 in user mode), because each of 700 sources parsed
DuckDB's and gRPC's headers.

## Cycles, and how each was broken

| Cycle | Options | Choice |
|---|---|---|
| `staging` ran the view passes, which use its `StageBuilder` | A module for matching below the coordinator and one for maintenance above it; a callback | `StagePlannerOptions::rewrite_scans`. Views stay one module. |
| Compaction built view parts, and view builds used the write module's client | Moving the client into `views`; a callback | `WorkerAccess::cover_new_segments` |
| The plan codec ran workarounds, which use the codec | Moving the codec above the workarounds | The callers run them: `DeserializeExecutablePlan`, and the first staging pass |
| The worker's entry point hosted the compaction service, which uses the worker's memory | A factory argument | The entry point moved to `cli` |

`RunQuery` takes a function that plans, not a serialized plan. So it needs neither views nor a client's call, and a query can
restart with other stages after a join's input has an unexpected size.

## Passes

One global list was the first idea. The passes run in three processes, with different contexts and with code between them that is
no rewrite, such as schema checks. So each planner has its own ordered list, and one runner times, dumps, verifies and skips them.

- DuckDB's `ColumnBindingResolver(verify_only)` was the first verifier. It also compares `LogicalOperator::types`, which passes leave
  stale, and so it refused right plans. Resolving the types first would have hidden a pass that forgets to. The verifier now checks
  only that each column reference has a source, and that the number of output columns is unchanged.
- The settings default to NULL, so that a plan does not carry them. They are in the key of the partial-result cache.
- The optional names are one table, so that a misspelled name is an error instead of a benchmark that measures nothing.

## Unity builds

A full build without ccache now takes 74 CPU minutes (69 in user mode), against a target of 50. Both figures are single runs with every core busy.
Batches of ten needed 33 renames of file-local names. A namespace-scope `using enum` and a type alias leaked into later files too.

- `object_store` and `containment` stay separate objects. The extension must not load the AWS SDK, and an interposed symbol must reach
  only the programs that ask for it.
- Highway's sources include themselves, and protobuf's messages have equal file-local names, so those stay separate too.
- `UNITY_BUILD_RELOCATABLE` with ccache's `base_dir` lets a second checkout build in 4 s.
- clang-tidy runs on the same translation units. It then omits the two checks that look only at the main file, for unused `using`
  declarations and aliases.

Editing one source now recompiles ten. A change to a `.proto` file still recompiles nearly everything, because most headers include
messages. Eight concurrent branches with such changes saturated 32 cores, and a rebuild then took 7 to 17 minutes. Precompiled headers and
forward declarations of messages were not tried.
