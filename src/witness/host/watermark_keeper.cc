#include "witness/host/watermark_keeper.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/file_removal.h"
#include "base/logging.h"
#include "journal/watermark_file.h"
#include "registry/schema.h"

namespace walwitness {
namespace {

/// How long a start waits for the other log hosts, which may be starting too.
constexpr Duration kQuorumTimeout = std::chrono::seconds(3);
constexpr Duration kPollDelay = std::chrono::milliseconds(50);

/// Returns the watermark of each of `directories`, or one without an incarnation. A directory that
/// `record` does not list takes that of its position, unless another directory has that one.
std::vector<Watermark> match_watermarks(ShutdownRecord record,
                                        const std::vector<std::string>& directories) {
  std::vector<std::string>& paths = record.data_directories;
  paths.resize(record.watermarks.size());
  std::vector<Watermark> watermarks;
  for (const std::string& directory : directories) {
    size_t index = std::ranges::find(paths, directory) - paths.begin();
    if (const size_t position = watermarks.size();
        index == paths.size() && position < paths.size() &&
        std::ranges::count(directories, paths[position]) == 0) {
      index = position;
    }
    watermarks.push_back(index < paths.size() ? record.watermarks[index] : Watermark{});
  }
  return watermarks;
}

}  // namespace

WatermarkKeeper::WatermarkKeeper(EventLoop& loop, Registry* registry, MarkService& marks,
                                 const WitnessOptions& options)
    : loop_(loop),
      registry_(registry),
      marks_(marks),
      options_(options),
      key_(kShutdownKeyPrefix + options.name),
      retry_timer_(loop.create_timer([this] { read_record(); })) {}

std::string WatermarkKeeper::get_watermark_path(size_t device_index) const {
  if (options_.runtime_directory.empty()) return {};
  const std::string& directory = options_.data_directories.at(device_index);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(directory.data()), directory.size(), digest.data());
  return fmt::format("{}/watermark-{:02x}", options_.runtime_directory,
                     fmt::join(digest.begin(), digest.begin() + 16, ""));
}

bool WatermarkKeeper::has_all_files() const {
  if (options_.runtime_directory.empty()) return false;
  for (size_t index = 0; index < options_.data_directories.size(); ++index) {
    const std::string path = get_watermark_path(index);
    if (!loop_.get_file_system().open_file(path, {.read_only = true})) return false;
    // A refused start leaves a file without a watermark, and may not have taken the record.
    const auto file = journal::WatermarkFile::open(loop_.get_file_system(), path);
    if (!file || !file->load()) return false;
  }
  return true;
}

Status WatermarkKeeper::remove_files() const {
  if (options_.runtime_directory.empty()) return {};
  for (size_t index = 0; index < options_.data_directories.size(); ++index) {
    RETURN_IF_ERROR(remove_file_if_present(loop_.get_file_system(), get_watermark_path(index)));
  }
  return {};
}

void WatermarkKeeper::take_watermarks(std::function<void(std::vector<Watermark>)> on_done) {
  on_taken_ = std::move(on_done);
  if (registry_ && !has_all_files()) return read_record();
  loop_.post(lifetime_.guard([this] { on_taken_({}); }));
}

void WatermarkKeeper::read_record() {
  registry_->read(key_, Registry::Match::kKey,
                  lifetime_.guard([this](const Result<std::vector<RegistryEntry>>& entries) {
                    if (!entries) return retry_read(entries.error());
                    if (entries->empty()) return on_taken_({});
                    delete_record(entries->front());
                  }));
}

/// Only a deletion that is known to be this process's own makes the watermarks trustworthy.
void WatermarkKeeper::delete_record(const RegistryEntry& entry) {
  if (!decode_rollback_reason(entry).empty()) return on_taken_({});
  const Result<ShutdownRecord> record = decode_record<ShutdownRecord>(entry.value);
  if (!record) log_warning("ignoring {}: {}", key_, record.error());
  const RegistryMark mark{.subject = get_shutdown_subject(options_.name),
                          .claimed_term = Term{static_cast<uint64_t>(entry.revision)},
                          .attempt_id = loop_.generate_random() | 1};
  registry_->write({.key = key_, .expected_revision = entry.revision},
                   lifetime_.guard([=, this](const Result<int64_t>& deletion) {
                     if (!deletion) return retry_read(deletion.error());
                     if (!record) return on_taken_({});
                     mark_record_used(mark, match_watermarks(*record, options_.data_directories),
                                      loop_.get_time() + kQuorumTimeout);
                   }));
}

void WatermarkKeeper::mark_record_used(const RegistryMark& mark,
                                       const std::vector<Watermark>& watermarks,
                                       TimePoint deadline) {
  auto on_polled = [=, this](const Status& status) {
    if (status) return on_taken_(watermarks);
    if (status.error().code == ErrorCode::kUnavailable && loop_.get_time() < deadline) {
      poll_timer_ = loop_.create_timer([=, this] { mark_record_used(mark, watermarks, deadline); });
      return poll_timer_->start(kPollDelay);
    }
    log_warning("starting with a new incarnation, because {} may have been used before: {}", key_,
                status.error());
    on_taken_({});
  };
  marks_.poll_hosts({mark, /*should_store=*/true}, "", lifetime_.guard(on_polled));
}

void WatermarkKeeper::retry_read(const Error& error) {
  log_warning("waiting for the registry, to take {}: {}", key_, error);
  retry_timer_->start(std::chrono::milliseconds(500));
}

void WatermarkKeeper::save_watermarks(std::vector<Watermark> watermarks, Callback<void> on_done) {
  if (!registry_) return loop_.post(lifetime_.guard([on_done] { on_done({}); }));
  const RegistryWrite request{
      key_, encode_record(ShutdownRecord{std::move(watermarks), {}, options_.data_directories})};
  registry_->read(
      key_, Registry::Match::kKey, lifetime_.guard([this, request, on_done](const auto& entries) {
        if (!entries) return on_done(make_error(entries.error()));
        const std::string reason = entries->empty() ? "" : decode_rollback_reason(entries->front());
        if (!reason.empty()) {
          log_warning("not saving the watermarks: {}", describe_rollback(reason));
          return on_done({});
        }
        if (const Status removed = remove_files(); !removed) return on_done(removed);
        registry_->write(request, lifetime_.guard([on_done](const Result<int64_t>& revision) {
          on_done(revision ? Status() : Status(make_error(revision.error())));
        }));
      }));
}

}  // namespace walwitness
