#include "containment/unwinding.hpp"

#include <cxxabi.h>
#include <unwind.h>

#include <cstdint>

namespace splitplan {
namespace {

// DWARF pointer encodings.
constexpr uint8_t kOmitted = 0xFF;
constexpr uint8_t kUleb128 = 0x01;

uintptr_t ReadUleb128(const uint8_t*& position) {
    uintptr_t value = 0;
    for (int shift = 0;; shift += 7) {
        value |= uintptr_t{*position & 0x7FU} << shift;
        if ((*position++ & 0x80U) == 0) {
            return value;
        }
    }
}

/// Reads a function's language-specific data area (Itanium C++ ABI), which omits the calls that must not throw.
bool ListsCallSite(const uint8_t* position, uintptr_t call_offset) {
    if (*position++ != kOmitted) {  // The landing pad base.
        return false;
    }
    if (*position++ != kOmitted) {  // The type table.
        ReadUleb128(position);
    }
    if (*position++ != kUleb128) {
        return false;
    }
    const uintptr_t table_bytes = ReadUleb128(position);
    for (const uint8_t* end = position + table_bytes; position < end;) {
        const uintptr_t start_offset = ReadUleb128(position);
        if (call_offset - start_offset < ReadUleb128(position)) {
            return true;
        }
        ReadUleb128(position);  // The landing pad.
        ReadUleb128(position);  // The action.
    }
    return false;
}

struct StackSearch {
    uintptr_t handler_address = 0;
    bool has_reached_handler = false;
};

_Unwind_Reason_Code VisitFrame(_Unwind_Context* frame, void* argument) {
    StackSearch& search = *static_cast<StackSearch*>(argument);
    search.has_reached_handler = _Unwind_GetCFA(frame) > search.handler_address;
    const auto* data_area = static_cast<const uint8_t*>(_Unwind_GetLanguageSpecificData(frame));
    const bool can_unwind =
        data_area == nullptr || ListsCallSite(data_area, _Unwind_GetIP(frame) - 1 - _Unwind_GetRegionStart(frame));
    return can_unwind && !search.has_reached_handler ? _URC_NO_REASON : _URC_END_OF_STACK;
}

}  // namespace

bool CanUnwindTo(const void* handler_address) {
    StackSearch search{.handler_address = reinterpret_cast<uintptr_t>(handler_address)};
    _Unwind_Backtrace(VisitFrame, &search);
    return search.has_reached_handler;
}

void ForgetUncaughtExceptions() {
    // The Itanium C++ ABI defines this layout.
    struct ExceptionGlobals {
        void* caught_exceptions;
        unsigned uncaught_count;
    };
    reinterpret_cast<ExceptionGlobals*>(abi::__cxa_get_globals())->uncaught_count = 0;
}

}  // namespace splitplan
