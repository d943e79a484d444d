#include "tools/bench/topology.h"

#include <algorithm>

#include "base/check.h"
#include "base/logging.h"

namespace walwitness::bench {

Topology::Topology(EventLoop& loop, Registry& registry) : loop_(loop), registry_(registry) {
  call_on(loop_, [this] {
    watch_ = registry_.watch("/walwitness/", Registry::Match::kPrefix, [this](const auto& entries) {
      const std::lock_guard lock(mutex_);
      for (const RegistryEntry& entry : entries) apply_entry(entry);
    });
  });
}

Topology::~Topology() {
  call_on(loop_, [this] { watch_.reset(); });
}

void Topology::apply_entry(const RegistryEntry& entry) {
  if (entry.revision == 0) return;
  std::string stream;
  if (entry.key.starts_with(kNodeKeyPrefix)) {
    const Result<NodeRecord> node = decode_record<NodeRecord>(entry.value);
    if (!node) return log_warning("ignoring {}: {}", entry.key, node.error());
    nodes_[node->name] = *node;
    stream = node->stream;
  } else if (entry.key.starts_with(kStreamKeyPrefix)) {
    const Result<StreamRecord> record = decode_record<StreamRecord>(entry.value);
    if (!record) return log_warning("ignoring {}: {}", entry.key, record.error());
    stream = record->active.stream;
    StreamState& state = streams_[stream];
    const TimePoint now = loop_.get_time();
    if (record->active.term > state.record.active.term) {
      state.reconfigurations.push_back({std::exchange(state.claim_time, {}).value_or(now), now});
    }
    if (record->pending && !state.claim_time) state.claim_time = now;
    state.record = *record;
  }
  if (subscriber_ && streams_.contains(stream)) subscriber_(build_view(stream));
}

StreamView Topology::build_view(const std::string& stream) const {
  const StreamRecord& record = streams_.at(stream).record;
  const auto get_endpoint = [&](const Member& member) {
    const auto node = nodes_.find(member.name);
    return Endpoint{member.name, node == nodes_.end() ? "" : node->second.client_address};
  };
  StreamView view{.stream = stream,
                  .term = record.active.term,
                  .primary = get_endpoint(record.active.primary),
                  .is_reconfiguring = record.pending.has_value()};
  const std::vector<Reconfiguration>& reconfigurations = streams_.at(stream).reconfigurations;
  if (!reconfigurations.empty()) view.claim_time = reconfigurations.back().claim_time;
  for (const Member& witness : list_witnesses(record.active))
    view.witnesses.push_back(witness.name);
  for (const Member& replica : record.active.replicas)
    view.replicas.push_back(get_endpoint(replica));
  return view;
}

std::vector<std::string> Topology::list_streams() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  for (const auto& [name, state] : streams_) {
    const Configuration& active = state.record.active;
    if (!state.record.is_deleted && active.term != Term{} &&
        active.database == DatabaseKind::kNative) {
      names.push_back(name);
    }
  }
  std::ranges::sort(names, {}, [](const std::string& name) {
    return std::pair(name.size(), std::string_view(name));
  });
  return names;
}

StreamView Topology::get_view(const std::string& stream) const {
  const std::lock_guard lock(mutex_);
  return build_view(stream);
}

std::map<std::string, NodeRecord> Topology::get_nodes() const {
  const std::lock_guard lock(mutex_);
  return nodes_;
}

std::vector<Reconfiguration> Topology::get_reconfigurations(const std::string& stream) const {
  const std::lock_guard lock(mutex_);
  return streams_.at(stream).reconfigurations;
}

void Topology::set_subscriber(Subscriber subscriber) {
  const std::lock_guard lock(mutex_);
  subscriber_ = std::move(subscriber);
  if (!subscriber_) return;
  for (const auto& [name, state] : streams_) subscriber_(build_view(name));
}

Result<std::map<std::string, Configuration>> Topology::read_configurations() const {
  ASSIGN_OR_RETURN(const auto entries, await_on<std::vector<RegistryEntry>>(loop_, [&](auto done) {
                     registry_.read(kStreamKeyPrefix, Registry::Match::kPrefix, done);
                   }));
  std::map<std::string, Configuration> configurations;
  for (const RegistryEntry& entry : entries) {
    ASSIGN_OR_RETURN(const auto record, decode_record<StreamRecord>(entry.value));
    configurations[record.active.stream] = record.active;
  }
  return configurations;
}

}  // namespace walwitness::bench
