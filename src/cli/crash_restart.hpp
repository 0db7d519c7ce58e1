// Keeps a server available although a defect, such as one in a DuckDB function, can crash it.
#pragma once

namespace splitplan {

/// After this call, a fatal signal makes the process log its stack and execute its command line again, under the same
/// pid. Also gives new threads a guard area that no stack frame can step over. Call it before any file is opened or
/// thread started.
void EnableRestartAfterCrash();

/// Returns true if this process is such a restart. Call EnableRestartAfterCrash first.
bool IsCrashRestart();

}  // namespace splitplan
