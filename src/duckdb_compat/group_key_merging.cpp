#include "duckdb_compat/group_key_merging.hpp"

#include <duckdb/main/client_data.hpp>
#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/main/relation/query_relation.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_data/create_table_info.hpp>
#include <duckdb/parser/parsed_data/create_type_info.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/list.hpp>
#include <duckdb/parser/statement/list.hpp>
#include <duckdb/parser/tableref/showref.hpp>
#include <duckdb/parser/tableref/subqueryref.hpp>
#include <duckdb/planner/planner.hpp>

#include <algorithm>
#include <map>

#include "duckdb_compat/repeated_group_keys.hpp"
#include "plan/remote_table.hpp"

namespace splitplan {
namespace {

using duckdb::idx_t;
using duckdb::ParsedExpression;
using duckdb::ParsedExpressionIterator;
using duckdb::SelectNode;

/// Collects the SELECT nodes of a statement that have several grouping keys.
class SelectCollector {
public:
    void AddStatement(duckdb::ClientContext& context, duckdb::SQLStatement& statement) {
        if (auto* select = dynamic_cast<duckdb::SelectStatement*>(&statement)) {
            AddQuery(*select->node);
        } else if (auto* explain = dynamic_cast<duckdb::ExplainStatement*>(&statement)) {
            AddStatement(context, *explain->stmt);
        } else if (auto* prepare = dynamic_cast<duckdb::PrepareStatement*>(&statement)) {
            AddStatement(context, *prepare->statement);
        } else if (auto* execute = dynamic_cast<duckdb::ExecuteStatement*>(&statement)) {
            const auto& prepared = duckdb::ClientData::Get(context).prepared_statements;
            if (const auto entry = prepared.find(execute->name); entry != prepared.end()) {
                AddStatement(context, *entry->second->unbound_statement);
            }
        } else if (auto* insert = dynamic_cast<duckdb::InsertStatement*>(&statement);
                   insert != nullptr && insert->select_statement) {
            AddStatement(context, *insert->select_statement);
            for (const auto& [name, cte] : insert->cte_map.map) {
                AddQuery(*cte->query->node);
            }
        } else if (auto* copy = dynamic_cast<duckdb::CopyStatement*>(&statement);
                   copy != nullptr && copy->info->select_statement) {
            AddQuery(*copy->info->select_statement);
        } else if (auto* create = dynamic_cast<duckdb::CreateStatement*>(&statement)) {
            if (auto* table = dynamic_cast<duckdb::CreateTableInfo*>(create->info.get()); table && table->query) {
                AddStatement(context, *table->query);
            } else if (auto* type = dynamic_cast<duckdb::CreateTypeInfo*>(create->info.get()); type && type->query) {
                AddStatement(context, *type->query);
            }
        } else if (statement.type == duckdb::StatementType::RELATION_STATEMENT) {
            for (auto* relation = statement.Cast<duckdb::RelationStatement>().relation.get(); relation != nullptr;
                 relation = relation->ChildRelation()) {
                if (relation->type == duckdb::RelationType::QUERY_RELATION) {
                    AddQuery(*relation->Cast<duckdb::QueryRelation>().select_stmt->node);
                }
            }
        }
    }

    std::set<SelectNode*> selects;

private:
    void AddQuery(duckdb::QueryNode& node) {
        AddOperands(node);
        ParsedExpressionIterator::EnumerateQueryNodeChildren(
            node, [&](duckdb::unique_ptr<ParsedExpression>& expression) { AddSubqueries(*expression); },
            [&](duckdb::TableRef& table) {
                if (table.type == duckdb::TableReferenceType::SUBQUERY) {
                    AddOperands(*table.Cast<duckdb::SubqueryRef>().subquery->node);
                } else if (table.type == duckdb::TableReferenceType::SHOW_REF && table.Cast<duckdb::ShowRef>().query) {
                    AddQuery(*table.Cast<duckdb::ShowRef>().query);
                }
            });
    }

    void AddSubqueries(ParsedExpression& expression) {
        if (expression.GetExpressionClass() == duckdb::ExpressionClass::SUBQUERY) {
            AddQuery(*expression.Cast<duckdb::SubqueryExpression>().subquery->node);
        }
        ParsedExpressionIterator::EnumerateChildren(expression, [&](ParsedExpression& child) { AddSubqueries(child); });
    }

