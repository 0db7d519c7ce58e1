// The keys of segments and manifests. Each holds the lease id of its writer, which garbage collection relies on.
#pragma once

#include <cstdint>
#include <format>
#include <string>
#include <string_view>

namespace splitplan {

inline constexpr const char* kDataPrefix = "data/";

/// Returns the prefix of every object written under `lease_id`.
inline std::string MakeWriterPrefix(int64_t lease_id) { return std::format("{}{:016x}/", kDataPrefix, lease_id); }

/// Returns the MakeWriterPrefix result that `object_key` starts with.
inline std::string_view GetWriterPrefix(std::string_view object_key) {
    return object_key.substr(0, object_key.find('/', std::string_view(kDataPrefix).size()) + 1);
}

/// Returns false for an object that another application stored under kDataPrefix.
inline bool IsDataObjectKey(std::string_view object_key) {
    const size_t prefix_size = MakeWriterPrefix(0).size();
    return object_key.starts_with(kDataPrefix) && GetWriterPrefix(object_key).size() == prefix_size &&
           object_key.find_first_not_of("0123456789abcdef", std::string_view(kDataPrefix).size()) == prefix_size - 1;
}

/// Returns false for a key that a URL or path could resolve to another object than it spells.
inline bool IsKeyOfWriter(std::string_view object_key, int64_t lease_id) {
    const std::string prefix = MakeWriterPrefix(lease_id);
    return object_key.starts_with(prefix) && object_key.size() > prefix.size() && !object_key.ends_with('.') &&
           object_key.find_first_not_of("0123456789abcdefghijklmnopqrstuvwxyz.", prefix.size()) ==
               std::string_view::npos;
}

}  // namespace splitplan
