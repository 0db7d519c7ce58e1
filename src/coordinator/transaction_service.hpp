// The coordinator's TransactionService.
#pragma once

#include "proto/transaction.grpc.pb.h"
#include "query/token_registry.hpp"
#include "write/sql/sql_writer.hpp"

namespace splitplan {

/// Thread-safe.
class TransactionService final : public proto::TransactionService::Service {
public:
    TransactionService(TokenRegistry& tokens, Database& database, SqlWriter& writer)
        : tokens_(tokens), database_(database), writer_(writer) {}

    grpc::Status ApplyStatement(grpc::ServerContext* context, const proto::ApplyStatementRequest* request,
                                proto::WriteResult* response) override;
    grpc::Status CommitTransaction(grpc::ServerContext* context, const proto::CommitTransactionRequest* request,
                                   proto::WriteResult* response) override;

private:
    TokenRegistry& tokens_;
    Database& database_;
    SqlWriter& writer_;
};

}  // namespace splitplan
