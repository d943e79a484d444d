#include "tools/bench/fault_injector.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "base/check.h"
#include "base/logging.h"

namespace walwitness::bench {
namespace {

constexpr Duration kOutagePollInterval = std::chrono::milliseconds(100);
constexpr size_t kConcurrentCommandCount = 64;

}  // namespace

FaultInjector::FaultInjector(const Cluster& cluster, const Measurement& measurement)
    : cluster_(cluster), measurement_(measurement), schedule_(measurement.get_schedule()) {
  const Workload& workload = measurement.get_workload();
  for (const Fault& fault : workload.faults) {
    threads_.emplace_back([this, &fault, seed = workload.seed + threads_.size() + 1] {
      Random random(seed);
      if (sleep_within_run(schedule_.measure_time + fault.start_offset)) run_fault(fault, random);
    });
  }
  if (!workload.random_faults.actions.empty())
    threads_.emplace_back([this] { run_random_faults(); });
}

FaultInjector::~FaultInjector() {
  is_cancelled_ = true;
}

std::vector<FaultRecord> FaultInjector::finish() {
  threads_.clear();
  std::ranges::sort(records_, {}, &FaultRecord::begin_time);
  return records_;
}

Status FaultInjector::sleep_within_run(TimePoint deadline) const {
  RETURN_IF_ERROR(
      poll_until(std::min(deadline, schedule_.end_time), [this] { return is_cancelled_.load(); }));
  return is_cancelled_ ? make_error(ErrorCode::kUnavailable, "the run was cancelled") : Status();
}

void FaultInjector::run_random_faults() {
  const Workload& workload = measurement_.get_workload();
  const RandomFaults& faults = workload.random_faults;
  Random random(~workload.seed);
  for (TimePoint time = schedule_.measure_time;; time = get_time()) {
    time += faults.mean_interval / 2 + Duration(random.draw_below(faults.mean_interval.count()));
    if (time >= schedule_.end_time || !sleep_within_run(time)) return;
    // The draws for the targets depend on the topology, and must not shift those of later faults.
    Random target_random(random.draw_integer());
    if (!run_fault(draw_fault(faults, random), target_random)) return;
  }
}

bool FaultInjector::run_fault(const Fault& fault, Random& random) {
  std::unique_lock lock(mutex_);
  const Result<FaultTargets> targets =
      select_targets(cluster_, measurement_.get_streams(), fault, busy_names_, random);
  FaultRecord record{fault, targets.value_or(FaultTargets{}), get_time()};
  const std::vector<std::string>& names = record.targets.names;
  busy_names_.insert(names.begin(), names.end());
  lock.unlock();
  if (targets) {
    log_info("{:.1f}s: {} {}",
             std::chrono::duration<double>(get_time() - schedule_.measure_time).count(),
             get_name(kFaultActionNames, fault.action), fmt::join(names, " "));
    record.status =
        is_operator_action(fault.action) ? apply_operator_action(record) : apply_lab_action(record);
  } else {
    record.status = make_error(targets.error());
  }
  record.end_time = get_time();
  if (record.status && fault.awaits_recovery) record.status = cluster_.wait_until_serving();
  lock.lock();
  for (const std::string& name : names) {
    if (fault.action != FaultAction::kDrain) busy_names_.erase(name);
  }
  records_.push_back(record);
  return record.status.has_value();
}

Status FaultInjector::apply_operator_action(const FaultRecord& record) {
  const FaultAction action = record.fault.action;
  std::vector<Arguments> commands;
  for (const std::string& name : record.targets.names) {
    Arguments& command =
        commands.emplace_back(Arguments{get_name(kFaultActionNames, action), name});
    if (action != FaultAction::kMove) continue;
    const std::lock_guard lock(mutex_);
    ASSIGN_OR_RETURN(
        const std::string host,
        select_move_destination(cluster_, cluster_.topology.get_view(name), busy_names_));
    command.insert(command.end(), {"--to", host});
  }
  std::vector<Status> statuses(commands.size());
  run_in_parallel(commands.size(), kConcurrentCommandCount, [&](size_t index) {
    statuses[index] = cluster_.run_operator_command(commands[index]);
  });
  for (const Status& status : statuses) RETURN_IF_ERROR(status);
  return {};
}

Status FaultInjector::apply_lab_action(FaultRecord& record) {
  const Lab& lab = *cluster_.lab;
  const Fault& fault = record.fault;
  const Arguments& nodes = record.targets.names;
  if (fault.action == FaultAction::kPartition) {
    for (const std::string& node : nodes) {
      Arguments arguments = {"partition", node};
      if (!fault.peer.empty()) arguments.push_back(fault.peer);
      if (fault.is_one_way) arguments.emplace_back("--one-way");
      RETURN_IF_ERROR(lab.run_subcommand(arguments));
    }
    RETURN_IF_ERROR(hold_fault(record));
    return lab.run_subcommand({"heal"});
  }
  const bool is_pause = fault.action == FaultAction::kPause;
  if (fault.action == FaultAction::kRestoreDisk) {
    RETURN_IF_ERROR(restore_old_disks(record));
  } else if (fault.action == FaultAction::kDestroyDisk) {
    RETURN_IF_ERROR(lab.run_subcommand({"kill", "--wipe"}, nodes));
  } else {
    const char* subcommand = fault.action == FaultAction::kRestart ? "stop" : "kill";
    RETURN_IF_ERROR(lab.run_subcommand({is_pause ? "pause" : subcommand}, nodes));
  }
  RETURN_IF_ERROR(hold_fault(record));
  return lab.run_subcommand({is_pause ? "resume" : "start"}, nodes);
}

Status FaultInjector::restore_old_disks(FaultRecord& record) {
  const Lab& lab = *cluster_.lab;
  const Arguments& nodes = record.targets.names;
  std::vector<std::string> directories;
  for (const std::string& node : nodes) {
    directories.push_back(
        std::ranges::find(cluster_.lab_nodes, node, &LabNode::name)->data_directory);
  }
  RETURN_IF_ERROR(lab.run_subcommand({"pause"}, nodes));
  for (const std::string& directory : directories) {
    RETURN_IF_ERROR(run_command({"cp", "--archive", "--", directory, directory + ".copy"}));
  }
  RETURN_IF_ERROR(lab.run_subcommand({"resume"}, nodes));
  // The pause can cause a failover, and the loss of a disk during it would be a second failure.
  RETURN_IF_ERROR(sleep_within_run(get_time() + record.fault.copy_age));
  if (record.fault.awaits_recovery) RETURN_IF_ERROR(cluster_.wait_until_serving());
  RETURN_IF_ERROR(lab.run_subcommand({"kill"}, nodes));
  for (const std::string& directory : directories) {
    std::error_code error;
    std::filesystem::remove_all(directory, error);
    if (!error) std::filesystem::rename(directory + ".copy", directory, error);
    if (!error) continue;
    return make_error(ErrorCode::kIoError, "cannot restore {}: {}", directory, error.message());
  }
  return {};
}

Status FaultInjector::hold_fault(FaultRecord& record) const {
  const Fault& fault = record.fault;
  const TimePoint begin_time = get_time();
  const TimePoint deadline =
      std::min(schedule_.end_time, begin_time + fault.duration.value_or(schedule_.timing.duration));
  std::map<size_t, StreamView> stopped_streams;
  if (fault.role == Role::kLogHost && fault.action != FaultAction::kPartition)
    stopped_streams = record.targets.affected_streams;
  const auto is_target = [&](const Member& witness) {
    return std::ranges::count(record.targets.names, witness.name) > 0;
  };
  while (!stopped_streams.empty() && get_time() < deadline) {
    // A read that still shows the old term, and only targets as its witnesses, proves that no other
    // witness was active when it began.
    const TimePoint read_time = get_time();
    if (auto configurations = cluster_.topology.read_configurations()) {
      std::erase_if(stopped_streams, [&](const auto& entry) {
        const Configuration& active = (*configurations)[entry.second.stream];
        return active.term != entry.second.term ||
               !std::ranges::all_of(list_witnesses(active), is_target);
      });
      for (const auto& [index, view] : stopped_streams)
        record.outages[index] = {begin_time, read_time};
    }
    RETURN_IF_ERROR(sleep_within_run(std::min(deadline, read_time + kOutagePollInterval)));
  }
  return sleep_within_run(deadline);
}

}  // namespace walwitness::bench
