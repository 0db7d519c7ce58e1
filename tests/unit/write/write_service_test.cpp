#include "write/write_service.hpp"

#include <duckdb/common/string_util.hpp>

#include "ingest/write_client.hpp"
#include "rpc/server.hpp"
#include "unit/storage/database_fixture.hpp"

namespace splitplan {
namespace {

struct WriteServiceTest : DatabaseFixture {
    [[nodiscard]] proto::NodeConfig MakeConfig() const {
        proto::NodeConfig result;
        result.set_data_directory(testing::TempDir());
        result.mutable_security()->set_token_secret(GenerateRandomId());
        *result.mutable_catalog() = server.GetConfig();
        return result;
    }

    static proto::CommitRequest MakeCreateRequest(const std::string& type) {
        proto::CommitRequest request;
        request.set_batch_id(GenerateRandomId());
        request.mutable_table()->set_name("t");
        proto::ColumnSchema& column = *request.mutable_table()->add_columns();
        column.set_column_id(1);
        column.set_name("b");
        column.set_type(type);
        return request;
    }

    ReservedPort port;
    proto::NodeConfig config = MakeConfig();
    TokenRegistry tokens{config, server.GetChannels(), store};
    NodeDirectory directory{config.catalog(), server.GetChannels(), NodeRole::kWorker};
    WorkerPool pool{{.get_membership = [this] { return directory.ListNodes(); }}, SchedulerClock::now()};
    BatchStorage result_storage{testing::TempDir(), UINT64_MAX};
    QueryLimits limits;
    WorkerAccess workers{.directory = directory, .queries = {limits, pool, server.GetChannels(), result_storage}};
    std::unique_ptr<grpc::Service> service =
        CreateWriteService(config, tokens, node.database, store, workers, node.committer);
    std::unique_ptr<grpc::Server> client_server =
        StartClientServer(port.GetAddress(), config.security(), {service.get()});
    ClusterConnection connection{{.endpoints = port.GetAddress(), .token = SignToken(kRootTokenId, config.security())}};
};

TEST_F(WriteServiceTest, RefusesColumnTypesThatClientsCannotRead) {
    node.AppendRows("a", 1);
    const std::map<std::string, ErrorCode> expected_codes{
        {"NO_SUCH_TYPE", ErrorCode::kInvalidArgument},
        {"INTEGER, c INTEGER", ErrorCode::kInvalidArgument},
        {"INTERVAL", ErrorCode::kUnsupported},
        {"INTEGER" + duckdb::StringUtil::Repeat("[]", 30000), ErrorCode::kInvalidArgument},
        {std::string(70000, 'x'), ErrorCode::kLimitExceeded}};
    for (const auto& [type, code] : expected_codes) {
        const proto::CommitRequest creation = MakeCreateRequest(type);
        EXPECT_THAT([&] { WriteTransaction(connection, "t").Commit(creation); }, ThrowsErrorCode(code));
        proto::AddColumnRequest addition;
        addition.set_table_name("t");
        addition.set_batch_id("b");
        *addition.mutable_column() = creation.table().columns(0);
        EXPECT_THAT([&] { CallCoordinator(connection, &WriteStub::AddColumn, addition); }, ThrowsErrorCode(code));
    }
    EXPECT_EQ(node.database.PinHead()->GetId(), 1);
}

TEST_F(WriteServiceTest, CommandHasNoEffectAfterItsLeaseHasEnded) {
    node.AppendRows("a", 1);
    node.AppendRows("b", 1);
    ClientLease lease(connection);
    lease.EndLease();
    proto::DropTableRequest drop;
    drop.set_table_name("t");
    drop.set_batch_id("drop");
    drop.set_lease_id(lease.GetLease().lease_id());
    EXPECT_THAT([&] { lease.SendRequest(&WriteStub::DropTable, drop); }, ThrowsErrorCode(ErrorCode::kLeaseExpired));
    proto::CollectGarbageRequest collection;
    collection.set_retention_seconds(0);
    collection.set_lease_id(lease.GetLease().lease_id());
    EXPECT_THAT([&] { lease.SendRequest(&WriteStub::CollectGarbage, collection); },
                ThrowsErrorCode(ErrorCode::kLeaseExpired));
    EXPECT_EQ(node.database.GetCatalog().ReadHorizon(), 0);

    EXPECT_EQ(CallWithLease(connection, &WriteStub::CollectGarbage, collection).horizon_snapshot_id(), 2);
    EXPECT_EQ(CallWithLease(connection, &WriteStub::DropTable, drop).snapshot_id(), 3);
}

TEST_F(WriteServiceTest, RefusedCommitEndsItsLease) {
    const auto writers = node.database.GetCatalog().ListWriters();
    EXPECT_THAT([&] { WriteTransaction(connection, "t").Commit(MakeCreateRequest("INTERVAL")); },
                ThrowsErrorCode(ErrorCode::kUnsupported));
    EXPECT_EQ(node.database.GetCatalog().ListWriters(), writers);
}

TEST_F(WriteServiceTest, ClientRepeatsOverloadedCommitUnderItsLease) {
    store.FailNextPut(ErrorCode::kOverloaded);
    EXPECT_EQ(WriteTransaction(connection, "t").Commit(MakeCreateRequest("INTEGER")).snapshot_id(), 1);
}

TEST_F(WriteServiceTest, RefusesLeaseOfAnotherUserAndEndedLease) {
    proto::CommitRequest request = MakeCreateRequest("INTEGER");
    request.mutable_lease()->set_lease_id(node.PrepareAppend("a", 1).identity.lease_id);
    for (const ErrorCode code : {ErrorCode::kPermissionDenied, ErrorCode::kLeaseExpired}) {
        EXPECT_THAT([&] { CallCoordinator(connection, &WriteStub::RenewWrite, request.lease()); },
                    ThrowsErrorCode(code));
        EXPECT_THAT([&] { CallCoordinator(connection, &WriteStub::Commit, request); }, ThrowsErrorCode(code));
        node.client.RevokeLease(request.lease().lease_id());
    }
}

}  // namespace
}  // namespace splitplan
