#include <algorithm>
#include <ctime>
#include <random>

#include "base/check.h"
#include "base/codec.h"
#include "base/units.h"
#include "cli/blocking_request.h"
#include "cli/commands.h"
#include "cli/object_store_export.h"
#include "cli/object_store_options.h"
#include "object_store/object_key.h"
#include "object_store/store_marker.h"

namespace walwitness {
namespace {

constexpr size_t kConcurrentRequestCount = 32;
constexpr uint64_t kMaxCheckBytes = 1024 * kGiB;

struct CheckOptions {
  ObjectStoreOptions store;
  uint64_t total_bytes = kMiB;
  bool requires_unused = false;
};

/// Makes each kind of request that a log host makes, on temporary objects beside the marker.
class StoreCheck {
 public:
  StoreCheck(SystemLoop& loop, ObjectStore& store, uint64_t total_bytes)
      : loop_(loop),
        store_(store),
        key_prefix_(fmt::format("check-{:016x}-", loop.generate_random())),
        object_count_((total_bytes + kObjectGridBytes - 1) / kObjectGridBytes) {
    std::mt19937_64 random(loop.generate_random());
    const size_t object_bytes = total_bytes / object_count_;
    std::string content;
    while (content.size() < object_bytes + object_count_) content += view_as_bytes(random());
    content_ = Bytes(std::move(content)).slice(0, object_bytes + object_count_);
  }

  Status check_marker(bool requires_unused) {
    const Result<Bytes> object = run_request<Bytes>(
        loop_, [&](const auto& on_done) { store_.get_object(loop_, kStoreMarkerKey, on_done); });
    if (!object && object.error().code == ErrorCode::kNotFound) {
      fmt::print("{} belongs to no cluster yet\n", store_.get_url());
      return {};
    }
    RETURN_IF_ERROR(object);
    const Result<StoreMarker> marker = decode_store_marker(object->view());
    if (!marker) {
      return make_error(marker.error().code, "{}/{} {}", store_.get_url(), kStoreMarkerKey,
                        marker.error().message);
    }
    const std::string text = fmt::format("{} belongs to cluster_id={:016x}, with store_id={:016x}",
                                         store_.get_url(), marker->cluster_id, marker->store_id);
    if (requires_unused) {
      return make_error(ErrorCode::kAlreadyExists, "{}; another cluster needs an unused prefix",
                        text);
    }
    fmt::print("{}\n", text);
    return {};
  }

  Status check_requests() {
    const Status status = write_and_read_objects();
    const Status removal = run_for_each_object([&](size_t index, const Callback<void>& on_done) {
      store_.remove_object(loop_, get_key(index), on_done);
    });
    if (!removal) {
      fmt::print("objects {}/{}* may remain\n", store_.get_url(), key_prefix_);
    }
    return status ? removal : status;
  }

 private:
  using ObjectRequest = std::function<void(size_t index, const Callback<void>&)>;

  std::string get_key(size_t index) const { return key_prefix_ + std::to_string(index); }
  Bytes get_content(size_t index) const {
    return content_.slice(index, content_.size() - object_count_);
  }

  /// Starts no further request after an error, and returns the first.
  Status run_for_each_object(const ObjectRequest& start_request) {
    Status status;
    size_t pending_count = 0;
    for (size_t index = 0; pending_count > 0 || (status && index < object_count_); loop_.run()) {
      for (; status && index < object_count_ && pending_count < kConcurrentRequestCount; ++index) {
        ++pending_count;
        start_request(index, [&](const Status& result) {
          if (status) status = result;
          --pending_count;
          loop_.stop();
        });
      }
    }
    return status;
  }

  Status measure_requests(std::string_view operation, const ObjectRequest& start_request) {
    const TimePoint start_time = loop_.get_time();
    const std::clock_t start_cpu_time = std::clock();
    RETURN_IF_ERROR(run_for_each_object(start_request));
    const Duration duration = loop_.get_time() - start_time;
    const double cpu_seconds = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
    const uint64_t byte_count = object_count_ * get_content(0).size();
    fmt::print("{}: {} in {}", operation, format_size(byte_count), format_duration(duration));
    // Fewer objects measure the latency, and the start of threads and connections.
    if (object_count_ >= kConcurrentRequestCount) {
      fmt::print(", {:.0f} MB/s, {:.2f} CPU seconds per GB", 1e3 * byte_count / duration.count(),
                 1e9 * cpu_seconds / byte_count);
    }
    fmt::print("\n");
    return {};
  }