    /// EnumerateQueryNodeChildren descends into these nodes, but has no callback for them.
    void AddOperands(duckdb::QueryNode& node) {
        using enum duckdb::QueryNodeType;
        if (node.type == SELECT_NODE && node.Cast<SelectNode>().groups.group_expressions.size() > 1) {
            selects.insert(&node.Cast<SelectNode>());
        } else if (node.type == SET_OPERATION_NODE) {
            AddOperands(*node.Cast<duckdb::SetOperationNode>().left);
            AddOperands(*node.Cast<duckdb::SetOperationNode>().right);
        } else if (node.type == RECURSIVE_CTE_NODE) {
            AddOperands(*node.Cast<duckdb::RecursiveCTENode>().left);
            AddOperands(*node.Cast<duckdb::RecursiveCTENode>().right);
        } else if (node.type == CTE_NODE) {
            AddOperands(*node.Cast<duckdb::CTENode>().query);
            AddOperands(*node.Cast<duckdb::CTENode>().child);
        }
        for (const auto& [name, cte] : node.cte_map.map) {
            AddOperands(*cte->query->node);
        }
    }
};

/// The indexes of two grouping keys: the position of a select item, and a name that equals its alias.
struct KeyPair {
    idx_t position_index = 0;
    idx_t alias_index = 0;
};

bool HasStar(const ParsedExpression& expression) {
    bool has_star = false;
    ParsedExpressionIterator::VisitExpressionClass(expression, duckdb::ExpressionClass::STAR,
                                                   [&](const ParsedExpression& /*star*/) { has_star = true; });
    return has_star;
}

std::vector<KeyPair> ListKeyPairs(const SelectNode& select) {
    duckdb::case_insensitive_map_t<int64_t> positions_by_alias;
    for (int64_t position = 0; const auto& item : select.select_list) {
        if (HasStar(*item)) {
            return {};  // The positions are unknown.
        }
        positions_by_alias[item->alias] = ++position;
    }
    const auto& keys = select.groups.group_expressions;
    std::map<int64_t, idx_t> indexes_by_position;
    for (idx_t index = 0; index < keys.size(); ++index) {
        if (keys[index]->type == duckdb::ExpressionType::VALUE_CONSTANT) {
            const duckdb::Value& value = keys[index]->Cast<duckdb::ConstantExpression>().value;
            if (value.type() == duckdb::LogicalType::INTEGER && !value.IsNull()) {
                indexes_by_position.emplace(value.GetValue<int64_t>(), index);
            }
        }
    }
    std::vector<KeyPair> pairs;
    for (idx_t index = 0; index < keys.size(); ++index) {
        if (keys[index]->type != duckdb::ExpressionType::COLUMN_REF) {
            continue;
        }
        const auto& names = keys[index]->Cast<duckdb::ColumnRefExpression>().column_names;
        if (const auto item = positions_by_alias.find(names[0]);
            names.size() == 1 && item != positions_by_alias.end() && indexes_by_position.contains(item->second)) {
            pairs.push_back({.position_index = indexes_by_position.at(item->second), .alias_index = index});
        }
    }
    return pairs;
}

bool IsAtLocation(const ParsedExpression& key, const KeyLocations& locations) {
    return key.GetQueryLocation().IsValid() && locations.contains(key.GetQueryLocation().GetIndex());
}

/// A relation combines several SQL texts. Returns true if a location is that of keys in two different SELECT nodes.
bool HasAmbiguousLocation(const std::set<SelectNode*>& selects, const KeyLocations& locations) {
    std::map<idx_t, const SelectNode*> selects_by_location;
    for (const SelectNode* select : selects) {
        for (const auto& key : select->groups.group_expressions) {
            if (IsAtLocation(*key, locations) &&
                !selects_by_location.emplace(key->GetQueryLocation().GetIndex(), select)
                     .first->second->Equals(select)) {
                return true;
            }
        }
    }
    return false;
}

/// Keeps the alias, because GROUPING() accepts it only if it is a key.
void RemovePosition(duckdb::GroupByNode& groups, KeyPair pair) {
    groups.group_expressions.erase_at(pair.position_index);
    for (duckdb::GroupingSet& keys : groups.grouping_sets) {
        duckdb::GroupingSet merged_keys;
        for (const idx_t index : keys) {
            const idx_t merged_index = index == pair.position_index ? pair.alias_index : index;
            merged_keys.insert(merged_index > pair.position_index ? merged_index - 1 : merged_index);
        }
        keys = std::move(merged_keys);
    }
}

bool MergeKeys(SelectNode& select, const KeyLocations& locations) {
    const auto& keys = select.groups.group_expressions;
    for (const KeyPair pair : ListKeyPairs(select)) {
        if (IsAtLocation(*keys[std::max(pair.position_index, pair.alias_index)], locations)) {
            RemovePosition(select.groups, pair);
            MergeKeys(select, locations);
            return true;
        }
    }
    // A key such as 42::INTEGER is bound as the same constant. FindRepeatedGroupKeys skips a key that has an alias.
    bool has_changed = false;
    for (const auto& key : keys) {
        if (IsAtLocation(*key, locations) && key->type != duckdb::ExpressionType::VALUE_CONSTANT &&
            key->type != duckdb::ExpressionType::COLUMN_REF) {
            key->SetAlias(key->ToString());
            has_changed = true;
        }
    }
    return has_changed;
}

KeyLocations GetReportedLocations() {
    try {
        if (const auto error = std::current_exception()) {
            std::rethrow_exception(error);
        }
        return {};
    } catch (const RepeatedGroupKeyError& error) {
        return error.locations;
    } catch (const std::exception&) {
        return {};
    }
}

KeyLocations FindLocationsByBinding(duckdb::ClientContext& context, const duckdb::SQLStatement& statement) {
    try {
        duckdb::Planner planner(context);
        planner.CreatePlan(statement.Copy());
        return planner.plan && ContainsRemoteTable(*planner.plan) ? FindRepeatedGroupKeys(*planner.plan)
                                                                  : KeyLocations();
    } catch (const std::exception&) {
        return {};  // The rebind reports the error.
    }
}

}  // namespace

bool IsHandlingRepeatedGroupKey() { return !GetReportedLocations().empty(); }

bool MergeRepeatedGroupKeys(duckdb::ClientContext& context, duckdb::SQLStatement& statement) {
    SelectCollector collector;
    collector.AddStatement(context, statement);
    KeyLocations locations = GetReportedLocations();
    const auto has_key_pair = [](const SelectNode* select) { return !ListKeyPairs(*select).empty(); };
    if (locations.empty() && std::ranges::any_of(collector.selects, has_key_pair)) {
        locations = FindLocationsByBinding(context, statement);
    }
    if (locations.empty() || HasAmbiguousLocation(collector.selects, locations)) {
        return false;
    }
    bool has_changed = false;
    for (SelectNode* select : collector.selects) {
        has_changed = MergeKeys(*select, locations) || has_changed;
    }
    return has_changed;
}

}  // namespace splitplan
