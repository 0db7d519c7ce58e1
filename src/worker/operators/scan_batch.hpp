// The rows that flow through a fused scan, held as row numbers. Values are decoded only when a step asks for them.
#pragma once

#include <duckdb/common/types/vector_cache.hpp>
#include <duckdb/execution/expression_executor.hpp>

#include <deque>

#include "scan/encoded_column.hpp"
#include "worker/operators/operation_matching.hpp"

namespace splitplan {

/// Identifies a column of a ScanBatch. Expressions refer to it with a BoundReferenceExpression.
using Slot = size_t;

std::vector<Slot> ListReferencedSlots(const duckdb::Expression& expression);

/// A row of the batch is one row number in each *source*: the scanned row group and the index of each join. A column is
/// either stored in a source or computed from other columns. Its values are cached until the rows change.
/// Not thread-safe.
class ScanBatch {
public:
    using StorageLoader = std::function<std::shared_ptr<const EncodedColumn>()>;

    ScanBatch(duckdb::ClientContext& context, bool use_vector_arithmetic)
        : context_(context), use_vector_arithmetic_(use_vector_arithmetic) {}

    /// Returns the index of the new source. See RowSelection for `has_null_row`.
    size_t AddSource(bool has_null_row);
    /// `load_storage` runs when the column is first read, and again after ReleaseStorage.
    Slot AddStoredColumn(const duckdb::LogicalType& type, size_t source_index, StorageLoader load_storage = {});
    /// `expression` must not be volatile, because it can be evaluated more than once for a row.
    Slot AddComputedColumn(duckdb::unique_ptr<duckdb::Expression> expression);
    /// Adds a column that a step fills through OverwriteVector.
    Slot AddColumn(const duckdb::LogicalType& type);

    void ReleaseStorage(Slot slot) { columns_[slot].storage.reset(); }
    /// While `get_value` is set, its result replaces the evaluation of the computed column.
    void SetConstant(Slot slot, std::function<const duckdb::Value&()> get_value) {
        columns_[slot].get_constant = std::move(get_value);
    }
    [[nodiscard]] bool IsConstant(Slot slot) const { return columns_[slot].get_constant != nullptr; }
    /// `try_evaluate` runs before each evaluation of the computed column by DuckDB, and replaces it if it returns true.
    void SetEvaluator(Slot slot, std::function<bool(duckdb::Vector&)> try_evaluate) {
        columns_[slot].try_evaluate = std::move(try_evaluate);
    }
    const EncodedColumn& GetStorage(Slot slot);
    /// Returns nullptr unless the column is computed.
    [[nodiscard]] const duckdb::Expression* GetExpression(Slot slot) const { return columns_[slot].expression.get(); }
    [[nodiscard]] const duckdb::LogicalType& GetType(Slot slot) const { return columns_[slot].type; }
    [[nodiscard]] const std::optional<Operation>& GetOperation(Slot slot) const { return columns_[slot].operation; }
    [[nodiscard]] const std::vector<Slot>& GetOperandSlots(Slot slot) const { return columns_[slot].operand_slots; }
    [[nodiscard]] size_t GetSourceIndex(Slot stored_slot) const { return columns_[stored_slot].source_index; }
    /// Returns the column of which `slot` is a widening integer cast, or `slot`.
    [[nodiscard]] Slot GetUncastSlot(Slot slot) const { return columns_[slot].uncast_slot; }

    [[nodiscard]] size_t GetRowCount() const { return row_count_; }
    [[nodiscard]] size_t GetColumnCount() const { return columns_.size(); }
    [[nodiscard]] size_t GetSourceCount() const { return sources_.size(); }
    /// After writing row numbers, call SetRowCount unless no column of the source has been read since the last call.
    [[nodiscard]] uint32_t* GetRows(size_t source_index) { return sources_[source_index].rows.data(); }
    [[nodiscard]] RowSelection GetSelection(Slot stored_slot) const;
    /// Discards all cached values. `is_contiguous` describes the first source.
    void SetRowCount(size_t row_count, bool is_contiguous = false);
    /// Keeps the rows at the ascending `indexes`.
    void KeepRows(std::span<const uint32_t> indexes);

    duckdb::Vector& GetVector(Slot slot);
    /// Returns nullptr if a value does not fit; the column's vector is then flat. With `is_speculative`, it also
    /// returns nullptr instead of making DuckDB evaluate an expression that can fail.
    const IntegerVector* TryGetIntegers(Slot slot, bool is_speculative = false);
    /// Writes 1 for each NULL and 0 for each other value. It decodes no stored string.
    void ReadNullFlags(Slot slot, uint8_t* null_flags);
    /// Requires a word type.
    const IntegerVector& GetIntegers(Slot slot) { return *TryGetIntegers(slot); }
    /// Returns an empty flat vector whose content becomes the column's values for the current rows.
    duckdb::Vector& OverwriteVector(Slot slot);
    /// Returns a chunk, indexed by slot, in which the columns that `expression` refers to are current.
    duckdb::DataChunk& GetArguments(const duckdb::Expression& expression);

private:
    struct Source {
        alignas(64) VectorArray<uint32_t> rows{};
        bool has_null_row = false;
    };

    struct Column {
        duckdb::LogicalType type;
        Slot uncast_slot = 0;
        size_t source_index = 0;
        StorageLoader load_storage;
        std::shared_ptr<const EncodedColumn> storage;
        duckdb::unique_ptr<duckdb::Expression> expression;
        std::unique_ptr<duckdb::ExpressionExecutor> executor;
        std::optional<Operation> operation;  ///< Equivalent to `expression`.
        std::function<const duckdb::Value&()> get_constant;
        std::function<bool(duckdb::Vector&)> try_evaluate;
        std::vector<Slot> operand_slots;  ///< Of `operation`, of a conditional operation or of a NULL test.
        std::unique_ptr<duckdb::VectorCache> vector_buffer;
        std::unique_ptr<IntegerVector> integers;
        bool has_integers = false;
        uint64_t vector_version = 0;
        uint64_t integers_version = 0;
    };

    /// Returns the values that the storage or DuckDB yields.
    duckdb::Vector& ComputeVector(Slot slot);
    bool TryComputeIntegers(Slot slot, bool is_speculative, IntegerVector& output);
    bool TryCombineOperands(const Column& column, bool is_speculative, IntegerVector& output);
    void AddOperands(Column& column, duckdb::Expression& expression);

    duckdb::ClientContext& context_;
    bool use_vector_arithmetic_;
    std::deque<Source> sources_;
    std::deque<Column> columns_;
    duckdb::DataChunk vectors_;
    size_t row_count_ = 0;
    bool is_contiguous_ = false;
    uint64_t version_ = 1;  ///< Incremented whenever the rows change.
};

}  // namespace splitplan
