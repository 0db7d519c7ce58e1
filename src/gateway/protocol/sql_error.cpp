#include "gateway/protocol/sql_error.hpp"

#include <duckdb/common/error_data.hpp>

#include "base/error.hpp"

namespace splitplan {
namespace {

std::string_view GetDuckDbErrorState(duckdb::ExceptionType type, std::string_view message) {
    using enum duckdb::ExceptionType;
    switch (type) {
        case PARSER:
        case SYNTAX:
            return sqlstate::kSyntaxError;
        case CATALOG:
            if (message.find("already exists") != std::string_view::npos) {
                return "42P07";
            }
            return message.find("Table with name") != std::string_view::npos ? "42P01" : "42704";
        case BINDER:
        case PARAMETER_NOT_RESOLVED:
        case PARAMETER_NOT_ALLOWED:
        case MISMATCH_TYPE:
        case INVALID_TYPE:
            return "42000";
        case CONVERSION:
            return sqlstate::kInvalidTextRepresentation;
        case OUT_OF_RANGE:
        case DECIMAL:
            return "22003";
        case DIVIDE_BY_ZERO:
            return "22012";
        case INVALID_INPUT:
        case INVALID_CONFIGURATION:
        case SEQUENCE:
            return "22000";
        case CONSTRAINT:
            return "23000";
        case TRANSACTION:
            return "25000";
        case DEPENDENCY:
            return "2BP01";
        case NOT_IMPLEMENTED:
        case MISSING_EXTENSION:
        case AUTOLOAD:
            return sqlstate::kFeatureNotSupported;
        case PERMISSION:
            return sqlstate::kInsufficientPrivilege;
        case OUT_OF_MEMORY:
            return "53200";
        case INTERRUPT:
            return sqlstate::kQueryCanceled;
        case IO:
            return "58030";
        default:
            return "XX000";
    }
}

std::string_view GetClusterErrorState(const Error& error) {
    using enum ErrorCode;
    if (error.IsRetryable()) {
        return error.GetCode() == kCommitResultUnknown ? sqlstate::kStatementCompletionUnknown : "40001";
    }
    switch (error.GetCode()) {
        case kQueryFailed: {  // Its message is that of DuckDB on a worker.
            const std::string_view message = error.GetMessage();
            const auto type =
                duckdb::Exception::StringToExceptionType(std::string(message.substr(0, message.find(" Error: "))));
            return type == duckdb::ExceptionType::INVALID ? "22000" : GetDuckDbErrorState(type, message);
        }
        case kInvalidArgument:
        case kSnapshotNotFound:
        case kBatchIdReused:
            return sqlstate::kInvalidParameterValue;
        case kInvalidInput:
            return "22000";
        case kUnsupported:
        case kVersionMismatch:
            return sqlstate::kFeatureNotSupported;
        case kUnauthenticated:
            return sqlstate::kInvalidPassword;
        case kPermissionDenied:
        case kUploadPolicyViolation:
            return sqlstate::kInsufficientPrivilege;
        case kTableNotFound:
            return "42P01";
        case kSchemaMismatch:
            return "42804";
        case kLimitExceeded:
        case kDownloadLimitExceeded:
            return sqlstate::kProgramLimitExceeded;
        case kCancelled:
            return sqlstate::kQueryCanceled;
        case kObjectNotFound:
        case kCorruptObject:
            return "XX001";
        default:
            return "XX000";
    }
}

}  // namespace

SqlError SqlError::Convert(const std::exception& exception) {
    if (const auto* error = dynamic_cast<const SqlError*>(&exception)) {
        return *error;
    }
    const duckdb::ErrorData error(exception);
    std::string_view message = error.RawMessage();
    if (constexpr std::string_view kCommitPrefix = "Failed to commit: "; message.starts_with(kCommitPrefix)) {
        message.remove_prefix(kCommitPrefix.size());
    }
    if (const auto cause = Error::Parse(message)) {
        return {GetClusterErrorState(*cause), "{}", message};
    }
    return {GetDuckDbErrorState(error.Type(), message), "{}", error.Message()};
}

}  // namespace splitplan
