#include "duckdb_compat/row_evaluation.hpp"

#include <duckdb/common/vector_operations/vector_operations.hpp>

#include "duckdb_compat/cast_wrappers.hpp"

namespace splitplan {
namespace {

using duckdb::idx_t;
using duckdb::Vector;

/// Fills `result` by calling `evaluate_row` with each row's index and an empty vector for its value.
void EvaluateRows(Vector& result, idx_t row_count, const std::function<void(idx_t row, Vector& value)>& evaluate_row) {
    result.SetVectorType(duckdb::VectorType::FLAT_VECTOR);
    for (idx_t row = 0; row < row_count; ++row) {
        duckdb::DataChunk().Reset();  // A worker checks for cancellation in this call.
        Vector value(result.GetType(), 1);
        evaluate_row(row, value);
        duckdb::VectorOperations::Copy(value, result, 1, 0, row);
    }
}

}  // namespace

void EvaluateByRow(duckdb::ScalarFunction& function) {
    function.function = [evaluate = function.function](duckdb::DataChunk& arguments, duckdb::ExpressionState& state,
                                                       Vector& result) {
        duckdb::DataChunk row_arguments;
        row_arguments.InitializeEmpty(arguments.GetTypes());
        row_arguments.SetCardinality(1);
        EvaluateRows(result, arguments.size(), [&](idx_t row, Vector& value) {
            for (idx_t column = 0; column < arguments.ColumnCount(); ++column) {
                row_arguments.data[column].Reference(arguments.GetValue(column, row));
            }
            evaluate(row_arguments, state, value);
        });
    };
}

bool CastByRow(Vector& source, Vector& result, idx_t row_count, duckdb::CastParameters& parameters) {
    bool has_converted_all = true;
    EvaluateRows(result, row_count, [&](idx_t row, Vector& value) {
        Vector input(source.GetValue(row));
        has_converted_all &= RunWrappedCast(input, value, 1, parameters);
    });
    return has_converted_all;
}

}  // namespace splitplan
