#include "views/definition_cache.hpp"

#include <absl/algorithm/container.h>
#include <absl/base/no_destructor.h>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/valid_checker.hpp>

#include <map>

#include "base/error.hpp"
#include "base/mutex.hpp"
#include "base/thread.hpp"
#include "plan/plan_codec.hpp"
#include "query/planning_limits.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kAnalysisMemoryBytes = uint64_t{256} << 20;
constexpr size_t kMaxDefinitionCount = 1024;

/// The expressions of a definition can refer to the instance that bound them.
struct BoundDefinition {
    std::shared_ptr<duckdb::DuckDB> instance;
    views::ViewDefinition definition;
    std::optional<Error> error;
};

class DefinitionCache {
public:
    std::shared_ptr<const BoundDefinition> GetDefinition(const std::string& query, const proto::TableSchema& table) {
        std::pair key(query, table.SerializeAsString());
        auto bound = std::make_shared<BoundDefinition>();
        {
            const MutexLock lock(mutex_);
            if (const auto cached = definitions_.find(key); cached != definitions_.end()) {
                return cached->second;
            }
        }
        bound->instance = GetInstance();
        try {
            // The caller's thread can have a guard already, and guards do not nest.
            StartAsyncTask([&] {
                RunWithPlanningLimits([] {},
                                      [&] {
                                          duckdb::Connection connection(*bound->instance);
                                          connection.context->transaction.BeginTransaction();
                                          bound->definition = views::AnalyzeView(*connection.context, query, table);
                                      });
            }).get();
        } catch (const Error& error) {
            if (error.IsRetryable()) {
                throw;
            }
            bound->error = error;
        }
        const MutexLock lock(mutex_);
        if (definitions_.size() >= kMaxDefinitionCount) {
            definitions_.clear();
        }
        return definitions_.emplace(std::move(key), std::move(bound)).first->second;
    }

    std::shared_ptr<duckdb::DuckDB> GetInstance() {
        const MutexLock lock(mutex_);
        if (!instance_ || duckdb::ValidChecker::IsInvalidated(*instance_->instance)) {
            instance_ = CreatePlanDatabase(kAnalysisMemoryBytes, /*spill_directory=*/"");
        }
        return instance_;
    }

private:
    Mutex mutex_;
    std::shared_ptr<duckdb::DuckDB> instance_ ABSL_GUARDED_BY(mutex_);
    std::map<std::pair<std::string, std::string>, std::shared_ptr<const BoundDefinition>> definitions_
        ABSL_GUARDED_BY(mutex_);
};

DefinitionCache& GetCache() {
    static absl::NoDestructor<DefinitionCache> cache;
    return *cache;
}

}  // namespace

std::shared_ptr<duckdb::DuckDB> GetViewDatabase() { return GetCache().GetInstance(); }

std::shared_ptr<const views::ViewDefinition> GetViewDefinition(const std::string& query,
                                                               const proto::TableSchema& base_table) {
    const auto bound = GetCache().GetDefinition(query, base_table);
    if (bound->error) {
        throw Error(*bound->error);
    }
    return {bound, &bound->definition};
}

views::AvailableView ResolveView(const proto::ViewState& view, const proto::TableSchema& base_table) {
    // A later column would take precedence over a select alias or a struct field with its name.
    proto::TableSchema named_columns = base_table;
    google::protobuf::erase_if(*named_columns.mutable_columns(), [&](const proto::ColumnSchema& column) {
        return !absl::c_contains(view.base_column_ids(), column.column_id());
    });
    views::AvailableView result{.name = view.name(), .schema = view.schema()};
    std::string cause = "its stored columns are not those of its query";
    try {
        auto definition = GetViewDefinition(view.query(), named_columns);
        if (view.schema().schema_version() < kViewSchemaVersion && !definition->has_meaning_of_first_release) {
            cause = "release 0.1.0 built it, and can have computed its expressions wrongly; create it again";
        } else if (std::ranges::equal(definition->part_schema.columns(), view.schema().columns(), {},
                                      &proto::ColumnSchema::type, &proto::ColumnSchema::type)) {
            result.definition = std::move(definition);
            return result;
        }
    } catch (const Error& error) {
        if (error.IsRetryable()) {
            throw;
        }
        cause = error.GetMessage();
    }
    result.unusable_reason = std::format("it is unusable, so drop it: {}", cause);
    return result;
}

std::shared_ptr<const views::ViewDefinition> GetViewDefinition(const proto::ViewState& view,
                                                               const proto::TableSchema& base_table) {
    views::AvailableView result = ResolveView(view, base_table);
    if (!result.definition) {
        throw Error(ErrorCode::kUnsupported, "materialized view \"{}\": {}", view.name(), result.unusable_reason);
    }
    return std::move(result.definition);
}

}  // namespace splitplan
