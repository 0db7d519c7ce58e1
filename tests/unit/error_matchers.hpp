// GoogleMock matchers for splitplan errors.
#pragma once

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace splitplan {

/// Matches a callable that throws an Error with `code`.
inline auto ThrowsErrorCode(ErrorCode code) { return testing::Throws<Error>(testing::Property(&Error::GetCode, code)); }

}  // namespace splitplan
