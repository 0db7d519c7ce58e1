#include "staging/upload_join_keys.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include <algorithm>

#include "plan/column_lineage.hpp"
#include "plan/join_properties.hpp"

namespace splitplan::staging {
namespace {

using duckdb::LogicalTypeId;

const duckdb::Expression& RemoveDateCast(const duckdb::Expression& key) {
    const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&key);
    const bool is_date_cast = cast != nullptr && cast->return_type.id() == LogicalTypeId::DATE &&
                              cast->child->return_type.id() == LogicalTypeId::TIMESTAMP;
    return is_date_cast ? *cast->child : key;
}

/// Returns the scanned column whose value, or date, `key` has in each output row of `node` in which it is not NULL.
/// It follows only operators that copy the columns of one scanned row together.
std::optional<LeafColumn> TraceScannedKey(duckdb::LogicalOperator& node, const duckdb::Expression& key) {
    const auto binding = GetEqualColumn(RemoveDateCast(key));
    if (!binding) {
        return std::nullopt;
    }
    if (dynamic_cast<LogicalRemoteScan*>(&node) != nullptr) {
        return FindLeafColumn(node, *binding);
    }
    if (node.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION) {
        return TraceScannedKey(*node.children[0], *FindDefinition(node, *binding));
    }
    const bool copies_rows = node.type == duckdb::LogicalOperatorType::LOGICAL_FILTER || IsJoin(node);
    const auto side = copies_rows ? FindChildWithBinding(node, *binding) : std::nullopt;
    return side ? TraceScannedKey(*node.children[*side], key) : std::nullopt;
}

/// Returns true if segment statistics and the upload represent equal keys by the same 64-bit integer, or by a timestamp
/// and its date.
bool HaveIntegerKeys(const duckdb::LogicalType& column_type, const duckdb::LogicalType& key_type) {
    const auto fits_int64 = [](const duckdb::LogicalType& type) {
        return type.IsIntegral() && type.id() != LogicalTypeId::UBIGINT &&
               duckdb::GetTypeIdSize(type.InternalType()) <= sizeof(int64_t);
    };
    return (fits_int64(column_type) && fits_int64(key_type)) ||
           (key_type.id() == LogicalTypeId::DATE && column_type.id() == LogicalTypeId::DATE) ||
           ((key_type.id() == LogicalTypeId::DATE || key_type.id() == LogicalTypeId::TIMESTAMP) &&
            column_type.id() == LogicalTypeId::TIMESTAMP);
}

/// Returns the input below any projections and filters of `node`.
const LogicalInput* FindUnderlyingInput(const duckdb::LogicalOperator& node) {
    const bool is_row_operator = node.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION ||
                                 node.type == duckdb::LogicalOperatorType::LOGICAL_FILTER;
    return is_row_operator ? FindUnderlyingInput(*node.children[0]) : dynamic_cast<const LogicalInput*>(&node);
}

void AddJoinKeys(duckdb::LogicalOperator& join, size_t upload_side, const proto::StageScan& scan,
                 proto::StageInput& input) {
    const size_t scan_side = 1 - upload_side;
    std::vector<std::pair<uint32_t, uint32_t>> equal_columns;
    for (duckdb::JoinCondition* condition : GetKeyConditions(join)) {
        const auto binding = GetEqualColumn(*GetOperand(*condition, upload_side));
        const auto key = binding ? FindLeafColumn(*join.children[upload_side], *binding) : std::nullopt;
        const auto column = TraceScannedKey(*join.children[scan_side], *GetOperand(*condition, scan_side));
        if (!key || !column || condition->comparison != duckdb::ExpressionType::COMPARE_EQUAL) {
            continue;
        }
        const uint32_t column_id = dynamic_cast<LogicalRemoteScan&>(*column->leaf).column_ids[column->column_index];
        if (column_id == LogicalRemoteScan::kPlaceholderColumnId) {
            continue;
        }
        equal_columns.emplace_back(column_id, key->column_index);
        if (HaveIntegerKeys(column->leaf->column_types[column->column_index],
                            key->leaf->column_types[key->column_index])) {
            proto::KeyFilter& join_key = *input.add_join_keys();
            join_key.set_column_id(column_id);
            join_key.set_input_id(input.input_id());
            join_key.set_input_column_index(key->column_index);
        }
    }
    // A key filter that this join does not imply comes from another stage's join, and needs the whole upload.
    for (const proto::KeyFilter& filter : scan.key_filters()) {
        if (filter.input_id() == input.input_id() &&
            (PreservesUnmatchedRows(GetJoinType(join), scan_side) ||
             std::ranges::count(equal_columns, std::pair(filter.column_id(), filter.input_column_index())) == 0)) {
            input.clear_join_keys();
        }
    }
}

}  // namespace

void DeriveUploadJoinKeys(duckdb::LogicalOperator& plan, proto::Stage& stage) {
    std::map<uint32_t, size_t> leaf_counts;
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        if (const auto* leaf = dynamic_cast<LogicalInput*>(&node)) {
            ++leaf_counts[leaf->input_id];
        }
    });
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        if (node.type != duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN) {
            return;
        }
        for (const size_t side : {kLeftSide, kRightSide}) {
            const LogicalInput* leaf = FindUnderlyingInput(*node.children[side]);
            if (leaf == nullptr || leaf_counts[leaf->input_id] != 1 ||
                PreservesUnmatchedRows(GetJoinType(node), side)) {
                continue;
            }
            proto::StageInput& input =
                *std::ranges::find(*stage.mutable_inputs(), leaf->input_id, &proto::StageInput::input_id);
            if (input.has_upload_digest()) {
                AddJoinKeys(node, side, stage.scan(), input);
            }
        }
    });
}

}  // namespace splitplan::staging
