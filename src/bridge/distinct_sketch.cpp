#include "bridge/distinct_sketch.hpp"

#include <duckdb/common/vector_operations/vector_operations.hpp>

namespace splitplan {

using duckdb::HyperLogLog;

void AddToSketch(HyperLogLog& sketch, duckdb::Vector& values, size_t row_count) {
    duckdb::Vector hashes(duckdb::LogicalTypeId::UBIGINT);
    duckdb::VectorOperations::Hash(values, hashes, row_count);
    sketch.Update(values, hashes, row_count);
}

std::string EncodeSketch(const HyperLogLog& sketch) {
    std::string registers(HyperLogLog::M, '\0');
    for (size_t index = 0; index < registers.size(); ++index) {
        registers[index] = static_cast<char>(sketch.GetRegister(index));
    }
    return registers;
}

std::optional<uint64_t> EstimateDistinctCount(std::string_view sketch) {
    if (sketch.size() != HyperLogLog::M) {
        return std::nullopt;
    }
    HyperLogLog decoded;
    for (size_t index = 0; index < sketch.size(); ++index) {
        const auto value = static_cast<uint8_t>(sketch[index]);
        if (value > HyperLogLog::Q + 1) {  // The hash of 0 is 0, which has this rank.
            return std::nullopt;
        }
        decoded.Update(index, value);
    }
    return decoded.Count();
}

}  // namespace splitplan
