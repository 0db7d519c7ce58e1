#include "placement/enum_labels.hpp"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>
#include <duckdb/planner/expression/bound_unnest_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_column_data_get.hpp>

#include <algorithm>
#include <format>

#include "bridge/batch_codec.hpp"
#include "bridge/column_layout.hpp"
#include "plan/plan_leaves.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::ColumnBinding;
using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::PhysicalType;
using duckdb::StructType;

bool HasElements(const LogicalType& type) {
    return type.InternalType() == PhysicalType::LIST || type.InternalType() == PhysicalType::ARRAY;
}

/// Returns true if a cast from `source` to `target` only selects a member of a UNION.
bool IsUnionMember(const LogicalType& source, const LogicalType& target) {
    return target.id() == LogicalTypeId::UNION && !source.IsJSONType() && source.id() != LogicalTypeId::VARIANT &&
           std::ranges::count(duckdb::UnionType::CopyMemberTypes(target), source,
                              [](const auto& member) { return member.second; }) > 0;
}

void AddStrings(duckdb::Vector& strings, uint64_t row_count, LabelSet& labels) {
    strings.Flatten(row_count);
    const auto* values = duckdb::FlatVector::GetData<duckdb::string_t>(strings);
    for (uint64_t row = 0; row < row_count; ++row) {
        if (!duckdb::FlatVector::IsNull(strings, row)) {
            labels.emplace(std::string_view(values[row].GetData(), values[row].GetSize()));
        }
    }
}

/// Adds the labels of the ENUM values, nested ones included, in the first `row_count` of `values`.
void AddEnumValues(duckdb::Vector& values, uint64_t row_count, LabelSet& labels) {
    const auto& type = values.GetType();
    if (row_count == 0 || !ContainsEnum(type)) {
        return;
    }
    values.Flatten(row_count);
    if (type.InternalType() == PhysicalType::STRUCT) {
        for (auto& field : duckdb::StructVector::GetEntries(values)) {
            AddEnumValues(*field, row_count, labels);
        }
    } else if (type.InternalType() == PhysicalType::LIST) {
        AddEnumValues(duckdb::ListVector::GetEntry(values), duckdb::ListVector::GetListSize(values), labels);
    } else if (type.InternalType() == PhysicalType::ARRAY) {
        AddEnumValues(duckdb::ArrayVector::GetEntry(values), row_count * duckdb::ArrayType::GetSize(type), labels);
    } else {
        duckdb::Vector strings(LogicalTypeId::VARCHAR, row_count);
        duckdb::VectorOperations::DefaultCast(values, strings, row_count);
        AddStrings(strings, row_count, labels);
    }
}

/// Finds every source of ENUM values in a plan. Remote tables have no ENUM columns.
class LabelAnalysis {
public:
    explicit LabelAnalysis(LogicalOperator& plan) { VisitOperator(plan); }

    [[nodiscard]] const std::vector<LabelReader>& GetReaders() const { return readers_; }

