// Waiting for a condition that has no notification, such as the state of another process.
#pragma once

#include <chrono>
#include <functional>

namespace splitplan {

/// Evaluates `condition` at growing intervals. Returns false if it is still false after `timeout`.
bool WaitUntil(const std::function<bool()>& condition, std::chrono::steady_clock::duration timeout);

}  // namespace splitplan
