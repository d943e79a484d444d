#pragma once

#include "object_store/s3/aws_settings.h"
#include "object_store/threaded_store.h"

namespace walwitness {

struct ObjectStoreOptions {
  /// s3://BUCKET/PREFIX or file:///PATH.
  std::string url;
  /// For an S3 server other than AWS's.
  std::string endpoint;
  /// The source of AWS's variables; see get_process_environment.
  s3::Environment environment;
  /// The default depends on the kind of store.
  std::optional<Duration> progress_timeout;
  size_t max_page_object_count = 1000;
  /// Optional. Runs first on each of the store's threads.
  Task on_thread_start;
};

/// Fails only for invalid options or AWS settings. Sends no request, needs no credentials, and does
/// not access the store's directory, so it succeeds while the store is down.
Result<std::unique_ptr<ThreadedStore>> open_object_store(const ObjectStoreOptions& options);

}  // namespace walwitness
