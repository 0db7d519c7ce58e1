// A client's creation of a materialized view or a key index.
#pragma once

#include <functional>

#include "proto/view.pb.h"
#include "rpc/channel.hpp"

namespace splitplan {

struct ViewCreationListener {
    /// Is called several times a second during the build, and ends it by throwing. Background maintenance continues it.
    std::function<void()> check_interrupt = [] {};
    std::function<void(const proto::ViewDescription& view)> report_progress = [](const auto& /*view*/) {};
};

/// Returns once the view covers the rows that its table had at the call. It obtains the lease of `request`.
proto::ViewDescription CreateAndBuildView(ClusterConnection& connection, const proto::CreateViewRequest& request,
                                          const ViewCreationListener& listener);

/// Returns the snapshot_id of the commit.
uint64_t DropNamedView(ClusterConnection& connection, const std::string& name);

/// Repeats `call` a few times after the retryable errors that a failover does not handle.
void CallWithRetries(const std::function<void()>& call);

}  // namespace splitplan
