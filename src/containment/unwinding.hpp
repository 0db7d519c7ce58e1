// Tells whether an exception can be thrown from a point at which the calling code may not expect one.
#pragma once

namespace splitplan {

/// Returns false if a function between the caller and the one whose stack frame holds `handler_address` is noexcept, as
/// destructors are. An exception would then terminate the process.
bool CanUnwindTo(const void* handler_address);

/// For code that jumps out of a cleanup: makes std::uncaught_exceptions() return 0 again.
void ForgetUncaughtExceptions();

}  // namespace splitplan
