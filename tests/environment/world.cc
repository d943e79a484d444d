#include "tests/environment/world.h"

#include <utility>

#include "base/check.h"
#include "tests/environment/file_system.h"
#include "tests/environment/loop.h"

namespace walwitness::simulation {

Process::Process(Machine& machine) : machine_(machine), file_system_(create_file_system(*this)) {}

Process::~Process() = default;

World& Process::get_world() const {
  return machine_.get_world();
}

EventLoop& Process::get_loop(size_t index) {
  while (loops_.size() <= index) loops_.push_back(std::make_unique<Loop>(*this));
  return *loops_[index];
}

Registry& Process::get_registry() {
  if (!registry_) registry_ = create_registry(get_loop());
  return *registry_;
}

std::unique_ptr<Registry> Process::create_registry(EventLoop& loop) {
  return get_world().get_registry_server().create_client(static_cast<Loop&>(loop));
}

void Process::resume() {
  is_paused_ = false;
  for (const auto& loop : loops_) loop->schedule_iteration();
}

void Process::crash() {
  if (!is_alive_) return;
  is_alive_ = false;
  machine_.get_disk().release_process(*this);
  for (auto& [path, file] : machine_.get_tmpfs()) {
    if (file.mapping_process != this) continue;
    file = {.content = std::make_shared<std::string>(*file.content)};
  }
  get_world().get_fabric().release_process(*this);
  if (call_depth_ == 0) {
    destroy_objects();
  } else {
    get_world().schedule({}, [this] { destroy_objects(); });
  }
}

void Process::run_in_process(const Task& task) {
  ++call_depth_;
  const Process* caller = std::exchange(get_world().running_process_, this);
  task();
  get_world().running_process_ = caller;
  --call_depth_;
}

void Process::destroy_objects() {
  while (!objects_.empty()) objects_.pop_back();
  for (const auto& loop : loops_) loop->discard_tasks();
}

Machine::Machine(World& world, std::string name)
    : world_(world), name_(std::move(name)), disk_(world.get_random()) {}

Process& Machine::start_process() {
  is_powered_ = true;
  return *processes_.emplace_back(std::make_unique<Process>(*this));
}

void Machine::lose_power(PowerLossMode mode) {
  is_powered_ = false;
  disk_.lose_power(mode);
  for (const auto& process : processes_) process->crash();
  tmpfs_.clear();
}

World::World(uint64_t seed) : Scheduler(seed), fabric_(*this), registry_server_(*this) {}

World::~World() {
  for (const auto& [name, machine] : machines_) machine->lose_power(PowerLossMode::kDropAll);
  for (const auto& [name, machine] : machines_) {
    for (const auto& process : machine->processes_) process->destroy_objects();
  }
  discard_events();
}

Machine& World::add_machine(const std::string& name) {
  CHECK(!machines_.contains(name), "machine name={} is in use", name);
  return *(machines_[name] = std::make_unique<Machine>(*this, name));
}

Machine* World::find_machine(const std::string& name) {
  const auto found = machines_.find(name);
  return found == machines_.end() ? nullptr : found->second.get();
}

}  // namespace walwitness::simulation
