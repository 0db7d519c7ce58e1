#include "scan/cache_key.hpp"

#include <xxhash.h>

namespace splitplan {

CacheKey CacheKey::HashName(std::string_view name) {
    const XXH128_hash_t hash = XXH3_128bits(name.data(), name.size());
    return {.high = hash.high64, .low = hash.low64};
}

}  // namespace splitplan
