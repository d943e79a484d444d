#include "witness/mark_store.h"

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/logging.h"
#include "base/units.h"

namespace walwitness {
namespace {

constexpr uint32_t kFileVersion = 1;
/// A mark that no request waits for shares its write with those that follow within this time.
constexpr Duration kSaveDelay = std::chrono::milliseconds(20);
constexpr Duration kRetryDelay = std::chrono::seconds(1);

/// Precedes the encoded MarkFile. The bytes after that are left from a longer one.
struct FileHeader {
  uint32_t checksum = 0;
  uint32_t body_bytes = 0;
};

struct MarkFile {
  uint32_t version = kFileVersion;
  uint64_t sequence = 0;
  std::vector<RegistryMark> marks;
  WALWITNESS_FIELDS(version, sequence, marks)
};

Result<MarkFile> read_mark_file(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, {.read_only = true}));
  ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  if (size == 0) return make_error(ErrorCode::kNotFound, "{} has not been written yet", path);
  std::string data(std::max<uint64_t>(size, sizeof(FileHeader)), '\0');
  RETURN_IF_ERROR(file->read(0, data));
  FileHeader header;
  std::memcpy(&header, data.data(), sizeof header);
  const std::string_view body = std::string_view(data).substr(sizeof header, header.body_bytes);
  if (compute_checksum(body) != header.checksum) {
    return make_error(ErrorCode::kCorruption, "the content does not have checksum={}",
                      header.checksum);
  }
  return decode_struct<MarkFile>(body);
}

std::string get_file_path(const std::string& directory, uint64_t sequence) {
  return fmt::format("{}/registry-marks-{}", directory, sequence % 2);
}

Status open_mark_files(FileSystem& file_system, const std::string& directory,
                       std::array<std::shared_ptr<File>, 2>& files) {
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(const auto first,
                   file_system.open_file(get_file_path(directory, 0), {.create = true}));
  ASSIGN_OR_RETURN(const auto second,
                   file_system.open_file(get_file_path(directory, 1), {.create = true}));
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  files = {first, second};
  return {};
}

Status write_mark_file(File& file, const std::string& body) {
  const FileHeader header{compute_checksum(body), static_cast<uint32_t>(body.size())};
  RETURN_IF_ERROR(file.write(0, std::string(view_as_bytes(header)) + body));
  return file.sync();
}

}  // namespace

MarkStore::MarkStore(EventLoop& loop, std::string directory)
    : loop_(loop),
      directory_(std::move(directory)),
      save_timer_(loop.create_timer([this] { start_save(); })),
      timeout_timer_(loop.create_timer([this] {
        complete_waiters(change_count_,
                         make_error(ErrorCode::kTimeout, "cannot write {} within timeout={}",
                                    get_path(sequence_ + 1), format_duration(kSaveTimeout)));
      })) {}

std::string MarkStore::get_path(uint64_t sequence) const {
  return get_file_path(directory_, sequence);
}

Status MarkStore::load_marks() {
  for (const uint64_t index : {0, 1}) {
    const Result<MarkFile> file = read_mark_file(loop_.get_file_system(), get_path(index));
    if (!file && file.error().code != ErrorCode::kNotFound) {
      log_warning("ignoring {}: {}", get_path(index), file.error());
    }
    if (file && file->version != kFileVersion) {
      return make_error(ErrorCode::kUnsupportedVersion, "{} has version={}, expected {}",
                        get_path(index), file->version, kFileVersion);
    }
    if (!file || file->sequence < sequence_) continue;
    sequence_ = file->sequence;
    for (const RegistryMark& mark : file->marks) marks_[mark.subject] = mark;
  }
  // After a crash of the process, the newest file can still be only in the page cache.
  if (sequence_ != 0) {
    const auto file = loop_.get_file_system().open_file(get_path(sequence_), {});
    if (!file || !(*file)->sync()) --sequence_;
    change_count_ = 1;
    save_timer_->start({});
  }
  return {};
}

std::optional<RegistryMark> MarkStore::find_conflict(const RegistryMark& mark) const {
  const auto known = marks_.find(mark.subject);
  if (known == marks_.end() || !supersedes(known->second, mark)) return std::nullopt;
  return known->second;
}

void MarkStore::raise_mark(const RegistryMark& mark) {
  if (find_conflict(mark) || std::exchange(marks_[mark.subject], mark) == mark) return;
  ++change_count_;
  if (!save_timer_->is_started()) save_timer_->start(kSaveDelay);
}

void MarkStore::wait_until_durable(Callback<void> on_done) {
  if (durable_change_count_ == change_count_) return on_done({});
  waiters_.emplace(change_count_, std::move(on_done));
  if (!timeout_timer_->is_started()) timeout_timer_->start(kSaveTimeout);
  save_timer_->start({});
}

void MarkStore::start_save() {
  if (durable_change_count_ == change_count_ || std::exchange(is_saving_, true)) return;
  MarkFile file{.sequence = sequence_ + 1};
  for (const auto& [subject, mark] : marks_) file.marks.push_back(mark);
  const auto status = std::make_shared<Status>();
  loop_.run_blocking(
      [status, &file_system = loop_.get_file_system(), directory = directory_, files = files_,
       index = file.sequence % 2, body = encode_struct(file)] {
        if (!files->front()) *status = open_mark_files(file_system, directory, *files);
        if (*status) *status = write_mark_file(*files->at(index), body);
      },
      lifetime_.guard(
          [this, status, change_count = change_count_] { finish_save(change_count, *status); }));
}

void MarkStore::finish_save(uint64_t change_count, const Status& status) {
  is_saving_ = false;
  if (status) {
    ++sequence_;
    durable_change_count_ = change_count;
  } else {
    log_warning("cannot write {}: {}", get_path(sequence_ + 1), status.error());
  }
  complete_waiters(change_count, status);
  if (!waiters_.empty()) return start_save();
  if (durable_change_count_ != change_count_) save_timer_->start(status ? kSaveDelay : kRetryDelay);
}

void MarkStore::complete_waiters(uint64_t change_count, const Status& status) {
  while (!waiters_.empty() && waiters_.begin()->first <= change_count) {
    waiters_.extract(waiters_.begin()).mapped()(status);
  }
  waiters_.empty() ? timeout_timer_->cancel() : timeout_timer_->start(kSaveTimeout);
}

}  // namespace walwitness
