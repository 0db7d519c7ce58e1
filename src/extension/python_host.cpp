#include "extension/python_host.hpp"

#include "base/error.hpp"

// Python's C API. The symbols are null in any other process.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] int Py_IsInitialized();
[[gnu::weak]] int PyGILState_Ensure();
[[gnu::weak]] void PyGILState_Release(int state);
[[gnu::weak]] int PyRun_SimpleString(const char* source);
}
// NOLINTEND(readability-identifier-naming)

namespace splitplan {
namespace {

/// It runs in `__main__`, so it must neither define nor read a variable.
constexpr const char* kWorkaroundCommand =
    "if '_duckdb' in __import__('sys').modules: __import__('builtins').exec(r'''"
#include "decimal_correction.inc"
    "''', {'__name__': 'splitplan_decimal_correction'}); __import__('builtins').exec(r'''"
#include "read_csv_method.inc"
    "''', {'__name__': 'splitplan_read_csv_method'})";

}  // namespace

void ApplyPythonWorkarounds() {
    if (Py_IsInitialized == nullptr || Py_IsInitialized() == 0) {
        return;
    }
    const int lock_state = PyGILState_Ensure();
    const int status = PyRun_SimpleString(kWorkaroundCommand);
    PyGILState_Release(lock_state);
    if (status != 0) {
        throw Error(ErrorCode::kUnsupported,
                    "cannot apply the workarounds for Decimal and read_csv in this Python interpreter");
    }
}

}  // namespace splitplan
