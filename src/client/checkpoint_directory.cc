#include "client/checkpoint_directory.h"

#include <cstring>

#include "base/check.h"
#include "base/file_removal.h"

namespace walwitness {
namespace {

constexpr std::string_view kTemporaryPrefix = "checkpoint.tmp-";
constexpr size_t kReadBytes = kMiB;

Status parse_part(CheckpointParser& parser, std::string_view part) {
  if (!part.empty()) return parser.parse(part);
  return make_error(ErrorCode::kCorruption, "the file ends inside the block at offset={}",
                    parser.get_parsed_bytes());
}

}  // namespace

struct CheckpointDirectory::Reader {
  FileSystem& file_system;
  std::string path;
  std::shared_ptr<File> file;
  uint64_t offset = 0;
  /// Empty at the end of the file.
  std::string part;

  Status read_part() {
    if (!file) {
      ASSIGN_OR_RETURN(file, file_system.open_file(path, {.read_only = true}));
    }
    part.resize(kReadBytes);
    ASSIGN_OR_RETURN(const size_t size, file->read(offset, part));
    part.resize(size);
    offset += size;
    return {};
  }
};

Status CheckpointDirectory::remove_temporary_files() {
  FileSystem& file_system = loop_.get_file_system();
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(path_));
  for (const std::string& name : names) {
    if (!name.starts_with(kTemporaryPrefix)) continue;
    RETURN_IF_ERROR(remove_file_if_present(file_system, fmt::format("{}/{}", path_, name)));
  }
  // After a crash inside a commit, the checkpoint's new name is visible but not durable.
  return file_system.sync_directory(path_);
}

Status CheckpointDirectory::load(CheckpointParser& parser) {
  Reader reader{loop_.get_file_system(), get_checkpoint_path()};
  while (!parser.is_complete()) {
    RETURN_IF_ERROR(reader.read_part());
    RETURN_IF_ERROR(parse_part(parser, reader.part));
  }
  return {};
}

void CheckpointDirectory::load_in_background(std::shared_ptr<CheckpointParser> parser,
                                             Callback<void> on_done) {
  load_next_part(std::make_shared<Reader>(Reader{loop_.get_file_system(), get_checkpoint_path()}),
                 std::move(parser), std::move(on_done));
}

void CheckpointDirectory::load_next_part(std::shared_ptr<Reader> reader,
                                         std::shared_ptr<CheckpointParser> parser,
                                         Callback<void> on_done) {
  enqueue_operation([reader] { return reader->read_part(); },
                    [this, reader, parser, on_done](Status status) {
                      if (status) status = parse_part(*parser, reader->part);
                      if (!status || parser->is_complete()) return on_done(status);
                      load_next_part(reader, parser, on_done);
                    });
}

void CheckpointDirectory::enqueue_operation(std::function<Status()> work, Callback<void> on_done) {
  operations_.push_back({std::move(work), std::move(on_done)});
  if (operations_.size() == 1) start_operation();
}

void CheckpointDirectory::start_operation() {
  const auto status = std::make_shared<Status>();
  loop_.run_blocking([status, work = std::move(operations_.front().work)] { *status = work(); },
                     lifetime_.guard([this, status] {
                       const Callback<void> on_done = std::move(operations_.front().on_done);
                       operations_.pop_front();
                       if (!operations_.empty()) start_operation();
                       on_done(*status);
                     }));
}

struct CheckpointFile::Output {
  FileSystem& file_system;
  std::string path;
  std::shared_ptr<File> file;

  Status write(uint64_t offset, std::string_view data) {
    if (!file) {
      ASSIGN_OR_RETURN(file, file_system.open_file(path, {.create = true, .direct = true}));
    }
    return data.empty() ? Status() : file->write(offset, data);
  }
};

CheckpointFile::CheckpointFile(CheckpointDirectory& directory)
    : directory_(directory),
      output_(std::make_shared<Output>(
          Output{directory.loop_.get_file_system(),
                 fmt::format("{}/{}{:016x}", directory.path_, kTemporaryPrefix,
                             directory.loop_.generate_random())})) {}

CheckpointFile::~CheckpointFile() {
  // The file is missing after a commit. The next start removes it if this attempt fails.
  directory_.enqueue_operation(
      [output = output_] {
        output->file.reset();
        return output->file_system.remove_file(output->path);
      },
      [](const Status&) {});
}

std::function<Status()> CheckpointFile::create_write_operation() {
  const Buffer pages(buffer_.size() - buffer_.size() % Buffer::kAlignment);
  buffer_.copy(pages.data(), pages.size());
  buffer_.erase(0, pages.size());
  const uint64_t offset = std::exchange(offset_, offset_ + pages.size());
  return [output = output_, offset, data = pages.share(0, pages.size())] {
    return output->write(offset, data.view());
  };
}

void CheckpointFile::write_pages(Callback<void> on_done) {
  directory_.enqueue_operation(create_write_operation(), lifetime_.guard(std::move(on_done)));
}

void CheckpointFile::commit(Callback<void> on_done) {
  buffer_.resize((buffer_.size() + Buffer::kAlignment - 1) / Buffer::kAlignment *
                 Buffer::kAlignment);
  directory_.enqueue_operation(
      [write = create_write_operation(), output = output_, directory_path = directory_.path_,
       checkpoint_path = directory_.get_checkpoint_path()]() -> Status {
        RETURN_IF_ERROR(write());
        RETURN_IF_ERROR(output->file_system.rename_file(output->path, checkpoint_path));
        return output->file_system.sync_directory(directory_path);
      },
      lifetime_.guard(std::move(on_done)));
}

}  // namespace walwitness
