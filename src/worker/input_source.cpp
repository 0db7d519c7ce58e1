#include "worker/input_source.hpp"

#include <duckdb/execution/physical_plan_generator.hpp>

#include "bridge/batch_codec.hpp"
#include "worker/task_profiler.hpp"

namespace splitplan {
namespace {

class PhysicalInputSource final : public duckdb::PhysicalOperator {
public:
    PhysicalInputSource(duckdb::PhysicalPlan& plan, const duckdb::LogicalOperator& leaf, uint32_t input_id,
                        InputOpener open_input)
        : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, leaf.types, leaf.estimated_cardinality),
          input_id_(input_id),
          open_input_(std::move(open_input)) {
        if (TaskProfiler* profiler = TaskProfiler::FindOperatorProfiler()) {
            source_index_ = profiler->AddSource(input_id == kScanInputId ? std::nullopt : std::optional(input_id));
            profile_ = &profiler->GetSource(source_index_);
        }
    }

    [[nodiscard]] bool IsSource() const override { return true; }

    [[nodiscard]] duckdb::InsertionOrderPreservingMap<std::string> ParamsToString() const override {
        duckdb::InsertionOrderPreservingMap<std::string> parameters;
        parameters[TaskProfiler::kSourceIndexKey] = std::to_string(source_index_);
        return parameters;
    }

    duckdb::unique_ptr<duckdb::GlobalSourceState> GetGlobalSourceState(duckdb::ClientContext& context) const override {
        auto state = duckdb::make_uniq<SourceState>();
        state->read_chunk = open_input_(input_id_, types);
        return state;
    }

    duckdb::SourceResultType GetData(duckdb::ExecutionContext& context, duckdb::DataChunk& chunk,
                                     duckdb::OperatorSourceInput& input) const override {
        const TaskProfiler::Scope scope(profile_);
        return input.global_state.Cast<SourceState>().read_chunk(chunk) ? duckdb::SourceResultType::HAVE_MORE_OUTPUT
                                                                        : duckdb::SourceResultType::FINISHED;
    }

private:
    struct SourceState final : duckdb::GlobalSourceState {
        ChunkReader read_chunk;
    };

    uint32_t input_id_;
    InputOpener open_input_;
    size_t source_index_ = 0;
    proto::OperatorProfile* profile_ = nullptr;
};

class LogicalInputSource final : public LogicalLeaf {
public:
    LogicalInputSource(const LogicalInput& input, InputOpener open_input)
        : input_id_(input.input_id), open_input_(std::move(open_input)) {
        bindings = input.bindings;
        column_types = input.column_types;
        SetEstimatedCardinality(input.estimated_cardinality);
    }

    duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& context,
                                         duckdb::PhysicalPlanGenerator& planner) override {
        return planner.Make<PhysicalInputSource>(*this, input_id_, open_input_);
    }

private:
    uint32_t input_id_;
    InputOpener open_input_;
};

}  // namespace

ChunkReader MakeRelationReader(std::shared_ptr<const InputRelation> relation) {
    return [relation = std::move(relation), next_row = uint64_t{0}](duckdb::DataChunk& chunk) mutable {
        if (next_row >= relation->GetRowCount()) {
            return false;
        }
        relation->ReadChunk(next_row, chunk);
        next_row += STANDARD_VECTOR_SIZE;
        return true;
    };
}

ChunkReader MakeDecodingReader(const duckdb::vector<duckdb::LogicalType>& types, BatchReader read_batch) {
    return [types, read_batch = std::move(read_batch),
            decoder = std::shared_ptr<BatchDecoder>()](duckdb::DataChunk& chunk) mutable {
        while (!decoder || !decoder->ReadChunk(chunk)) {
            const auto batch = read_batch();
            if (!batch) {
                return false;
            }
            decoder = std::make_shared<BatchDecoder>(types, *batch);
        }
        return true;
    };
}

ChunkReader MakeDecodingReader(const duckdb::vector<duckdb::LogicalType>& types, const BatchBuffer& batches) {
    return MakeDecodingReader(types, [&batches, next_index = uint64_t{0}]() mutable {
        return next_index < batches.GetBatchCount() ? std::optional(batches.ReadBatch(next_index++)) : std::nullopt;
    });
}

void BindInputs(duckdb::unique_ptr<duckdb::LogicalOperator>& plan, const InputOpener& open_input) {
    if (const auto* input = dynamic_cast<const LogicalInput*>(plan.get())) {
        plan = duckdb::make_uniq<LogicalInputSource>(*input, open_input);
    }
    for (auto& child : plan->children) {
        BindInputs(child, open_input);
    }
}

}  // namespace splitplan
