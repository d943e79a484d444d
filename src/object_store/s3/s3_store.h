#pragma once

#include "object_store/blocking_store.h"
#include "object_store/s3/aws_settings.h"

namespace walwitness::s3 {

/// Keeps each object at PREFIX/KEY in a bucket. A request is repeated up to three times after a
/// transient error, and after a refusal if other credentials have become available.
std::unique_ptr<BlockingStore> create_s3_store(const StoreUrl& url, AwsSettings settings,
                                               size_t max_page_object_count);

}  // namespace walwitness::s3
