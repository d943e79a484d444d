#pragma once

#include "object_store/s3/aws_settings.h"
#include "object_store/s3/http_client.h"

namespace walwitness::s3 {

/// Returns the credentials of the first source that is configured, in the order that
/// docs/object-store.md gives. Reads its files again. Blocks. Fails with kPermissionDenied.
Result<Credentials> fetch_credentials(const AwsSettings& settings, HttpClient& client,
                                      RequestMonitor& monitor);

}  // namespace walwitness::s3
