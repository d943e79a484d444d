#include "object_store/open_store.h"

#include "base/check.h"
#include "object_store/directory_store.h"
#include "object_store/s3/s3_store.h"

namespace walwitness {
namespace {

/// AWS advises one connection per 85 MB/s, so these carry 4 GB/s in each direction.
constexpr size_t kS3ThreadCount = 48;
constexpr Duration kS3ProgressTimeout = std::chrono::seconds(20);
/// An fsync shows no progress. With these values, concurrent ones of 16 MiB each end in time on a
/// file system that writes 5 MB/s.
constexpr size_t kDirectoryThreadCount = 16;
constexpr Duration kDirectoryProgressTimeout = std::chrono::seconds(60);
/// Removals come in bursts of hundreds, and each can compute in the kernel for a millisecond.
constexpr size_t kDirectoryRemovalThreadCount = 2;

}  // namespace

Result<std::unique_ptr<ThreadedStore>> open_object_store(const ObjectStoreOptions& options) {
  ASSIGN_OR_RETURN(const StoreUrl url, parse_store_url(options.url));
  const auto create_store = [&](std::unique_ptr<BlockingStore> store, size_t thread_count,
                                size_t removal_thread_count, Duration default_timeout) {
    return std::make_unique<ThreadedStore>(
        std::move(store), ThreadedStore::Options{url.format_url(), thread_count,
                                                 options.progress_timeout.value_or(default_timeout),
                                                 options.on_thread_start, removal_thread_count});
  };
  if (!url.bucket.empty()) {
    ASSIGN_OR_RETURN(s3::AwsSettings settings,
                     s3::load_aws_settings(options.environment, options.endpoint));
    return create_store(
        s3::create_s3_store(url, std::move(settings), options.max_page_object_count),
        kS3ThreadCount, kS3ThreadCount, kS3ProgressTimeout);
  }
  if (!options.endpoint.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--object-store-endpoint applies only to an s3:// store, not to {}",
                      url.format_url());
  }
  return create_store(create_directory_store(url.path, options.max_page_object_count),
                      kDirectoryThreadCount, kDirectoryRemovalThreadCount,
                      kDirectoryProgressTimeout);
}

}  // namespace walwitness
