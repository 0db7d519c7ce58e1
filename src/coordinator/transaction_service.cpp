#include "coordinator/transaction_service.hpp"

#include "coordinator/snapshot_selection.hpp"
#include "rpc/status.hpp"

namespace splitplan {

grpc::Status TransactionService::ApplyStatement(grpc::ServerContext* context,
                                                const proto::ApplyStatementRequest* request,
                                                proto::WriteResult* response) {
    return HandleCall([&] {
        const Principal principal = tokens_.AuthenticateUser(*context);
        CheckClientVersions(request->session());
        const auto snapshot =
            SelectSnapshot(database_, request->snapshot(), request->session(), principal.user).snapshot;
        *response = writer_.RunStatement({.principal = principal, .context = *context, .snapshot = snapshot},
                                         request->statement());
    });
}

grpc::Status TransactionService::CommitTransaction(grpc::ServerContext* context,
                                                   const proto::CommitTransactionRequest* request,
                                                   proto::WriteResult* response) {
    return HandleCall(
        [&] { *response = writer_.CommitTransaction(tokens_.AuthenticateUser(*context), *context, *request); });
}

}  // namespace splitplan
