#include "journal/checkpointer.h"

#include <utility>

#include "base/check.h"
#include "base/file_removal.h"
#include "base/logging.h"

namespace walwitness::journal {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(250);

}  // namespace

Checkpointer::Checkpointer(Context& context, SegmentPool& pool, std::shared_ptr<Manifest> manifest)
    : context_(context), pool_(pool), manifest_(std::move(manifest)) {
  pool_.set_manifest_bytes(manifest_->get_file_bytes());
}

void Checkpointer::run_maintenance() {
  if (is_running_) return;
  if (is_forced_ || covered_sequence_ < requested_sequence_) return start_checkpoint();
  for (Task& waiter : std::exchange(waiters_, {})) context_.loop.post(std::move(waiter));
  if (pool_.needs_checkpoint()) start_checkpoint();
}

void Checkpointer::request_checkpoint(Task on_done) {
  requested_sequence_ = context_.catalog.journal.batch_sequence;
  if (on_done) waiters_.push_back(std::move(on_done));
  context_.schedule_maintenance();
}

void Checkpointer::force_checkpoint() {
  is_forced_ = true;
  context_.schedule_maintenance();
}

void Checkpointer::start_checkpoint() {
  is_running_ = true;
  is_forced_ = false;
  covered_sequence_ = context_.catalog.journal.batch_sequence;
  pool_.begin_checkpoint();
  const auto changes = std::make_shared<const ManifestRecord>(context_.catalog.take_changes());
  if (!manifest_->can_append(*changes)) {
    return write_snapshot(
        std::make_shared<const ManifestRecord>(context_.catalog.create_snapshot()), false);
  }
  context_.run_blocking<void>(
      true, [manifest = manifest_, changes] { return manifest->append(*changes); },
      [this](const Status& status) { finish_checkpoint(status); });
}

void Checkpointer::write_snapshot(const RecordPointer& snapshot, bool is_file_system_full) {
  const uint64_t required_bytes = Manifest::get_required_bytes(*snapshot);
  const uint64_t file_bytes = manifest_->get_file_bytes();
  std::vector<std::string> evicted_paths;
  while (std::exchange(is_file_system_full, false) ||
         required_bytes > std::max(file_bytes, pool_.get_max_manifest_bytes())) {
    std::optional<std::string> path = pool_.evict_for_manifest();
    if (!path) {
      return context_.fail(
          {ErrorCode::kNoSpace, fmt::format("no space for two manifest copies of {} bytes; raise "
                                            "capacity_bytes={} or free space on the file system",
                                            required_bytes, context_.limits.capacity_bytes)});
    }
    evicted_paths.push_back(std::move(*path));
  }
  // Room for changes of half the snapshot's size bounds both the restart time and the rewrites.
  const uint64_t preferred_bytes =
      std::min(std::max(align_up(required_bytes * 3 / 2), context_.limits.min_manifest_bytes),
               pool_.get_max_manifest_bytes());
  pool_.set_manifest_bytes(std::max(file_bytes, preferred_bytes));
  rewrite_manifest(snapshot, evicted_paths, preferred_bytes);
}

void Checkpointer::rewrite_manifest(const RecordPointer& snapshot,
                                    const std::vector<std::string>& evicted_paths,
                                    uint64_t preferred_bytes) {
  context_.run_blocking<void>(
      true,
      [=, manifest = manifest_, directory = context_.options.directory,
       generation = context_.loop.generate_random(),
       &file_system = context_.loop.get_file_system()]() -> Status {
        for (const std::string& path : evicted_paths) {
          RETURN_IF_ERROR(remove_file_if_present(file_system, path));
        }
        // A power loss must not bring the segments back beside the larger manifest.
        if (!evicted_paths.empty()) RETURN_IF_ERROR(file_system.sync_directory(directory));
        return manifest->rewrite(*snapshot, generation, preferred_bytes);
      },
      [=, this](const Status& status) {
        // The process is out of descriptors, which says nothing about the device.
        if (!status && status.error().code == ErrorCode::kUnavailable && !context_.is_opening()) {
          log_warning("journal: retrying to write the manifest: {}", status.error());
          retry_timer_ = context_.loop.create_timer([=, this] {
            if (!context_.has_failed()) rewrite_manifest(snapshot, evicted_paths, preferred_bytes);
          });
          return retry_timer_->start(kRetryDelay);
        }
        if (!status && status.error().code == ErrorCode::kNoSpace) {
          return write_snapshot(snapshot, true);
        }
        pool_.set_manifest_bytes(manifest_->get_file_bytes());
        finish_checkpoint(status);
      });
}

void Checkpointer::finish_checkpoint(const Status& status) {
  if (!status) return context_.fail(status.error());
  is_running_ = false;
  const uint64_t written_bytes = manifest_->get_written_bytes();
  context_.add_to_statistic(&JournalStatistics::written_bytes,
                            written_bytes - std::exchange(counted_bytes_, written_bytes));
  pool_.finish_checkpoint();
  context_.schedule_maintenance();
}

}  // namespace walwitness::journal
