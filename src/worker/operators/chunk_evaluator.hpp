// Evaluates the columns of a ScanBatch on all rows of one RunChunk.
#pragma once

#include "scan/mask_kernels.hpp"
#include "worker/operators/row_selector.hpp"

namespace splitplan {

/// A column is *constant* if it has one value per chunk, which the batch computes. Any other column must be stored, or
/// be an Operation that cannot fail on any row of the row group. Not thread-safe.
class ChunkEvaluator {
public:
    ChunkEvaluator(ScanBatch& batch, RowSelector& selector, const BuildScheduler& scheduler)
        : batch_(batch), selector_(selector), scheduler_(scheduler) {}

    void StartRowGroup();
    /// Returns false if `slot` cannot be evaluated in the current row group. The other methods require that it can.
    bool BindColumn(Slot slot);
    /// Binds a stored column with narrow codes, for GetCodes only.
    void BindCodes(Slot slot);
    /// Returns a bound on the absolute value of an integer column, which can be infinite.
    double BoundMagnitude(Slot slot);

    /// Loads the values of the batch's `chunks`, which must outlive the calls of StartChunk.
    void StartBatch(std::span<const RowRun> chunks);
    /// Selects the chunk that row `batch_index` of the batch stands for.
    void StartChunk(size_t batch_index);

    std::span<const uint32_t> GetCodes(Slot stored_slot);
    /// Requires codes below 256.
    std::span<const uint8_t> GetByteCodes(Slot stored_slot);
    std::span<const int64_t> GetValues(Slot slot) { return {ComputeIntegers(slot).values.data(), row_count_}; }
    /// Returns the storage of `slot` if GetCodes can read it, or nullptr.
    const EncodedColumn* FindCodedStorage(Slot slot) {
        return GetColumn(slot).has_narrow_codes ? GetColumn(slot).storage : nullptr;
    }
    /// Returns false if no row is NULL in the row group.
    bool CanBeNull(Slot slot) { return GetColumn(slot).can_be_null; }
    /// Clears the bits of the rows in which `slot` is NULL.
    void MaskValidRows(Slot slot, RowMask& mask);
    /// Clears the bits of the rows in which the BOOLEAN `slot` is false or NULL.
    void MaskTrueRows(Slot slot, RowMask& mask);
    /// No row of `parts` is NULL. The sums must not overflow.
    void SumIntegers(Slot slot, const MaskParts& parts, PartResults& sums);
    void SumDoubles(Slot slot, const MaskParts& parts, PartResults& sums);

private:
    struct Column {
        bool is_constant = false;
        bool can_be_null = true;
        const EncodedColumn* storage = nullptr;  ///< Set if the column is stored and not constant.
        bool has_narrow_codes = false;           ///< False without `storage`. A column with wider codes has no NULL.
        const CodeArray* code_array = nullptr;   ///< Set, with `key_slot`, for a column of a DimensionLookup.
        Slot key_slot = 0;
        PackedArray packed_codes;  ///< Unset with `code_array`.
        uint64_t codes_version = 0;
        uint64_t bytes_version = 0;
        uint64_t integers_version = 0;
        alignas(64) std::array<uint32_t, RowMask::kMaxRowCount> codes{};
        alignas(64) ByteCodeArray bytes{};
        std::unique_ptr<IntegerVector> integers;

        /// Returns true if the packed codes unpack to bytes. Requires `storage`.
        [[nodiscard]] bool HasByteCodes() const {
            return code_array == nullptr && packed_codes.bit_width <= kMaxByteCodeBitWidth;
        }
    };

    Column& GetColumn(Slot slot) { return *columns_[slot]; }
    Column& AddColumn(Slot slot);
    const IntegerVector& ComputeIntegers(Slot slot);
    /// Matches a stored number that is cast to DOUBLE, or its product with a constant.
    std::optional<ScaledCodes> FindScaledCodes(Slot slot);
    void MaskCodes(Slot stored_slot, CodeRange range, RowMask& mask);
    void PrefetchChunk(size_t batch_index);
    int64_t GetConstant(Slot slot) { return batch_.GetIntegers(slot).values[batch_index_]; }
    /// Keeps the rows whose comparison with `constant` has one of `true_outcomes`. `slot` is a stored column
    /// with narrow codes, or a cast that scales one.
    void MaskComparison(Slot slot, int64_t true_outcomes, int64_t constant, RowMask& mask);

    ScanBatch& batch_;
    RowSelector& selector_;
    const BuildScheduler& scheduler_;
    std::vector<std::shared_ptr<Column>> columns_;  ///< By slot. A widening cast shares its operand's column.
    std::vector<Column*> stored_columns_;           ///< Those of the row group.
    std::vector<Column*> dimension_columns_;
    bool has_used_dimension_ = false;
    std::span<const RowRun> chunks_;
    size_t batch_index_ = 0;
    size_t row_count_ = 0;
    uint64_t version_ = 0;  ///< Incremented for each chunk.
};

}  // namespace splitplan
