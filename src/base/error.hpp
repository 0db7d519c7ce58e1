// The table of error codes and the exception that carries one.
#pragma once

#include <cstdint>
#include <format>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

namespace splitplan {

// Columns: enumerator, name, whether the caller can retry.
#define SPLITPLAN_ERROR_CODES(ENTRY)                                \
    ENTRY(kInternal, "INTERNAL", false)                             \
    ENTRY(kInvalidArgument, "INVALID_ARGUMENT", false)              \
    ENTRY(kInvalidInput, "INVALID_INPUT", false)                    \
    ENTRY(kInvalidPlan, "INVALID_PLAN", false)                      \
    ENTRY(kInvalidBatch, "INVALID_BATCH", false)                    \
    ENTRY(kQueryFailed, "QUERY_FAILED", false)                      \
    ENTRY(kUnsupported, "UNSUPPORTED", false)                       \
    ENTRY(kUnauthenticated, "UNAUTHENTICATED", false)               \
    ENTRY(kPermissionDenied, "PERMISSION_DENIED", false)            \
    ENTRY(kVersionMismatch, "VERSION_MISMATCH", false)              \
    ENTRY(kTableNotFound, "TABLE_NOT_FOUND", false)                 \
    ENTRY(kSchemaMismatch, "SCHEMA_MISMATCH", false)                \
    ENTRY(kSnapshotNotFound, "SNAPSHOT_NOT_FOUND", false)           \
    ENTRY(kBatchIdReused, "BATCH_ID_REUSED", false)                 \
    ENTRY(kObjectNotFound, "OBJECT_NOT_FOUND", false)               \
    ENTRY(kCorruptObject, "CORRUPT_OBJECT", false)                  \
    ENTRY(kLimitExceeded, "LIMIT_EXCEEDED", false)                  \
    ENTRY(kDownloadLimitExceeded, "DOWNLOAD_LIMIT_EXCEEDED", false) \
    ENTRY(kUploadPolicyViolation, "UPLOAD_POLICY_VIOLATION", false) \
    ENTRY(kCancelled, "CANCELLED", false)                           \
    ENTRY(kUnavailable, "UNAVAILABLE", true)                        \
    ENTRY(kOverloaded, "OVERLOADED", true)                          \
    ENTRY(kSchemaChanged, "SCHEMA_CHANGED", true)                   \
    ENTRY(kSnapshotExpired, "SNAPSHOT_EXPIRED", true)               \
    ENTRY(kLeaseExpired, "LEASE_EXPIRED", true)                     \
    ENTRY(kUnitLost, "UNIT_LOST", true)                             \
    ENTRY(kWorkersCrashed, "WORKERS_CRASHED", true)                 \
    ENTRY(kCommitConflict, "COMMIT_CONFLICT", true)                 \
    ENTRY(kCommitResultUnknown, "COMMIT_RESULT_UNKNOWN", true)

enum class ErrorCode : uint8_t {
#define SPLITPLAN_ENUMERATOR(enumerator, name, is_retryable) enumerator,
    SPLITPLAN_ERROR_CODES(SPLITPLAN_ENUMERATOR)
#undef SPLITPLAN_ENUMERATOR
};

/// `what()` is "NAME: message" or "NAME (retryable): message", which is also the wire format.
class Error : public std::runtime_error {
public:
    template <typename... Arguments>
    Error(ErrorCode code, std::format_string<Arguments...> format, Arguments&&... arguments)
        : std::runtime_error(FormatPrefix(code) + std::format(format, std::forward<Arguments>(arguments)...)),
          code_(code) {}

    /// Inverts `what()`. Returns nullopt if `text` does not start with an error code's prefix.
    static std::optional<Error> Parse(std::string_view text);

    [[nodiscard]] ErrorCode GetCode() const { return code_; }
    [[nodiscard]] std::string_view GetCodeName() const;
    [[nodiscard]] bool IsRetryable() const;
    /// Returns the message without its prefix.
    [[nodiscard]] std::string_view GetMessage() const;

private:
    static std::string FormatPrefix(ErrorCode code);

    ErrorCode code_;
};

}  // namespace splitplan
