#include "duckdb_compat/text_parsing.hpp"

#include <absl/strings/ascii.h>
#include <duckdb/common/operator/cast_operators.hpp>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/common/vector_operations/unary_executor.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include <algorithm>
#include <cctype>
#include <cmath>
#include <set>
#include <string_view>

#include "duckdb_compat/cast_wrappers.hpp"
#include "duckdb_compat/row_evaluation.hpp"

namespace splitplan {
namespace {

using duckdb::idx_t;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::string_t;
using duckdb::Vector;

bool IsExactNumber(const LogicalType& type) { return type.IsIntegral() || type.id() == LogicalTypeId::DECIMAL; }

/// `T` separates the date from the time, and `Z` is an offset.
bool CanNameTimeZone(std::string_view text) {
    return std::ranges::any_of(
        text, [](unsigned char letter) { return std::isalpha(letter) != 0 && letter != 'T' && letter != 'Z'; });
}

bool HasNegativeExponent(std::string_view text) {
    const size_t index = text.rfind('-');
    return index != std::string_view::npos && index > 0 && (text[index - 1] == 'e' || text[index - 1] == 'E');
}

bool ContainsText(Vector& texts, idx_t row_count, bool (*matches)(std::string_view)) {
    duckdb::UnifiedVectorFormat format;
    texts.ToUnifiedFormat(row_count, format);
    for (idx_t row = 0; row < row_count; ++row) {
        const idx_t index = format.sel->get_index(row);
        const string_t& text = duckdb::UnifiedVectorFormat::GetData<string_t>(format)[index];
        if (format.validity.RowIsValid(index) && matches({text.GetData(), text.GetSize()})) {
            return true;
        }
    }
    return false;
}

/// Returns "0" for a number of less than a tenth of `unit`. DuckDB rounds all larger ones correctly.
string_t ReplaceTinyNumber(string_t text, double unit) {
    double number = 0;
    const bool is_tiny = HasNegativeExponent({text.GetData(), text.GetSize()}) &&
                         duckdb::TryCast::Operation(text, number, /*strict=*/false) && std::abs(number) < unit / 10;
    return is_tiny ? string_t("0") : text;
}

bool CastText(Vector& source, Vector& result, idx_t row_count, duckdb::CastParameters& parameters) {
    const LogicalType& type = result.GetType();
    if (source.GetType().id() != LogicalTypeId::VARCHAR) {
        return RunWrappedCast(source, result, row_count, parameters);
    }
    if (IsExactNumber(type) && ContainsText(source, row_count, HasNegativeExponent)) {
        const double unit = type.IsIntegral() ? 1 : std::pow(10.0, -duckdb::DecimalType::GetScale(type));
        Vector texts(source.GetType(), row_count);
        duckdb::UnaryExecutor::Execute<string_t, string_t>(
            source, texts, row_count, [&](string_t text) { return ReplaceTinyNumber(text, unit); });
        return RunWrappedCast(texts, result, row_count, parameters);
    }
    if (type.id() != LogicalTypeId::TIMESTAMP_TZ || row_count == 1 ||
        source.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR ||
        !ContainsText(source, row_count, CanNameTimeZone)) {
        return RunWrappedCast(source, result, row_count, parameters);
    }
    return CastByRow(source, result, row_count, parameters);
}

void WrapScalarCasts(duckdb::BoundCastInfo& cast) {
    const auto child_casts = ListChildCasts(cast);
    if (child_casts.empty() && cast.function != CastText) {
        WrapCast(cast, CastText);
    }
    for (duckdb::BoundCastInfo* child_cast : child_casts) {
        WrapScalarCasts(*child_cast);
    }
}

bool HasDependentRows(const duckdb::BoundFunctionExpression& call) {
    static const std::set<std::string_view> kPathFunctions = {"parse_dirname", "parse_dirpath", "parse_filename",
                                                              "parse_path"};
    const std::string& name = call.function.name;
    if (name == "strptime" || name == "try_strptime") {
        return call.return_type.id() == LogicalTypeId::TIMESTAMP_TZ && call.children[1]->return_type.IsNested();
    }
    return kPathFunctions.contains(name) && !std::all_of(call.children.begin() + 1, call.children.end(),
                                                         [](const auto& option) { return option->IsFoldable(); });
}

}  // namespace

void CorrectTextCast(duckdb::Expression& expression) {
    auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&expression);
    if (cast != nullptr && duckdb::TypeVisitor::Contains(cast->child->return_type, LogicalTypeId::VARCHAR) &&
        duckdb::TypeVisitor::Contains(
            cast->return_type,
            [](const LogicalType& type) { return IsExactNumber(type) || type.id() == LogicalTypeId::TIMESTAMP_TZ; }) &&
        !duckdb::TypeVisitor::Contains(cast->return_type, LogicalTypeId::UNION)) {
        WrapScalarCasts(cast->bound_cast);
    }
}

void CorrectNumberParsing(duckdb::BoundCastInfo& cast, const LogicalType& target) {
    if (IsExactNumber(target)) {
        WrapScalarCasts(cast);
    }
}

bool CanMisparseText(duckdb::Expression& expression) {
    const auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&expression);
    if (cast == nullptr || cast->child->return_type.id() != LogicalTypeId::VARCHAR) {
        return false;
    }
    const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(cast->child.get());
    if (constant == nullptr) {
        return true;
    }
    const std::string text = absl::AsciiStrToLower(constant->value.ToString());
    return duckdb::TypeVisitor::Contains(cast->return_type, IsExactNumber) && text.find("e-") != std::string::npos;
}

void IsolateCallRows(duckdb::Expression& expression) {
    auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&expression);
    if (call != nullptr && HasDependentRows(*call)) {
        EvaluateByRow(call->function);
    }
}

}  // namespace splitplan
