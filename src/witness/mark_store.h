#pragma once

#include <array>
#include <set>

#include "registry/mark_rules.h"

namespace walwitness {

/// A log host's newest mark per subject. Two files are overwritten in turn, so that a torn write
/// leaves the other one and a full file system does not prevent an update. They have space
/// reserved for new subjects. Once that is used up too, a save omits only the new subjects.
class MarkStore {
 public:
  /// A stalled device must not accumulate requests on a controller's connection.
  static constexpr Duration kSaveTimeout = std::chrono::seconds(2);

  MarkStore(EventLoop& loop, std::string directory);

  /// Reads the files. A missing or damaged one holds no marks. Fails with kUnsupportedVersion.
  Status load_marks();
  const std::map<std::string, RegistryMark>& get_marks() const { return marks_; }
  /// Returns the stored mark if it supersedes `mark`.
  std::optional<RegistryMark> find_conflict(const RegistryMark& mark) const;
  /// Adopts and starts to save `mark`, unless the stored mark supersedes it. A second
  /// configuration_hash for one revision makes that kForkedRevision.
  void raise_mark(RegistryMark mark);
  /// Completes once every mark that was raised before the call is durable. Can complete at once.
  /// Of the subjects that a save has omitted, only `subject` causes an error.
  void wait_until_durable(Callback<void> on_done, const std::string& subject = {});
  /// Saves the marks although none has changed, to show that a new one could be saved.
  void rewrite_marks(Callback<void> on_done, const std::string& subject = {}) {
    ++change_count_;
    wait_until_durable(std::move(on_done), subject);
  }

 private:
  /// Stay open, so that a host without free descriptors can still vote. Used only by a save.
  using Files = std::array<std::shared_ptr<File>, 2>;

  std::string get_path(uint64_t sequence) const;
  void start_save();
  void finish_save(uint64_t change_count, const Result<bool>& is_complete);
  void complete_waiters(uint64_t change_count, const Status& status);

  EventLoop& loop_;
  const std::string directory_;
  std::map<std::string, RegistryMark> marks_;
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
