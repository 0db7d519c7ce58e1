#include "duckdb_compat/input_projection.hpp"

namespace splitplan {
namespace {

void VisitSubtree(AncestorPath& path, const std::function<void(const AncestorPath&)>& visit) {
    visit(path);
    for (auto& child : path.back()->children) {
        path.push_back(child.get());
        VisitSubtree(path, visit);
        path.pop_back();
    }
}

}  // namespace

void VisitPaths(duckdb::LogicalOperator& plan, const std::function<void(const AncestorPath&)>& visit) {
    AncestorPath path{&plan};
    VisitSubtree(path, visit);
}

duckdb::LogicalOperator& ProjectInput(duckdb::Binder& binder, const AncestorPath& path, size_t child_index) {
    const auto table_index = binder.GenerateTableIndex();
    auto& input = path.back()->children[child_index];
    const auto input_columns = input->GetColumnBindings();
    const auto new_columns = duckdb::LogicalOperator::GenerateColumnBindings(table_index, input_columns.size());
    for (duckdb::LogicalOperator* consumer : path) {
        ReplaceBindings(*consumer, input_columns, new_columns);
    }
    auto outputs = MakeOutputReferences(*input);
    input = MakeProjection(table_index, std::move(outputs), std::move(input));
    return *input;
}

}  // namespace splitplan