    LabelSet CollectLabels(const BatchLookup& get_batches) && {
        for (const auto& reader : readers_) {
            AddAllLabels(reader.type);
        }
        for (const auto* input : inputs_) {
            AddUploadedLabels(*input, get_batches(input->input_id));
        }
        return std::move(labels_);
    }

private:
    void VisitOperator(LogicalOperator& node) {
        for (auto& child : node.children) {
            VisitOperator(*child);
        }
        ForEachSubexpression(node, [&](Expression& expression) { VisitExpression(expression); });
        if (const auto* input = dynamic_cast<LogicalInput*>(&node)) {
            inputs_.push_back(input);
            uploaded_columns_.insert(input->bindings.begin(), input->bindings.end());
        } else if (const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node)) {
            AddDefinitions(aggregate->group_index, aggregate->groups);
        } else if (node.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION) {
            AddDefinitions(node.GetTableIndex()[0], node.expressions);
        } else if (auto* constants = dynamic_cast<duckdb::LogicalColumnDataGet*>(&node)) {
            for (auto& chunk : constants->collection->Chunks()) {
                AddChunkLabels(chunk, node.GetColumnBindings());
            }
        }
    }

    void AddDefinitions(duckdb::idx_t table_index, const ExpressionList& definitions) {
        for (size_t index = 0; index < definitions.size(); ++index) {
            definitions_[{table_index, index}] = definitions[index].get();
        }
    }

    /// Returns true if the VARCHAR `expression` only chooses among constants, uploaded strings and ENUM values, and
    /// makes those required.
    bool TryRequireStrings(const Expression& expression) {
        switch (expression.type) {
            case ExpressionType::VALUE_CONSTANT: {
                duckdb::Vector value(expression.Cast<duckdb::BoundConstantExpression>().value);
                AddStrings(value, 1, labels_);
                return true;
            }
            case ExpressionType::BOUND_COLUMN_REF:
                return TryRequireColumn(expression.Cast<duckdb::BoundColumnRefExpression>().binding);
            case ExpressionType::OPERATOR_CAST:
                return expression.Cast<duckdb::BoundCastExpression>().child->return_type.id() == LogicalTypeId::ENUM;
            case ExpressionType::OPERATOR_COALESCE:
                return std::ranges::all_of(expression.Cast<duckdb::BoundOperatorExpression>().children,
                                           [&](const auto& operand) { return TryRequireStrings(*operand); });
            case ExpressionType::CASE_EXPR: {
                const auto& choice = expression.Cast<duckdb::BoundCaseExpression>();
                return TryRequireStrings(*choice.else_expr) &&
                       std::ranges::all_of(choice.case_checks,
                                           [&](const auto& check) { return TryRequireStrings(*check.then_expr); });
            }
            default:
                return false;
        }
    }

    bool TryRequireColumn(ColumnBinding binding) {
        const bool is_known = uploaded_columns_.contains(binding) || cast_columns_.contains(binding) ||
                              (definitions_.contains(binding) && TryRequireStrings(*definitions_.at(binding)));
        if (is_known) {
            cast_columns_.insert(binding);
        }
        return is_known;
    }

    void VisitExpression(const Expression& expression) {
        if (const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&expression)) {
            duckdb::Vector value(constant->value);
            AddEnumValues(value, 1, labels_);
        } else if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&expression)) {
            VisitCast(*cast->child, cast->return_type);
        } else if (const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression)) {
            VisitCall(*call);
        }
    }

    void VisitCall(const duckdb::BoundFunctionExpression& call) {
        const auto& name = call.function.name;
        if (name.starts_with("enum_") && name != "enum_code") {
            for (const auto& argument : call.children) {
                AddReaders(name, argument->return_type);
            }
        } else if (name.starts_with("from_json") || name.starts_with("json_transform") || name == "remap_struct") {
            AddReaders(name, call.return_type);
        } else if (name == "union_tag") {
            AddAllLabels(call.return_type);  // They are the member names of the argument's type.
        }
    }

    void VisitCast(const Expression& operand, const LogicalType& target) {
        // The cast of a string that the client knows needs only the label that equals it.
        if (operand.return_type != LogicalType::VARCHAR || target.id() != LogicalTypeId::ENUM ||
            !TryRequireStrings(operand)) {
            AddCastReaders(operand.return_type, target);
        }
    }

    /// Adds a reader for each ENUM in `target` whose counterpart in `source` is not an ENUM.
    void AddCastReaders(const LogicalType& source, const LogicalType& target) {
        if (!ContainsEnum(target) || source.id() == LogicalTypeId::SQLNULL || IsUnionMember(source, target) ||
            (source.id() == LogicalTypeId::ENUM && target.id() == LogicalTypeId::ENUM)) {
            return;
        }
        if (HasElements(source) && HasElements(target)) {
            AddCastReaders(GetChildTypes(source)[0], GetChildTypes(target)[0]);
        } else if (source.id() == target.id() && source.InternalType() == PhysicalType::STRUCT) {
            AddFieldCastReaders(source, target);
        } else {
            AddReaders("CAST", target);
        }
    }

    void AddFieldCastReaders(const LogicalType& source, const LogicalType& target) {
        const bool is_positional =
            source.id() == LogicalTypeId::STRUCT && (StructType::IsUnnamed(source) || StructType::IsUnnamed(target));
        const auto& source_fields = StructType::GetChildTypes(source);
        const duckdb::case_insensitive_map_t<LogicalType> source_types(source_fields.begin(), source_fields.end());
        for (size_t index = 0; const auto& [name, type] : StructType::GetChildTypes(target)) {
            if (is_positional) {
                AddCastReaders(source_fields[index++].second, type);
            } else if (source_types.contains(name)) {
                AddCastReaders(source_types.at(name), type);
            }
        }
    }

    void AddReaders(const std::string& name, const LogicalType& type) {
        if (type.id() == LogicalTypeId::ENUM && !GetLabels(type).empty()) {
            readers_.push_back({.name = name, .type = type});
        }
        for (const auto& child_type : GetChildTypes(type)) {
            AddReaders(name, child_type);
        }
    }

    void AddAllLabels(const LogicalType& enum_type) {
        for (const auto& label : GetLabels(enum_type)) {
            labels_.insert(label.GetString());
        }
    }

    void AddChunkLabels(duckdb::DataChunk& chunk, const BindingList& bindings) {
        for (size_t index = 0; index < chunk.ColumnCount(); ++index) {
            const auto add_labels = cast_columns_.contains(bindings[index]) ? AddStrings : AddEnumValues;
            add_labels(chunk.data[index], chunk.size(), labels_);
        }
    }

    void AddUploadedLabels(const LogicalInput& input, std::span<const std::string> batches) {
        if (std::ranges::none_of(input.column_types, ContainsEnum) &&
            std::ranges::none_of(input.bindings, [&](auto binding) { return cast_columns_.contains(binding); })) {
            return;
        }
        duckdb::DataChunk chunk;
        chunk.Initialize(duckdb::Allocator::DefaultAllocator(), input.column_types);
        for (const auto& batch : batches) {
            for (BatchDecoder decoder(input.column_types, batch); decoder.ReadChunk(chunk);) {
                AddChunkLabels(chunk, input.bindings);
            }
        }
    }

    std::vector<const LogicalInput*> inputs_;
    duckdb::column_binding_set_t uploaded_columns_;
    duckdb::column_binding_map_t<const Expression*> definitions_;
    duckdb::column_binding_set_t cast_columns_;  ///< Those that TryRequireColumn accepted.
    std::vector<LabelReader> readers_;
    LabelSet labels_;
};

}  // namespace

