#include "containment/duckdb_hooks.hpp"

#include <dlfcn.h>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include "base/error.hpp"
#include "containment/allocation_hooks.hpp"
#include "containment/execution_guard.hpp"

namespace splitplan {
namespace {

bool IsCollationCall(const duckdb::Expression& expression) {
    if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_FUNCTION) {
        return false;
    }
    const std::string& name = expression.Cast<duckdb::BoundFunctionExpression>().function.name;
    return name.starts_with("icu_collate_") || name == "icu_sort_key";
}

}  // namespace

void* FindOriginalAddress(const char* symbol) {
    void* address = dlsym(RTLD_NEXT, symbol);
    if (address == nullptr) {
        throw Error(ErrorCode::kInternal, "libduckdb does not export symbol={}", symbol);
    }
    return address;
}

void LinkDuckDbHooks() {
    LinkMemoryFaultHooks();
    LinkAggregateStateHooks();
    LinkAggregateFinalizerHooks();
    LinkParquetDecoderHooks();
}

}  // namespace splitplan

namespace duckdb {

void ExpressionExecutor::Execute(const Expression& expr, ExpressionState* state, const SelectionVector* sel,
                                 idx_t count, Vector& result) {
    static const auto kOriginal = splitplan::FindOriginal<void(ExpressionExecutor*, const Expression&, ExpressionState*,
                                                               const SelectionVector*, idx_t, Vector&)>(
        "_ZN6duckdb18ExpressionExecutor7ExecuteERKNS_10ExpressionEPNS_15ExpressionStateEPKNS_15SelectionVectorEmRNS_"
        "6VectorE");
    const auto execute = [&] { kOriginal(this, expr, state, sel, count, result); };
    splitplan::ExecutionGuard* guard = splitplan::ExecutionGuard::GetCurrent();
    if (guard == nullptr || expr.GetExpressionClass() == ExpressionClass::BOUND_REF) {
        execute();
    } else {
        guard->RunExpression(execute, splitplan::IsCollationCall(expr));
    }
}

// Every operator that loops over stored rows, such as a nested loop join or a window frame, calls this for each chunk.
void DataChunk::Reset() {
    static const auto kOriginal = splitplan::FindOriginal<void(DataChunk*)>("_ZN6duckdb9DataChunk5ResetEv");
    if (splitplan::ExecutionGuard* guard = splitplan::ExecutionGuard::GetCurrent()) {
        guard->HandleChunkBoundary();
    }
    kOriginal(this);
}

// DuckDB releases all free pages when an instance changes its memory limit or closes, but other tasks will reuse them.
void Allocator::FlushAll() {}

}  // namespace duckdb
