#include "cli/shell_extension/format_check.hpp"

#include <duckdb/common/exception/conversion_exception.hpp>
#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>

#include <algorithm>
#include <cstring>

namespace splitplan {
namespace {

using ExpressionList = duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>;

struct FormatCheckInfo final : duckdb::OptimizerExtensionInfo {
    explicit FormatCheckInfo(TextConversion conversion) : conversion(conversion) {}
    TextConversion conversion;
};

bool CanConversionFail(const duckdb::LogicalType& type, TextConversion conversion) {
    using enum duckdb::LogicalTypeId;
    if (type.id() == VARCHAR) {
        return conversion == TextConversion::kValues;
    }
    return !type.IsNumeric() && type.id() != BOOLEAN && type.id() != SQLNULL;
}

/// The shell writes CSV and JSON from C strings. A table shows the character as \0.
void RequireNoNulCharacter(duckdb::Vector& text, duckdb::idx_t row_count) {
    duckdb::UnifiedVectorFormat format;
    text.ToUnifiedFormat(row_count, format);
    const auto* values = duckdb::UnifiedVectorFormat::GetData<duckdb::string_t>(format);
    for (duckdb::idx_t row_index = 0; row_index < row_count; ++row_index) {
        const duckdb::idx_t index = format.sel->get_index(row_index);
        if (format.validity.RowIsValid(index) &&
            std::memchr(values[index].GetData(), '\0', values[index].GetSize()) != nullptr) {
            throw duckdb::ConversionException("it contains chr(0), which only COPY and --format table can write");
        }
    }
}

/// Returns `column` after it has been converted as the shell will convert it.
duckdb::unique_ptr<duckdb::Expression> MakeCheckedColumn(duckdb::unique_ptr<duckdb::Expression> column,
                                                         size_t column_number, TextConversion conversion) {
    const duckdb::LogicalType type = column->return_type;
    // A MAP value rejects a repeated key, which the cast of a vector accepts.
    const bool converts_values = conversion == TextConversion::kValues && type.IsNested();
    const auto check_values = [=](duckdb::DataChunk& input, duckdb::ExpressionState& state, duckdb::Vector& result) {
        try {
            duckdb::Vector text(duckdb::LogicalType::VARCHAR, input.size());
            duckdb::VectorOperations::Cast(state.GetContext(), input.data[0], text, input.size());
            if (conversion == TextConversion::kValues) {
                RequireNoNulCharacter(text, input.size());
            }
            for (duckdb::idx_t row_index = 0; converts_values && row_index < input.size(); ++row_index) {
                std::ignore = input.GetValue(0, row_index);
            }
        } catch (const std::exception& exception) {
            throw duckdb::ConversionException(
                "a value in column %d of the result cannot be printed: %s; exclude its row or select it as another "
                "type",
                column_number, duckdb::ErrorData(exception).RawMessage());
        }
        result.Reference(input.data[0]);
    };
    duckdb::ScalarFunction function("check_format", {type}, type, check_values);
    function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
    function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
    ExpressionList arguments;
    arguments.push_back(std::move(column));
    return duckdb::make_uniq<duckdb::BoundFunctionExpression>(type, std::move(function), std::move(arguments), nullptr);
}

void AddFormatCheck(duckdb::OptimizerExtensionInput& input, duckdb::unique_ptr<duckdb::LogicalOperator>& plan) {
    duckdb::Binder& binder = input.optimizer.binder;
    if (binder.GetStatementProperties().return_type != duckdb::StatementReturnType::QUERY_RESULT ||
        plan->type == duckdb::LogicalOperatorType::LOGICAL_EXPLAIN) {
        return;
    }
    plan->ResolveOperatorTypes();
    const TextConversion conversion = dynamic_cast<FormatCheckInfo&>(*input.info).conversion;
    if (std::ranges::none_of(plan->types, [&](const auto& type) { return CanConversionFail(type, conversion); })) {
        return;
    }
    ExpressionList columns;
    for (const auto& binding : plan->GetColumnBindings()) {
        const duckdb::LogicalType& type = plan->types[columns.size()];
        columns.push_back(duckdb::make_uniq<duckdb::BoundColumnRefExpression>(type, binding));
        if (CanConversionFail(type, conversion)) {
            columns.back() = MakeCheckedColumn(std::move(columns.back()), columns.size(), conversion);
        }
    }
    auto projection = duckdb::make_uniq<duckdb::LogicalProjection>(binder.GenerateTableIndex(), std::move(columns));
    projection->AddChild(std::move(plan));
    plan = std::move(projection);
}

}  // namespace

void RegisterFormatCheck(duckdb::DBConfig& config, TextConversion conversion) {
    duckdb::OptimizerExtension& extension = config.optimizer_extensions.emplace_back();
    extension.optimize_function = AddFormatCheck;
    extension.optimizer_info = duckdb::make_shared_ptr<FormatCheckInfo>(conversion);
}

void MoveFormatCheckLast(duckdb::DBConfig& config) {
    std::ranges::stable_partition(config.optimizer_extensions, [](const duckdb::OptimizerExtension& extension) {
        return extension.optimize_function != AddFormatCheck;
    });
}

}  // namespace splitplan
