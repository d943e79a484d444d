#pragma once

#include <list>

#include "witness/host/mark_files.h"

namespace walwitness {

/// A log host's newest mark per subject. They are saved in the first data directory that takes the
/// write, so that the host keeps its vote after a device has failed.
class MarkStore {
 public:
  static constexpr Duration kSaveTimeout = MarkFiles::kSaveTimeout;

  MarkStore(EventLoop& loop, const std::vector<std::string>& directories);

  /// Reads the files. A missing or damaged one holds no marks. Fails with kUnsupportedVersion.
  Status load_marks();
  const MarkMap& get_marks() const { return marks_; }
  /// Returns the stored mark if it supersedes `mark`.
  std::optional<RegistryMark> find_conflict(const RegistryMark& mark) const;
  /// Adopts and starts to save `mark`, unless the stored mark supersedes it. A second
  /// configuration_hash for one revision makes that kForkedRevision.
  void raise_mark(RegistryMark mark);
  /// Completes once every mark that was raised before the call is durable. Can complete at once.
  /// Of the subjects that a save has omitted, only `subject` causes an error.
  void wait_until_durable(Callback<void> on_done, const std::string& subject = {});
  /// Saves the marks although none has changed, to show that a new one could be saved.
  void rewrite_marks(Callback<void> on_done, const std::string& subject = {});

 private:
  void wait_for_copy(std::list<MarkFiles>::iterator copy, Callback<void> on_done,
                     const std::string& subject);

  MarkMap marks_;
  std::list<MarkFiles> copies_;
};

}  // namespace walwitness
