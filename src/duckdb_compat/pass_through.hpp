// The base of operators that a final pass inserts without changing the operators above.
#pragma once

#include <duckdb/planner/operator/logical_extension_operator.hpp>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Has the rows, bindings, types and estimate of its child.
class LogicalPassThrough : public duckdb::LogicalExtensionOperator {
public:
    explicit LogicalPassThrough(OperatorPointer child) {
        types = child->types;
        estimated_cardinality = child->estimated_cardinality;
        has_estimated_cardinality = child->has_estimated_cardinality;
        AddChild(std::move(child));
    }

    BindingList GetColumnBindings() override { return children[0]->GetColumnBindings(); }
    [[nodiscard]] bool SupportSerialization() const override { return false; }

protected:
    void ResolveTypes() override { types = children[0]->types; }
};

}  // namespace splitplan
