#include "duckdb_compat/row_membership.hpp"

#include <absl/container/flat_hash_set.h>
#include <duckdb/common/types/column/column_data_collection.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/function/create_sort_key.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_extension_operator.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <algorithm>
#include <map>
#include <mutex>

#include "plan/determinism.hpp"

namespace splitplan {
namespace {

using duckdb::DataChunk;
using duckdb::ExpressionType;
using duckdb::idx_t;
using duckdb::PhysicalOperator;

/// Has one element for each field of a key.
using FieldSet = std::vector<bool>;

/// The fields of a chunk of keys, as strings that are equal if the values are not distinct.
class EncodedKeys {
public:
    /// `can_be_unknown` excludes the fields that IS NOT DISTINCT FROM compares, such as correlated columns.
    EncodedKeys(DataChunk& keys, const FieldSet& can_be_unknown) : keys_(keys), can_be_unknown_(can_be_unknown) {
        keys.Flatten();
        for (duckdb::Vector& field : keys.data) {
            duckdb::CreateSortKeyHelpers::CreateSortKey(
                field, keys.size(), {duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST},
                fields_.emplace_back(duckdb::LogicalTypeId::BLOB));
            fields_.back().Flatten(keys.size());
        }
    }

    [[nodiscard]] FieldSet ListUnknownFields(idx_t row) const {
        FieldSet fields = can_be_unknown_;
        for (size_t index = 0; index < fields.size(); ++index) {
            fields[index] = fields[index] && duckdb::FlatVector::IsNull(keys_.data[index], row);
        }
        return fields;
    }

    /// Concatenates the fields that are in neither set. Sort keys delimit themselves.
    [[nodiscard]] std::string JoinKnownFields(idx_t row, const FieldSet& first, const FieldSet& second) const {
        std::string text;
        for (size_t index = 0; index < fields_.size(); ++index) {
            if (!first[index] && !second[index]) {
                text += duckdb::FlatVector::GetData<duckdb::string_t>(fields_[index])[row].GetString();
            }
        }
        return text;
    }

private:
    const DataChunk& keys_;
    const FieldSet& can_be_unknown_;
    std::vector<duckdb::Vector> fields_;
};

/// The keys of the subquery in one execution. Thread-safe.
class SubqueryKeys {
public:
    SubqueryKeys(duckdb::ClientContext& context, const duckdb::vector<duckdb::LogicalType>& types,
                 FieldSet can_be_unknown)
        : rows_(duckdb::BufferManager::GetBufferManager(context), types), can_be_unknown_(std::move(can_be_unknown)) {}

    void AddKeys(DataChunk& keys) {
        const std::scoped_lock lock(mutex_);
        rows_.Append(keys);
    }

    /// Sets each NULL of the flat vector `marks` to false, unless a row of the subquery differs from its key in no
    /// field.
    void ResolveMarks(DataChunk& keys, duckdb::Vector& marks) {
        const EncodedKeys encoded(keys, can_be_unknown_);
        const std::scoped_lock lock(mutex_);
        for (idx_t row = 0; row < keys.size(); ++row) {
            if (!duckdb::FlatVector::IsNull(marks, row)) {
                continue;
            }
            const FieldSet unknown_fields = encoded.ListUnknownFields(row);
            if (std::ranges::none_of(GetIndex(unknown_fields), [&](const auto& entry) {
                    return entry.second.contains(encoded.JoinKnownFields(row, unknown_fields, entry.first));
                })) {
                duckdb::FlatVector::SetNull(marks, row, false);
                duckdb::FlatVector::GetData<bool>(marks)[row] = false;
            }
        }
    }

private:
    /// Holds the known fields of the subquery's rows, by their unknown fields.
    using Index = std::map<FieldSet, absl::flat_hash_set<std::string>>;

    /// Returns the index for the probes that have `probe_unknown_fields`.
    const Index& GetIndex(const FieldSet& probe_unknown_fields) {
        if (const auto match = indexes_.find(probe_unknown_fields); match != indexes_.end()) {
            return match->second;
        }
        const FieldSet no_fields(can_be_unknown_.size());
        Index index;
        for (DataChunk& keys : rows_.Chunks()) {
            const EncodedKeys encoded(keys, can_be_unknown_);
            for (idx_t row = 0; row < keys.size(); ++row) {
                // The join has already compared the keys without any NULL.
                if (const FieldSet fields = encoded.ListUnknownFields(row);
                    fields != no_fields || probe_unknown_fields != no_fields) {
                    index[fields].insert(encoded.JoinKnownFields(row, probe_unknown_fields, fields));
                }
            }
        }
        return indexes_[probe_unknown_fields] = std::move(index);
    }

    std::mutex mutex_;
    duckdb::ColumnDataCollection rows_;
    FieldSet can_be_unknown_;
    std::map<FieldSet, Index> indexes_;
};

/// Connects the two operators of one join. The join's build side finishes before its probe side starts.
struct JoinLink {
    FieldSet can_be_unknown;
    std::weak_ptr<SubqueryKeys> subquery_keys;  ///< Owned by the state of the operator that records them.
};

enum class KeyUse : uint8_t { kRecord, kResolveMarks };

/// Evaluates keys on the rows that pass through it. For kResolveMarks, their last column is the mark.
class PhysicalKeyReader final : public PhysicalOperator {
public:
    PhysicalKeyReader(duckdb::PhysicalPlan& plan, PhysicalOperator& child, KeyUse use, ExpressionList keys,
                      std::shared_ptr<JoinLink> link)
        : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, child.types, child.estimated_cardinality),
          use_(use),
          keys_(std::move(keys)),
          link_(std::move(link)) {
        children.push_back(child);
        for (const auto& key : keys_) {
            key_types_.push_back(key->return_type);
        }
    }

