#pragma once

#include <deque>
#include <memory>
#include <string>

#include "client/checkpoint_format.h"
#include "walwitness/lifetime.h"

namespace walwitness {

/// The directory that holds a node's checkpoint. Its file operations run on a worker thread, one at
/// a time and in order, so that an abandoned checkpoint cannot replace a later one.
class CheckpointDirectory {
 public:
  CheckpointDirectory(EventLoop& loop, std::string path) : loop_(loop), path_(std::move(path)) {}

  std::string get_checkpoint_path() const { return path_ + "/checkpoint"; }

  /// Removes the incomplete checkpoints of an earlier process, and syncs the directory. Blocks.
  Status remove_temporary_files();
  /// Passes the whole checkpoint to `parser`. Blocks. Fails with kNotFound if there is none, with
  /// kIoError if it is unreadable, and with kCorruption if it is damaged or incomplete.
  Status load(CheckpointParser& parser);
  /// Does the same without blocking.
  void load_in_background(std::shared_ptr<CheckpointParser> parser, Callback<void> on_done);

 private:
  friend class CheckpointFile;
  struct Reader;
  struct Operation {
    std::function<Status()> work;
    Callback<void> on_done;
  };

  void load_next_part(std::shared_ptr<Reader> reader, std::shared_ptr<CheckpointParser> parser,
                      Callback<void> on_done);
  void enqueue_operation(std::function<Status()> work, Callback<void> on_done);
  void start_operation();

  EventLoop& loop_;
  const std::string path_;
  /// The first one is running.
  std::deque<Operation> operations_;
  Lifetime lifetime_;
};

/// A new checkpoint, written to a temporary file with direct I/O. Destruction before `commit`
/// removes the file. A callback may destroy the object, which must not be used after an error.
class CheckpointFile {
 public:
  explicit CheckpointFile(CheckpointDirectory& directory);
  ~CheckpointFile();

  void append(std::string_view data) { buffer_ += data; }
  size_t get_buffered_bytes() const { return buffer_.size(); }
  uint64_t get_size() const { return offset_ + buffer_.size(); }

  /// Writes the whole pages of the buffered bytes.
  void write_pages(Callback<void> on_done);
  /// Writes the remaining bytes, and atomically and durably replaces the directory's checkpoint.
  void commit(Callback<void> on_done);

 private:
  /// Used only by the directory's operations.
  struct Output;

  std::function<Status()> create_write_operation();

  CheckpointDirectory& directory_;
  const std::shared_ptr<Output> output_;
  std::string buffer_;
  /// File offset of buffer_.
  uint64_t offset_ = 0;
  Lifetime lifetime_;
};

}  // namespace walwitness
