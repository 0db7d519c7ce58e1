// The X.509 certificates of a deployment. All keys are ECDSA P-256.
#pragma once

#include <string>
#include <vector>

#include "proto/cluster.pb.h"

namespace splitplan {

proto::Credentials CreateCertificateAuthority();

/// Returns server and client credentials for `names`, each a DNS name or an IP address.
proto::Credentials IssueHostCredentials(const proto::Credentials& authority, const std::vector<std::string>& names);

}  // namespace splitplan
