#include "cli/object_store_options.h"

#include "program/thread_scheduling.h"

namespace walwitness {

CLI::Option* add_object_store_options(CLI::App& command, ObjectStoreOptions& options,
                                      const std::string& description) {
  const auto check_url = [](const std::string& text) {
    const Result<StoreUrl> url = parse_store_url(text);
    return url ? "" : url.error().message;
  };
  CLI::Option* option = command
                            .add_option("--object-store", options.url,
                                        description + ": s3://BUCKET/PREFIX or file:///PATH")
                            ->check(check_url);
  command.add_option("--object-store-endpoint", options.endpoint,
                     "URL of an S3 server other than AWS's");
  return option;
}

Result<std::unique_ptr<ThreadedStore>> open_optional_store(ObjectStoreOptions options) {
  if (options.url.empty()) {
    if (options.endpoint.empty()) return nullptr;
    return make_error(ErrorCode::kInvalidArgument, "--object-store-endpoint needs --object-store");
  }
  options.environment = s3::get_process_environment();
  options.on_thread_start = request_batch_scheduling;
  return open_object_store(options);
}

}  // namespace walwitness
