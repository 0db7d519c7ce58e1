// The simple and extended query protocols of an authenticated connection.
#pragma once

#include <map>

#include "gateway/parameter_binding.hpp"
#include "gateway/row_writer.hpp"

namespace splitplan {

/// Holds the prepared statements and portals. A cursor of DECLARE is a portal too. Not thread-safe.
class Session {
public:
    Session(MessageWriter& writer, SessionDatabase& database, SessionParameters& parameters, SessionControl& control);

    /// Answers `message`, with an ErrorResponse if it fails. `precedes_sync` says that the next message is a Sync.
    void HandleMessage(const FrontendMessage& message, bool precedes_sync);
    /// Also reports the parameters that have changed, and flushes the writer.
    void WriteReadyForQuery();

private:
    struct PreparedStatement {
        Statement statement;
        std::vector<uint32_t> parameter_oids;  ///< 0 until the client states the type or has been told it.
        std::optional<ResultColumns> columns;  ///< What the client has last been told.
        InferredTypes inferred_types;
    };

    struct Portal {
        std::shared_ptr<PreparedStatement> prepared;
        ParameterValues values;
        ValueFormats formats;
        std::shared_ptr<ResultCursor> cursor;  ///< Null until the query has started.
        std::optional<ResultColumns> columns;  ///< What the client expects.
        bool has_hold = false;
        bool is_committed = false;  ///< Whether it has outlived its transaction.
        bool has_run = false;
    };

    /// The arguments of one execution of a portal.
    struct Execution {
        Portal& portal;
        const Statement& statement;
        uint64_t max_row_count = UINT64_MAX;
        bool is_last_in_batch = false;
        bool describes_rows = false;  ///< As in the simple protocol.
    };

    void Handle(const QueryMessage& message);
    void Handle(const ParseMessage& message);
    void Handle(const BindMessage& message);
    void Handle(const DescribeMessage& message);
    void Handle(const ExecuteMessage& message);
    void Handle(const CloseMessage& message);
    void Handle(const SyncMessage& message);
    void Handle(const FlushMessage& message) { writer_.Flush(); }
    template <typename IgnoredMessage>
    void Handle(const IgnoredMessage& message) {}

    void DescribeStatement(PreparedStatement& prepared);
    void DescribePortal(Portal& portal);

    void RunPortal(const Execution& execution);
    /// Each returns the tag of CommandComplete, or nullopt if it has written another last message.
    using Tag = std::optional<std::string>;
    Tag RunCommand(const EmptyCommand& command, const Execution& execution);
    Tag RunCommand(const QueryCommand& command, const Execution& execution);
    Tag RunCommand(const BeginCommand& command, const Execution& execution);
    Tag RunCommand(const EndCommand& command, const Execution& execution);
    Tag RunCommand(const SavepointCommand& command, const Execution& execution);
    Tag RunCommand(const SetCommand& command, const Execution& execution);
    Tag RunCommand(const DeclareCommand& command, const Execution& execution);
    Tag RunCommand(const FetchCommand& command, const Execution& execution);
    Tag RunCommand(const CloseCommand& command, const Execution& execution);
    Tag RunCommand(const DeallocateCommand& command, const Execution& execution);
    Tag RunCommand(const DiscardCommand& command, const Execution& execution);
    Tag RunCommand(const CopyOutCommand& command, const Execution& execution);

    /// Also closes the portals of the transaction.
    void EndTransaction(bool commits);
    void RecoverFromError();
    void RequireUsableTransaction(const Statement& statement) const;
    void AddPortal(const std::string& name, std::shared_ptr<Portal> portal);
    [[nodiscard]] std::shared_ptr<Portal> GetPortal(const std::string& name) const;
    [[nodiscard]] std::shared_ptr<Portal> GetDeclaredCursor(const std::string& name) const;
    [[nodiscard]] std::shared_ptr<PreparedStatement> GetStatement(const std::string& name) const;

    MessageWriter& writer_;
    SessionDatabase& database_;
    SessionParameters& parameters_;
    SessionControl& control_;
    TransactionBlock transaction_;
    QueryRunner runner_;
    RowWriter row_writer_;
    std::map<std::string, std::shared_ptr<PreparedStatement>> statements_;
    std::map<std::string, std::shared_ptr<Portal>> portals_;
    bool precedes_sync_ = false;
    bool skips_to_sync_ = false;  ///< After an error in the extended protocol.
};

}  // namespace splitplan
