#include "coordinator/views/definition_cache.hpp"

#include <absl/base/no_destructor.h>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/valid_checker.hpp>

#include <map>

#include "base/mutex.hpp"
#include "planner/plan_codec.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kAnalysisMemoryBytes = uint64_t{256} << 20;
constexpr size_t kMaxDefinitionCount = 1024;

/// The expressions of a definition can refer to the instance that bound them.
struct BoundDefinition {
    std::shared_ptr<duckdb::DuckDB> instance;
    views::ViewDefinition definition;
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
        duckdb::Connection connection(*bound->instance);
        connection.context->transaction.BeginTransaction();
        bound->definition = views::AnalyzeView(*connection.context, query, table);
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
    return {bound, &bound->definition};
}

}  // namespace splitplan
