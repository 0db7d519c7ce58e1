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
            if (!instance_ || duckdb::ValidChecker::IsInvalidated(*instance_->instance)) {
                instance_ = CreatePlanDatabase(kAnalysisMemoryBytes, /*spill_directory=*/"");
            }
            bound->instance = instance_;
        }
        duckdb::Connection connection(*bound->instance);
        connection.context->transaction.BeginTransaction();
        bound->definition = views::AnalyzeView(*connection.context, query, table);
        const MutexLock lock(mutex_);
        if (definitions_.size() >= kMaxDefinitionCount) {
            definitions_.clear();
        }
        return definitions_.emplace(std::move(key), std::move(bound)).first->second;
    }

private:
    Mutex mutex_;
    std::shared_ptr<duckdb::DuckDB> instance_ ABSL_GUARDED_BY(mutex_);
    std::map<std::pair<std::string, std::string>, std::shared_ptr<const BoundDefinition>> definitions_
        ABSL_GUARDED_BY(mutex_);
};

}  // namespace

std::shared_ptr<const views::ViewDefinition> GetViewDefinition(const std::string& query,
                                                               const proto::TableSchema& base_table) {
    static absl::NoDestructor<DefinitionCache> cache;
    const auto bound = cache->GetDefinition(query, base_table);
    return {bound, &bound->definition};
}

}  // namespace splitplan
