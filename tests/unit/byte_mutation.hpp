// Seeded mutations for tests of decoders.
#pragma once

#include <random>
#include <string>

namespace splitplan {

inline std::string MutateBytes(std::string bytes, std::mt19937& random) {
    const size_t offset = random() % bytes.size();
    switch (random() % 6) {
        case 0:
            return bytes.erase(offset, 1 + (random() % 16));
        case 1:
            return bytes.insert(offset, bytes.substr(random() % bytes.size(), 8));
        case 2:
            bytes[offset] = static_cast<char>(random());
            return bytes;
        case 3:
            bytes[offset] = static_cast<char>(bytes[offset] ^ (1 << (random() % 3)));
            return bytes;
        default:
            bytes[offset] = static_cast<char>(random() % 56);  // Most codes of a plan are in this range.
            return bytes;
    }
}

}  // namespace splitplan
