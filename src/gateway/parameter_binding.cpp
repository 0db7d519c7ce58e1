#include "gateway/parameter_binding.hpp"

#include "gateway/protocol/sql_error.hpp"
#include "gateway/types/parameter_decoder.hpp"

namespace splitplan {
namespace {

duckdb::Value DecodeMessageParameter(duckdb::ClientContext& context, const BindMessage& message, size_t index,
                                     ColumnType type) {
    const bool is_binary = message.parameter_formats.IsBinary(index);
    try {
        return DecodeParameter(context, type, is_binary, message.parameters[index]);
    } catch (const std::exception& exception) {
        throw SqlError(is_binary ? "22P03" : sqlstate::kInvalidTextRepresentation, "parameter ${} is invalid: {}",
                       index + 1, SqlError::Convert(exception).what());
    }
}

/// A number takes an exact type from its text, because an integer column can be compared with a bound such as 1.5.
ColumnType ChooseTextType(const duckdb::LogicalType& inferred_type, std::string_view text) {
    constexpr size_t kMaxBigintLength = 18;
    const bool is_bigint =
        text.size() <= kMaxBigintLength && text.find_first_not_of("0123456789+- ") == std::string_view::npos;
    if (inferred_type.id() == duckdb::LogicalTypeId::DECIMAL && is_bigint) {
        return ChooseColumnType(duckdb::LogicalType::BIGINT);
    }
    return inferred_type.IsIntegral() && text.find_first_of(".eE") != std::string_view::npos
               ? FindColumnType(kNumericOid)
               : ChooseColumnType(inferred_type);
}

}  // namespace

std::vector<ParameterDescription> DescribeParameterOids(const std::vector<uint32_t>& oids) {
    std::vector<ParameterDescription> parameters;
    parameters.reserve(oids.size());
    for (const uint32_t oid : oids) {
        parameters.push_back({.type = GetParameterType(FindColumnType(oid))});
    }
    return parameters;
}

ParameterValues BindParameters(QueryRunner& runner, duckdb::ClientContext& context, const Statement& statement,
                               const std::vector<uint32_t>& oids, const BindMessage& message,
                               InferredTypes& inferred_types) {
    if (message.parameters.size() != oids.size()) {
        throw SqlError(sqlstate::kProtocolViolation, "Bind has {} parameters, but prepared statement \"{}\" has {}",
                       message.parameters.size(), message.statement_name, oids.size());
    }
    std::vector<ParameterDescription> parameters(oids.size());
    bool needs_inference = false;
    for (size_t index = 0; index < oids.size(); ++index) {
        const auto& bytes = message.parameters[index];
        if (oids[index] != 0 || !bytes || !statement.query ||
            (!message.parameter_formats.IsBinary(index) &&
             IsReadCorrectlyAsLiteral(*bytes, statement.has_parameter_arithmetic))) {
            parameters[index].value = DecodeMessageParameter(context, message, index, FindColumnType(oids[index]));
        } else if (inferred_types.contains(index)) {
            parameters[index].type = inferred_types.at(index);
        } else {
            needs_inference = true;
        }
    }
    if (needs_inference) {
        parameters = runner.DescribeQuery(statement, parameters).parameters;
    }
    ParameterValues values;
    for (size_t index = 0; index < oids.size(); ++index) {
        auto& [type, value] = parameters[index];
        if (!value) {
            inferred_types[index] = type;
            const bool is_binary = message.parameter_formats.IsBinary(index);
            value = DecodeMessageParameter(
                context, message, index,
                is_binary ? ChooseColumnType(type) : ChooseTextType(type, *message.parameters[index]));
        }
        values.push_back(std::move(*value));
    }
    return values;
}

}  // namespace splitplan
