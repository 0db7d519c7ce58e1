// Tracks which expressions of a remote plan yield the values of uploaded columns, and what they need to know about
// them.
#pragma once

#include <duckdb/planner/column_binding_map.hpp>

#include <deque>

#include "placement/remote_fragment.hpp"
#include "plan/plan_builder.hpp"

namespace splitplan {

/// Uploaded columns and constants whose values meet in one column or comparison, and that therefore share their ids.
struct ValueDomain {
    std::vector<UploadColumnIndex> columns;
    std::vector<duckdb::Expression*> expressions;  ///< Those that yield its values, including the constants.
    std::optional<duckdb::Value> constant;         ///< If set, this is its only value, and it has no columns.
    ColumnExposure exposure = ColumnExposure::kNone;
    bool has_binary_equality = true;
    bool is_nested = false;
    /// The cluster tests its values for an equality that ids cannot represent. Only a comparison with a remote column
    /// makes them join keys, so later uses still count.
    bool needs_values = false;
    bool mixes_columns = false;  ///< Its columns meet in an expression other than an equality condition of a join.
};

/// A null domain stands for values that the cluster has or computes. Pointers to domains stay valid across merges.
class ValueDomains {
public:
    /// A column or an expression that has been visited.
    struct Operand {
        ValueDomain* domain = nullptr;
        duckdb::Expression* expression = nullptr;  ///< If set to a constant, an id can replace it.
    };

    void AddUploadedColumn(duckdb::ColumnBinding binding, UploadColumnIndex index, const duckdb::LogicalType& type);
    /// Returns a new domain for the constant `expression`, whose value is sent only if a remote operator needs it.
    ValueDomain* AddPrivateConstant(duckdb::Expression& expression);
    void SetDomain(duckdb::ColumnBinding binding, ValueDomain* domain) { domains_by_binding_[binding] = domain; }
    /// Returns nullptr if the column's values are already known to be uploaded, since no further use reveals more.
    ValueDomain* FindDomain(duckdb::ColumnBinding binding);
    /// Those that were merged into another have no columns.
    [[nodiscard]] const std::deque<ValueDomain>& GetDomains() const { return domains_; }

    /// Records what the subexpressions of `expression` need, and returns its domain. Call it once per expression.
    ValueDomain* VisitExpression(duckdb::Expression& expression);
    void Expose(ValueDomain* domain, ColumnExposure exposure);
    /// Records that the cluster tests the domain's values for equality with each other.
    void ExposeEquality(ValueDomain* domain);
    /// Raises each domain that needs its values and is no join key to kComputed. Call it after the last use.
    void ResolveNeededValues();
    /// Returns the domain of a column that takes each value from one of `operands`.
    ValueDomain* MixOperands(const std::vector<Operand>& operands);
    /// Records a comparison, which needs `id_exposure` if every operand is local or constant, else `value_exposure`.
    ValueDomain* CompareOperands(std::vector<Operand> operands, ColumnExposure id_exposure,
                                 ColumnExposure value_exposure);

private:
    [[nodiscard]] ValueDomain* FindRoot(ValueDomain* domain) const;
    ValueDomain* MergeDomains(ValueDomain* left, ValueDomain* right);
    std::vector<Operand> VisitOperands(duckdb::Expression& expression);
    ValueDomain* VisitCase(duckdb::Expression& expression);
    ValueDomain* VisitCall(duckdb::Expression& expression);
    /// For lag and lead.
    ValueDomain* VisitOffsetCall(duckdb::Expression& expression);
    ValueDomain* DeriveDomain(duckdb::Expression& expression);

    std::deque<ValueDomain> domains_;
    std::unordered_map<ValueDomain*, ValueDomain*> merge_targets_;
    duckdb::column_binding_map_t<ValueDomain*> domains_by_binding_;
};

/// Returns true if the cluster cannot evaluate `expression` on opaque ids and ranks, or if it yields such an id. The
/// cluster has the values of `join_keys` in any case.
bool CanRevealOperands(const duckdb::Expression& expression, const BindingList& join_keys = {});

/// Returns true if `operand` is the sort key or a boundary of `parent`, a window call whose RANGE frame has an offset.
/// Such a boundary repeats the sort key and is compared with it, so neither can be replaced or encoded on its own.
bool IsRangeOperand(const duckdb::Expression& parent, const duckdb::Expression& operand);

}  // namespace splitplan
