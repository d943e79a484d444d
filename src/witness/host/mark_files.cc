#include "witness/host/mark_files.h"

#include <bit>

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
  std::string data(std::max<uint64_t>(size, sizeof(FileHeader)), '\0');
  RETURN_IF_ERROR(file->read(0, data));
  FileHeader header;
  std::memcpy(&header, data.data(), sizeof header);
  if (header.body_bytes == 0) {
    return make_error(ErrorCode::kNotFound, "{} has not been written yet", path);
  }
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

/// Extends both files, so that the next save of as many marks needs no space either.
Status allocate_mark_files(const std::array<std::shared_ptr<File>, 2>& files, uint64_t size) {
  for (const std::shared_ptr<File>& file : files) {
    ASSIGN_OR_RETURN(const uint64_t file_bytes, file->get_size());
    if (file_bytes < size) RETURN_IF_ERROR(file->allocate(size));
  }
  return {};
}

/// Returns false if the file system has no space for `body_bytes`. Reserves twice that if it can.
Result<bool> reserve_space(const std::array<std::shared_ptr<File>, 2>& files, uint64_t body_bytes) {
  const uint64_t size = sizeof(FileHeader) + body_bytes;
  Status status = allocate_mark_files(files, size);
  if (!status && status.error().code == ErrorCode::kNoSpace) return false;
  if (status) status = allocate_mark_files(files, std::bit_ceil(2 * size));
  if (!status && status.error().code != ErrorCode::kNoSpace) return make_error(status.error());
  return true;
}

Status write_mark_file(File& file, const std::string& body) {
  const FileHeader header{compute_checksum(body), static_cast<uint32_t>(body.size())};
  RETURN_IF_ERROR(file.write(0, std::string(view_as_bytes(header)) + body));
  return file.sync();
}

}  // namespace

MarkFiles::MarkFiles(EventLoop& loop, std::string directory, const MarkMap& marks)
    : loop_(loop),
      directory_(std::move(directory)),
      marks_(marks),
      save_timer_(loop.create_timer([this] { start_save(); })),
      timeout_timer_(loop.create_timer([this] {
        complete_waiters(change_count_,
                         make_error(ErrorCode::kTimeout, "cannot write {} within timeout={}",
                                    get_path(sequence_ + 1), format_duration(kSaveTimeout)));
      })) {}

std::string MarkFiles::get_path(uint64_t sequence) const {
  return get_file_path(directory_, sequence);
}

Result<MarkMap> MarkFiles::load_marks() {
  MarkMap marks;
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
    for (const RegistryMark& mark : file->marks) marks[mark.subject] = mark;
  }
  // After a crash of the process, the newest file can still be only in the page cache.
  if (sequence_ != 0) {
    const auto file = loop_.get_file_system().open_file(get_path(sequence_), {});
    if (!file || !(*file)->sync()) --sequence_;
    change_count_ = 1;
    save_timer_->start({});
  }
  return marks;
}

void MarkFiles::record_change(const std::string& subject, bool is_new) {
  if (is_new) new_subjects_.insert(subject);
  ++change_count_;
}

void MarkFiles::schedule_save() {
  if (!save_timer_->is_started()) save_timer_->start(kSaveDelay);
}

void MarkFiles::wait_until_durable(Callback<void> on_done, const std::string& subject) {
  if (durable_change_count_ == change_count_) return on_done({});
  waiters_.emplace(change_count_, [this, subject,
                                   on_done = std::move(on_done)](const Status& status) {
    if (!status || !new_subjects_.contains(subject)) return on_done(status);
    on_done(make_error(ErrorCode::kNoSpace, "the file system of {} has no space for a mark of {}",
                       directory_, subject));
  });
  if (!timeout_timer_->is_started()) timeout_timer_->start(kSaveTimeout);
  save_timer_->start({});
}

void MarkFiles::start_save() {
  if (durable_change_count_ == change_count_ || std::exchange(is_saving_, true)) return;
  MarkFile file{.sequence = sequence_ + 1};
  for (const auto& [subject, mark] : marks_) file.marks.push_back(mark);
  // The result is true if the new subjects were saved too.
  auto save = [&file_system = loop_.get_file_system(), directory = directory_, files = files_,
               file = std::move(file), new_subjects = new_subjects_]() mutable -> Result<bool> {
    if (!files->front()) RETURN_IF_ERROR(open_mark_files(file_system, directory, *files));
    std::string body = encode_struct(file);
    ASSIGN_OR_RETURN(const bool has_space, reserve_space(*files, body.size()));
    if (!has_space) {
      std::erase_if(file.marks,
                    [&](const auto& mark) { return new_subjects.contains(mark.subject); });
      body = encode_struct(file);
    }
    RETURN_IF_ERROR(write_mark_file(*files->at(file.sequence % 2), body));
    return has_space || new_subjects.empty();
  };
  const auto is_complete = std::make_shared<Result<bool>>();
  loop_.run_blocking(
      [is_complete, save = std::move(save)]() mutable { *is_complete = save(); },
      lifetime_.guard([this, is_complete, subjects = new_subjects_, change_count = change_count_] {
        if (is_complete->value_or(false)) {
          for (const std::string& subject : subjects) new_subjects_.erase(subject);
        }
        finish_save(change_count, *is_complete);
      }));
}

void MarkFiles::finish_save(uint64_t change_count, const Result<bool>& is_complete) {
  is_saving_ = false;
  const Status status = is_complete ? Status() : make_error(is_complete.error());
  if (is_complete == false) {
    log_warning("{} has no space for {} new marks", get_path(sequence_ + 1), new_subjects_.size());
    ++change_count_;
  }
  if (status) {
    ++sequence_;
    durable_change_count_ = change_count;
  } else {
    log_warning("cannot write {}: {}", get_path(sequence_ + 1), status.error());
  }
  complete_waiters(change_count, status);
  if (!waiters_.empty()) return start_save();
  if (durable_change_count_ != change_count_)
    save_timer_->start(is_complete == true ? kSaveDelay : kRetryDelay);
}

void MarkFiles::complete_waiters(uint64_t change_count, const Status& status) {
  while (!waiters_.empty() && waiters_.begin()->first <= change_count) {
    waiters_.extract(waiters_.begin()).mapped()(status);
  }
  waiters_.empty() ? timeout_timer_->cancel() : timeout_timer_->start(kSaveTimeout);
}

}  // namespace walwitness
