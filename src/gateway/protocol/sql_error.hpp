// Errors with PostgreSQL's SQLSTATE codes.
#pragma once

#include <format>
#include <stdexcept>
#include <string>
#include <string_view>

namespace splitplan {

/// The names are those of the appendix "PostgreSQL Error Codes".
namespace sqlstate {
inline constexpr std::string_view kProtocolViolation = "08P01";
inline constexpr std::string_view kFeatureNotSupported = "0A000";
inline constexpr std::string_view kDatetimeFieldOverflow = "22008";
inline constexpr std::string_view kCharacterNotInRepertoire = "22021";
inline constexpr std::string_view kInvalidParameterValue = "22023";
inline constexpr std::string_view kInvalidTextRepresentation = "22P02";
inline constexpr std::string_view kReadOnlySqlTransaction = "25006";
inline constexpr std::string_view kNoActiveSqlTransaction = "25P01";
inline constexpr std::string_view kInFailedSqlTransaction = "25P02";
inline constexpr std::string_view kInvalidSqlStatementName = "26000";
inline constexpr std::string_view kInvalidAuthorizationSpecification = "28000";
inline constexpr std::string_view kInvalidPassword = "28P01";
inline constexpr std::string_view kInvalidCursorName = "34000";
inline constexpr std::string_view kInvalidSavepointSpecification = "3B001";
inline constexpr std::string_view kInsufficientPrivilege = "42501";
inline constexpr std::string_view kStatementCompletionUnknown = "40003";
inline constexpr std::string_view kSyntaxError = "42601";
inline constexpr std::string_view kDuplicateCursor = "42P03";
inline constexpr std::string_view kDuplicatePreparedStatement = "42P05";
inline constexpr std::string_view kTooManyConnections = "53300";
inline constexpr std::string_view kProgramLimitExceeded = "54000";
inline constexpr std::string_view kObjectNotInPrerequisiteState = "55000";
inline constexpr std::string_view kQueryCanceled = "57014";
}  // namespace sqlstate

/// Drivers compare this message of PostgreSQL to decide to prepare a statement again.
inline constexpr std::string_view kChangedResultTypeMessage = "cached plan must not change result type";

class SqlError : public std::runtime_error {
public:
    /// `code` must have static storage.
    template <typename... Arguments>
    SqlError(std::string_view code, std::format_string<Arguments...> format, Arguments&&... arguments)
        : std::runtime_error(std::format(format, std::forward<Arguments>(arguments)...)), code_(code) {}

    /// Converts an error of DuckDB or the cluster. Exactly the retryable ones get a code of class 40.
    static SqlError Convert(const std::exception& exception);

    [[nodiscard]] std::string_view GetCode() const { return code_; }

private:
    std::string_view code_;
};

}  // namespace splitplan
