// The coordinator's AdminService.
#pragma once

#include "proto/admin.grpc.pb.h"
#include "query/token_registry.hpp"
#include "storage/database.hpp"

namespace splitplan {

/// Thread-safe.
class AdminService final : public proto::AdminService::Service {
public:
    AdminService(const proto::SecurityConfig& security, TokenRegistry& tokens, Database& database)
        : security_(security), tokens_(tokens), database_(database) {}

    grpc::Status CreateToken(grpc::ServerContext* context, const proto::CreateTokenRequest* request,
                             proto::CreateTokenResponse* response) override;
    grpc::Status UpdateToken(grpc::ServerContext* context, const proto::UpdateTokenRequest* request,
                             proto::TokenRecord* response) override;
    grpc::Status ListTokens(grpc::ServerContext* context, const proto::ListTokensRequest* request,
                            proto::ListTokensResponse* response) override;

private:
    grpc::Status HandleAdminCall(const grpc::ServerContext& context,
                                 const std::function<void(const Principal&)>& handler);

    const proto::SecurityConfig& security_;
    TokenRegistry& tokens_;
    Database& database_;
};

}  // namespace splitplan