  Status write_and_read_objects() {
    RETURN_IF_ERROR(measure_requests("put", [&](size_t index, const Callback<void>& on_done) {
      store_.put_object(loop_, get_key(index), {get_content(index)}, PutMode::kReplace, on_done);
    }));
    RETURN_IF_ERROR(measure_requests("get", [&](size_t index, const Callback<void>& on_done) {
      store_.get_object(loop_, get_key(index), [this, index, on_done](const Result<Bytes>& object) {
        if (!object) return on_done(make_error(object.error()));
        if (object->view() == get_content(index).view()) return on_done({});
        on_done(make_error(ErrorCode::kCorruption, "object {} differs from what was stored",
                           get_key(index)));
      });
    }));
    RETURN_IF_ERROR(run_request<ObjectPage>(
        loop_, [&](const auto& on_done) { store_.list_objects(loop_, "", "", on_done); }));
    const Status creation = run_request<void>(loop_, [&](const auto& on_done) {
      store_.put_object(loop_, get_key(0), {Bytes("0")}, PutMode::kCreate, on_done);
    });
    if (!creation) return creation.error().code == ErrorCode::kAlreadyExists ? Status() : creation;
    fmt::print("the server ignores If-None-Match: give the store to one log host first\n");
    return {};
  }

  SystemLoop& loop_;
  ObjectStore& store_;
  const std::string key_prefix_;
  const size_t object_count_;
  /// Each object is a slice from another offset.
  Bytes content_;
};

Status run_check(const CheckOptions& options) {
  if (options.total_bytes == 0 || options.total_bytes > kMaxCheckBytes) {
    return make_error(ErrorCode::kInvalidArgument, "--size must be between 1 and {}",
                      format_size(kMaxCheckBytes));
  }
  ASSIGN_OR_RETURN(const auto loop, create_system_loop());
  ASSIGN_OR_RETURN(const auto store, open_optional_store(options.store));
  StoreCheck check(*loop, *store, options.total_bytes);
  RETURN_IF_ERROR(check.check_marker(options.requires_unused));
  RETURN_IF_ERROR(check.check_requests());
  fmt::print("put, get, list and remove work\n");
  return {};
}

void add_export_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand(
      "export", "Copy the log that one term has in the store to files, without a journal");
  const auto request = std::make_shared<TermExportRequest>();
  const auto store_options = std::make_shared<ObjectStoreOptions>();
  add_object_store_options(command, *store_options, "Store with the log")->required();
  command.add_option("--stream", request->stream, "Stream to export")->required();
  command.add_option("--term", request->term, "Term that wrote the log")->required();
  command.add_option("--output-directory", request->output_directory, "New or empty directory")
      ->required();
  command.add_option_function<uint64_t>(
      "--start-lsn", [request](uint64_t lsn) { request->start_lsn = Lsn{lsn}; },
      "First byte to export, in decimal (default: the start of the first object)");
  set_action(command, [request, store_options]() -> Status {
    ASSIGN_OR_RETURN(const auto loop, create_system_loop());
    ASSIGN_OR_RETURN(const auto store, open_optional_store(*store_options));
    return export_term(*loop, *store, *request);
  });
}

}  // namespace

void add_object_store_command(CLI::App& program) {
  CLI::App& group =
      *program.add_subcommand("object-store", "Test an object store, or export log from it");
  group.require_subcommand(1);
  add_export_command(group);
  CLI::App& command = *group.add_subcommand(
      "check", "Write, read, list and remove temporary objects, with a log host's client");
  const auto options = std::make_shared<CheckOptions>();
  add_object_store_options(command, options->store, "Store to test")->required();
  add_size_option(command, "--size", options->total_bytes,
                  "Bytes to write and read; from 512MiB on, the throughput is printed");
  command.add_flag("--require-unused", options->requires_unused,
                   "Fail if the store already belongs to a cluster");
  set_action(command, [options] { return run_check(*options); });
}

}  // namespace walwitness
