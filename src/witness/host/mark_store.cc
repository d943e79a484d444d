#include "witness/host/mark_store.h"

#include "base/check.h"

namespace walwitness {

MarkStore::MarkStore(EventLoop& loop, const std::vector<std::string>& directories) {
  for (const std::string& directory : directories) copies_.emplace_back(loop, directory, marks_);
}

Status MarkStore::load_marks() {
  std::vector<MarkMap> loaded_copies;
  for (MarkFiles& copy : copies_) {
    ASSIGN_OR_RETURN(loaded_copies.emplace_back(), copy.load_marks());
    for (const auto& [subject, mark] : loaded_copies.back()) {
      RegistryMark& known = marks_.try_emplace(subject, mark).first->second;
      if (supersedes(mark, known) && !supersedes(known, mark)) known = mark;
    }
  }
  auto loaded = loaded_copies.begin();
  for (MarkFiles& copy : copies_) {
    for (const auto& [subject, mark] : marks_) {
      if (!loaded->contains(subject)) copy.record_change(subject, true);
    }
    ++loaded;
  }
  return {};
}

std::optional<RegistryMark> MarkStore::find_conflict(const RegistryMark& mark) const {
  const auto known = marks_.find(mark.subject);
  if (known == marks_.end() || !supersedes(known->second, mark)) return std::nullopt;
  return known->second;
}

void MarkStore::raise_mark(RegistryMark mark) {
  const auto known = marks_.find(mark.subject);
  const bool is_new = known == marks_.end();
  if (const RegistryMark& other = is_new ? mark : known->second;
      other.configuration_hash != 0 && std::tie(other.claimed_term, other.term, other.revision) ==
                                           std::tie(mark.claimed_term, mark.term, mark.revision)) {
    // A delayed edit can give a restored record the revision of a lost edit. The nodes then hold
    // another configuration, on which the next edit would not be based.
    if (mark.configuration_hash != 0 && mark.configuration_hash != other.configuration_hash) {
      mark.revision = RegistryMark::kForkedRevision;
    }
    mark.configuration_hash = other.configuration_hash;
  }
  if (find_conflict(mark) || std::exchange(marks_[mark.subject], mark) == mark) return;
  for (MarkFiles& copy : copies_) copy.record_change(mark.subject, is_new);
  copies_.front().schedule_save();
}

void MarkStore::wait_until_durable(Callback<void> on_done, const std::string& subject) {
  wait_for_copy(copies_.begin(), std::move(on_done), subject);
}

void MarkStore::wait_for_copy(std::list<MarkFiles>::iterator copy, Callback<void> on_done,
                              const std::string& subject) {
  const auto on_saved = [this, next = std::next(copy), on_done = std::move(on_done),
                         subject](const Status& status) {
    status || next == copies_.end() ? on_done(status) : wait_for_copy(next, on_done, subject);
  };
  copy->wait_until_durable(on_saved, subject);
}

void MarkStore::rewrite_marks(Callback<void> on_done, const std::string& subject) {
  for (MarkFiles& copy : copies_) copy.record_change(subject, false);
  wait_until_durable(std::move(on_done), subject);
}

}  // namespace walwitness
