#include "witness/watermark_keeper.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <array>

#include "base/check.h"
#include "base/file_removal.h"
#include "base/logging.h"
#include "registry/schema.h"

namespace walwitness {

WatermarkKeeper::WatermarkKeeper(EventLoop& loop, Registry* registry, const WitnessOptions& options)
    : loop_(loop),
      registry_(registry),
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
    if (!loop_.get_file_system().open_file(get_watermark_path(index), {.read_only = true})) {
      return false;
    }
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
  if (registry_) registry_->start_monitoring(options_.name);
  if (registry_ && !has_all_files()) return read_record();
  loop_.post(lifetime_.guard([this] { on_taken_({}); }));
}

void WatermarkKeeper::read_record() {
  registry_->read(key_, Registry::Match::kKey,
                  lifetime_.guard([this](const Result<std::vector<RegistryEntry>>& entries) {
                    if (!entries) return retry_read(entries.error());
                    if (entries->empty()) return on_taken_({});
                    check_record(entries->front());
                  }));
}

/// A rollback of the registry can bring back a record that an earlier start has deleted.
void WatermarkKeeper::check_record(const RegistryEntry& entry) {
  const Result<ShutdownRecord> record = decode_record<ShutdownRecord>(entry.value);
  if (!record) log_warning("ignoring {}: {}", key_, record.error());
  if (record && !record->rollback_reason.empty()) return on_taken_({});
  registry_->check_health(lifetime_.guard([=, this](const Result<RegistryHealth>& health) {
    if (!health) return retry_read(health.error());
    // A full registry may not have been checked for a rollback, and would refuse the deletion.
    if (health->is_full)
      return retry_read({ErrorCode::kNoSpace, std::string(kRegistryFullMessage)});
    const bool is_trusted = record && health->rollback_reason.empty();
    delete_record(entry.revision, is_trusted ? record->watermarks : std::vector<Watermark>{});
  }));
}

/// Only a deletion that is known to be this process's own makes the watermarks trustworthy.
void WatermarkKeeper::delete_record(int64_t revision, const std::vector<Watermark>& watermarks) {
  registry_->write({.key = key_, .expected_revision = revision},
                   lifetime_.guard([this, watermarks](const Result<int64_t>& deletion) {
                     deletion ? on_taken_(watermarks) : retry_read(deletion.error());
                   }));
}

void WatermarkKeeper::retry_read(const Error& error) {
  log_warning("waiting for the registry, to take {}: {}", key_, error);
  retry_timer_->start(std::chrono::milliseconds(500));
}

void WatermarkKeeper::save_watermarks(std::vector<Watermark> watermarks, Callback<void> on_done) {
  if (!registry_) return loop_.post(lifetime_.guard([on_done] { on_done({}); }));
  const RegistryWrite request{key_, encode_record(ShutdownRecord{std::move(watermarks)})};
  registry_->read(
      key_, Registry::Match::kKey, lifetime_.guard([this, request, on_done](const auto& entries) {
        if (!entries) return on_done(make_error(entries.error()));
        // The key may hold this host's report of the rollback.
        if (const std::string reason = registry_->get_health().rollback_reason; !reason.empty()) {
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