bool ContainsEnum(const LogicalType& type) { return duckdb::TypeVisitor::Contains(type, LogicalTypeId::ENUM); }

bool IsEnumSummary(const LogicalOperator& node) {
    if (node.type != duckdb::LogicalOperatorType::LOGICAL_UNNEST) {
        return false;
    }
    const auto yields_one_value = [](const ExpressionPointer& call) {
        const auto& name = call->Cast<duckdb::BoundAggregateExpression>().function.name;
        return name == "min" || name == "max" || duckdb::TypeIsConstantSize(call->return_type.InternalType());
    };
    const auto lists_enum_type = [](const ExpressionPointer& unnest) {
        const auto& list = *unnest->Cast<duckdb::BoundUnnestExpression>().child;
        return list.type == ExpressionType::VALUE_CONSTANT && absl::StrContains(list.ToString(), "ENUM(");
    };
    const auto* aggregate = dynamic_cast<const duckdb::LogicalAggregate*>(node.children[0].get());
    return aggregate != nullptr && aggregate->groups.empty() &&
           std::ranges::all_of(aggregate->expressions, yields_one_value) &&
           std::ranges::any_of(node.expressions, lists_enum_type);
}

std::span<const duckdb::string_t> GetLabels(const LogicalType& enum_type) {
    return {duckdb::FlatVector::GetData<duckdb::string_t>(duckdb::EnumType::GetValuesInsertOrder(enum_type)),
            duckdb::EnumType::GetSize(enum_type)};
}

std::vector<LabelReader> ListLabelReaders(LogicalOperator& plan) { return LabelAnalysis(plan).GetReaders(); }

std::string DescribeLabelReaders(const std::vector<LabelReader>& readers, std::string_view separator) {
    std::set<std::string> descriptions;
    for (const auto& [name, type] : readers) {
        const auto labels = GetLabels(type);
        descriptions.insert(
            std::format("all {} labels of ENUM('{}', ...) for {}", labels.size(), labels[0].GetString(), name));
    }
    return absl::StrJoin(descriptions, separator);
}

LabelSet CollectRequiredLabels(LogicalOperator& plan, const BatchLookup& get_batches) {
    return LabelAnalysis(plan).CollectLabels(get_batches);
}

}  // namespace splitplan
