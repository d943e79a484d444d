#pragma once

#include <array>
#include <set>

#include "registry/mark_rules.h"

namespace walwitness {

/// By subject.
using MarkMap = std::map<std::string, RegistryMark>;

/// The copy of a log host's marks in one directory. Two files are overwritten in turn, so that a
/// torn write leaves the other one and a full file system does not prevent an update. They have
/// space reserved for new subjects. Once that is used up too, a save omits only the new subjects.
class MarkFiles {
 public:
  /// A stalled device must not accumulate requests on a controller's connection.
  static constexpr Duration kSaveTimeout = std::chrono::seconds(2);

  /// `marks` is what a save writes, and must outlive the object.
  MarkFiles(EventLoop& loop, std::string directory, const MarkMap& marks);

  /// Reads the files. A missing or damaged one holds no marks. Fails with kUnsupportedVersion.
  Result<MarkMap> load_marks();
  /// `is_new` means that these files may have no space for `subject`.
  void record_change(const std::string& subject, bool is_new);
  /// Saves the changes soon, although nobody waits for them.
  void schedule_save();
  /// Completes once every earlier change is durable. Can complete at once. Of the subjects that a
  /// save has omitted, only `subject` causes an error.
  void wait_until_durable(Callback<void> on_done, const std::string& subject);

 private:
  /// Stay open, so that a host without free descriptors can still vote. Used only by a save.
  using Files = std::array<std::shared_ptr<File>, 2>;

  std::string get_path(uint64_t sequence) const;
  void start_save();
  void finish_save(uint64_t change_count, const Result<bool>& is_complete);
  void complete_waiters(uint64_t change_count, const Status& status);

  EventLoop& loop_;
  const std::string directory_;
  const MarkMap& marks_;
  /// The subjects that are in no durable file yet.
  std::set<std::string> new_subjects_;
  const std::shared_ptr<Files> files_ = std::make_shared<Files>();
  /// Of the newest valid file.
  uint64_t sequence_ = 0;
  uint64_t change_count_ = 0;
  uint64_t durable_change_count_ = 0;
  bool is_saving_ = false;
  /// By the change_count that each waits for.
  std::multimap<uint64_t, Callback<void>> waiters_;
  std::unique_ptr<Timer> save_timer_;
  std::unique_ptr<Timer> timeout_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
