// DuckDB omits the destructors of some aggregate states: those of a window frame after an exception or with EXCLUDE,
// and those of the groups that a hash aggregate has not emitted. These wrappers let the guard free their memory.
#include <duckdb/common/row_operations/row_operations.hpp>
#include <duckdb/common/types/row/tuple_data_layout.hpp>
#include <duckdb/execution/operator/aggregate/aggregate_object.hpp>

#include "containment/duckdb_hooks.hpp"
#include "containment/execution_guard.hpp"

namespace splitplan {
namespace {

void RunStateUpdate(bool has_destructor, absl::FunctionRef<void()> update) {
    if (ExecutionGuard* guard = ExecutionGuard::GetCurrent(); guard != nullptr && has_destructor) {
        guard->RunStateUpdate(update);
    } else {
        update();
    }
}

}  // namespace

void LinkAggregateStateHooks() {}

}  // namespace splitplan

namespace duckdb {

// DuckDB defines these classes in its source files.
class WindowAggregatorGlobalState;

class WindowSegmentTreePart {
public:
    void FlushStates(bool combining);
    void Combine(WindowSegmentTreePart& other, idx_t count);
};

class WindowNaiveLocalState {
public:
    void FlushStates(const WindowAggregatorGlobalState& global_state);
    size_t Hash(idx_t row_index);
};

void WindowSegmentTreePart::FlushStates(bool combining) {
    static const auto kOriginal =
        splitplan::FindOriginal<void(WindowSegmentTreePart*, bool)>("_ZN6duckdb21WindowSegmentTreePart11FlushStatesEb");
    splitplan::RunStateUpdate(true, [&] { kOriginal(this, combining); });
}

void WindowSegmentTreePart::Combine(WindowSegmentTreePart& other, idx_t count) {
    static const auto kOriginal = splitplan::FindOriginal<void(WindowSegmentTreePart*, WindowSegmentTreePart&, idx_t)>(
        "_ZN6duckdb21WindowSegmentTreePart7CombineERS0_m");
    splitplan::RunStateUpdate(true, [&] { kOriginal(this, other, count); });
}

void WindowNaiveLocalState::FlushStates(const WindowAggregatorGlobalState& global_state) {
    static const auto kOriginal =
        splitplan::FindOriginal<void(WindowNaiveLocalState*, const WindowAggregatorGlobalState&)>(
            "_ZN6duckdb21WindowNaiveLocalState11FlushStatesERKNS_27WindowAggregatorGlobalStateE");
    splitplan::RunStateUpdate(true, [&] { kOriginal(this, global_state); });
}

// A DISTINCT call hashes each row of each frame. While the frames lie in one chunk, it reads none for over a second.
size_t WindowNaiveLocalState::Hash(idx_t row_index) {
    static const auto kOriginal =
        splitplan::FindOriginal<size_t(WindowNaiveLocalState*, idx_t)>("_ZN6duckdb21WindowNaiveLocalState4HashEm");
    if (splitplan::ExecutionGuard* guard = splitplan::ExecutionGuard::GetCurrent()) {
        guard->HandleChunkBoundary();
    }
    return kOriginal(this, row_index);
}

void RowOperations::UpdateStates(RowOperationsState& state, AggregateObject& aggr, Vector& addresses,
                                 DataChunk& payload, idx_t arg_idx, idx_t count) {
    static const auto kOriginal = splitplan::FindOriginal<decltype(UpdateStates)>(
        "_ZN6duckdb13RowOperations12UpdateStatesERNS_18RowOperationsStateERNS_15AggregateObjectERNS_6VectorERNS_"
        "9DataChunkEmm");
    splitplan::RunStateUpdate(aggr.function.destructor != nullptr,
                              [&] { kOriginal(state, aggr, addresses, payload, arg_idx, count); });
}

void RowOperations::CombineStates(RowOperationsState& state, TupleDataLayout& layout, Vector& sources, Vector& targets,
                                  idx_t count) {
    static const auto kOriginal = splitplan::FindOriginal<decltype(CombineStates)>(
        "_ZN6duckdb13RowOperations13CombineStatesERNS_18RowOperationsStateERNS_15TupleDataLayoutERNS_6VectorES6_m");
    splitplan::RunStateUpdate(layout.HasDestructor(), [&] { kOriginal(state, layout, sources, targets, count); });
}

}  // namespace duckdb
