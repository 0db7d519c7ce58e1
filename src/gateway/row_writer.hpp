// Sends the description and the rows of a result.
#pragma once

#include "gateway/engine/query_runner.hpp"
#include "gateway/protocol/frontend_messages.hpp"
#include "gateway/protocol/message_writer.hpp"
#include "gateway/types/value_encoder.hpp"

namespace splitplan {

class RowWriter {
public:
    RowWriter(MessageWriter& writer, SessionDatabase& database, const SessionControl& control)
        : writer_(writer), database_(database), control_(control) {}

    /// Writes NoData if `columns` is nullopt.
    void WriteDescription(const std::optional<ResultColumns>& columns, const ValueFormats& formats);

    /// Writes DataRow messages with the types of `columns`, which the client expects. Returns their number. Throws
    /// kChangedResultTypeMessage if those types cannot hold the values.
    uint64_t WriteRows(ResultCursor& cursor, const ResultColumns& columns, const ValueFormats& formats,
                       uint64_t max_row_count);

    /// Writes the messages from CopyOutResponse to CopyDone. Returns the number of rows.
    uint64_t WriteCopyRows(ResultCursor& cursor, const CopyOutCommand& command);

private:
    using Encoders = std::vector<ValueEncoder>;

    template <typename Function>
    uint64_t VisitRows(ResultCursor& cursor, const duckdb::vector<duckdb::LogicalType>& types,
                       const ValueFormats& formats, uint64_t max_row_count, const Function& write_row);

    MessageWriter& writer_;
    SessionDatabase& database_;
    const SessionControl& control_;
};

}  // namespace splitplan