    [[nodiscard]] std::string GetName() const override {
        return use_ == KeyUse::kRecord ? "RECORD_ROW_KEYS" : "RESOLVE_ROW_MARKS";
    }
    [[nodiscard]] bool ParallelOperator() const override { return true; }

    duckdb::unique_ptr<duckdb::GlobalOperatorState> GetGlobalOperatorState(
        duckdb::ClientContext& context) const override {
        auto state = duckdb::make_uniq<GlobalState>();
        if (use_ == KeyUse::kRecord) {
            state->subquery_keys = std::make_shared<SubqueryKeys>(context, key_types_, link_->can_be_unknown);
            link_->subquery_keys = state->subquery_keys;
        }
        return state;
    }

    duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(duckdb::ExecutionContext& context) const override {
        auto state = duckdb::make_uniq<LocalState>(context.client, keys_);
        state->keys.Initialize(context.client, key_types_);
        return state;
    }

    duckdb::OperatorResultType Execute(duckdb::ExecutionContext& /*context*/, DataChunk& input, DataChunk& chunk,
                                       duckdb::GlobalOperatorState& /*global_state*/,
                                       duckdb::OperatorState& operator_state) const override {
        auto& state = operator_state.Cast<LocalState>();
        chunk.Reference(input);
        if (use_ == KeyUse::kRecord || duckdb::VectorOperations::HasNull(input.data.back(), input.size())) {
            state.keys.Reset();
            state.executor.Execute(input, state.keys);
            const std::shared_ptr<SubqueryKeys> subquery_keys(link_->subquery_keys);
            if (use_ == KeyUse::kRecord) {
                subquery_keys->AddKeys(state.keys);
            } else {
                duckdb::Vector marks(duckdb::LogicalTypeId::BOOLEAN);
                duckdb::VectorOperations::Copy(input.data.back(), marks, input.size(), 0, 0);
                subquery_keys->ResolveMarks(state.keys, marks);
                chunk.data.back().Reference(marks);
            }
        }
        return duckdb::OperatorResultType::NEED_MORE_INPUT;
    }

private:
    struct GlobalState final : duckdb::GlobalOperatorState {
        std::shared_ptr<SubqueryKeys> subquery_keys;
    };
    struct LocalState final : duckdb::OperatorState {
        LocalState(duckdb::ClientContext& context, const ExpressionList& expressions)
            : executor(context, expressions) {}

        duckdb::ExpressionExecutor executor;
        DataChunk keys;
    };

    KeyUse use_;
    ExpressionList keys_;
    duckdb::vector<duckdb::LogicalType> key_types_;
    std::shared_ptr<JoinLink> link_;
};

class LogicalKeyReader final : public duckdb::LogicalExtensionOperator {
public:
    LogicalKeyReader(OperatorPointer child, KeyUse use, ExpressionList keys, std::shared_ptr<JoinLink> link)
        : LogicalExtensionOperator(std::move(keys)), use_(use), link_(std::move(link)) {
        AddChild(std::move(child));
    }

    BindingList GetColumnBindings() override { return children[0]->GetColumnBindings(); }

    PhysicalOperator& CreatePlan(duckdb::ClientContext& /*context*/, duckdb::PhysicalPlanGenerator& planner) override {
        return planner.Make<PhysicalKeyReader>(planner.CreatePlan(*children[0]), use_, std::move(expressions), link_);
    }

protected:
    void ResolveTypes() override { types = children[0]->types; }

private:
    KeyUse use_;
    std::shared_ptr<JoinLink> link_;
};

bool ComparesRows(const duckdb::LogicalComparisonJoin& join) {
    const auto count_conditions = [&](ExpressionType type) {
        return std::ranges::count(join.conditions, type, &duckdb::JoinCondition::comparison);
    };
    const auto field_count = count_conditions(ExpressionType::COMPARE_EQUAL);
    return join.join_type == duckdb::JoinType::MARK && field_count > 1 &&
           field_count + count_conditions(ExpressionType::COMPARE_NOT_DISTINCT_FROM) == std::ssize(join.conditions) &&
           std::ranges::none_of(join.conditions, [](const auto& condition) {
               return IsVolatile(*condition.left) || IsVolatile(*condition.right);
           });
}

}  // namespace

void ResolveRowMarks(const PassContext& context, OperatorPointer& plan) {
    for (auto& child : plan->children) {
        ResolveRowMarks(context, child);
    }
    auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(plan.get());
    if (join == nullptr || !ComparesRows(*join)) {
        return;
    }
    const auto link = std::make_shared<JoinLink>();
    ExpressionList left_keys;
    ExpressionList right_keys;
    for (const auto& condition : join->conditions) {
        link->can_be_unknown.push_back(condition.comparison == ExpressionType::COMPARE_EQUAL);
        left_keys.push_back(condition.left->Copy());
        right_keys.push_back(condition.right->Copy());
    }
    join->children[1] =
        duckdb::make_uniq<LogicalKeyReader>(std::move(join->children[1]), KeyUse::kRecord, std::move(right_keys), link);
    // The keys can read columns that the join drops, so a filter without predicates drops them afterwards.
    auto selection = duckdb::make_uniq<duckdb::LogicalFilter>();
    selection->projection_map = std::exchange(join->left_projection_map, {});
    if (!selection->projection_map.empty()) {
        selection->projection_map.push_back(join->children[0]->GetColumnBindings().size());
    }
    selection->AddChild(
        duckdb::make_uniq<LogicalKeyReader>(std::move(plan), KeyUse::kResolveMarks, std::move(left_keys), link));
    plan = std::move(selection);
    plan->ResolveOperatorTypes();
}

}  // namespace splitplan
