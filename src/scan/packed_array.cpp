#include "scan/packed_array.hpp"

#include <bitpackinghelpers.h>

namespace splitplan {

void BitPacker::AppendValues(std::span<const uint64_t> values) {
    constexpr size_t kGroupSize = 32;
    while (!values.empty()) {
        if (pending_bit_count_ == 0 && values.size() >= kGroupSize) {
            duckdb_fastpforlib::fastpack(values.data(), reinterpret_cast<uint32_t*>(output_), bit_width_);
            output_ += kGroupSize * bit_width_ / 8;
            values = values.subspan(kGroupSize);
        } else {
            AppendValue(values.front());
            values = values.subspan(1);
        }
    }
}

}  // namespace splitplan
