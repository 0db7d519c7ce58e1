// The extension of a packaged tree. It only loads the client library, because DuckDB's INSTALL copies an extension
// without the libraries beside it, and because protobuf aborts a process that has two copies of the client.
#include <dlfcn.h>

#include <filesystem>
#include <fstream>
#include <stdexcept>

namespace {

constexpr const char* kClientLibraryName = "libsplitplan-client.so";
constexpr const char* kEntryPointName = "splitplan_duckdb_cpp_init";

/// Returns the path that INSTALL copied `extension_path` from, or `extension_path` if it is no such copy.
std::filesystem::path FindInstallSource(const std::string& extension_path) {
    // DuckDB's ExtensionInstallInfo: the field id 100, a mode, the field id 101, a LEB128 length and the path.
    constexpr int kPathLengthOffset = 5;
    std::ifstream record(extension_path + ".info", std::ios::binary);
    record.ignore(kPathLengthOffset);
    size_t length = record.get();
    if (length >= 128) {
        length += (record.get() - 1) * 128;
    }
    std::string source_path(record ? length : 0, '\0');
    if (!record.read(source_path.data(), std::ssize(source_path))) {
        return extension_path;
    }
    // A relative path or a URL would load whichever library the current directory holds.
    if (!source_path.starts_with('/')) {
        throw std::runtime_error("the extension was installed from '" + source_path +
                                 "'; repeat FORCE INSTALL with its absolute path");
    }
    return source_path;
}

void* OpenClientLibrary() {
    if (void* library = dlopen(kClientLibraryName, RTLD_NOW | RTLD_NOLOAD)) {
        return library;
    }
    Dl_info extension{};
    dladdr(kClientLibraryName, &extension);
    const auto source_path = std::filesystem::weakly_canonical(FindInstallSource(extension.dli_fname));
    void* library = dlopen((source_path.parent_path() / kClientLibraryName).c_str(), RTLD_NOW);
    if (library == nullptr) {
        throw std::runtime_error(std::string(dlerror()) +
                                 "; the extension needs the other files of its lib directory, so LOAD it from there, "
                                 "or repeat FORCE INSTALL with its absolute path");
    }
    return library;
}

}  // namespace

extern "C" void splitplan_duckdb_cpp_init(void* loader) {
    reinterpret_cast<void (*)(void*)>(dlsym(OpenClientLibrary(), kEntryPointName))(loader);
}
