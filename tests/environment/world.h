#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "tests/environment/disk.h"
#include "tests/environment/fabric.h"
#include "tests/environment/registry_server.h"
#include "tests/environment/scheduler.h"

/// A seeded, single-threaded implementation of EventLoop, Network, FileSystem and Registry.
///
///   World world(seed);
///   Machine& machine = world.add_machine("host-a");     // Listens on "host-a:PORT".
///   Process& process = machine.start_process();
///   auto& server = process.own(std::make_unique<Server>(process.get_loop(),
///                                                       process.get_registry()));
///   ASSERT_TRUE(world.run_until([&] { return server.is_ready(); }));
///   machine.lose_power();                               // Destroys `server`.
///
/// A pause stops a process's loops while its kernel continues. After a crash nothing that it does,
/// in destructors too, has an effect. The network is TCP with latency, bounded buffers and random
/// segmentation; a partition delays bytes silently, and a machine without power sends no reset.
/// A power loss clears tmpfs, and keeps or drops each unsynced 512-byte sector and directory
/// operation. A failed sync marks pages clean without writing them. A registry request that
/// reported an error can still take effect, even later.
///
/// A unit test needs `TEST_DEPENDS walwitness_environment`.
/// A test may also hold the objects itself, and destroy them after the crash and before the world.
/// Machines, processes and loops remain valid for the lifetime of the world.
namespace walwitness::simulation {

class Loop;
class Machine;
class World;

class Process {
 public:
  explicit Process(Machine& machine);
  ~Process();

  /// Returns the loop with that index, creating it on first use.
  EventLoop& get_loop(size_t index = 0);
  EventLoop& add_loop() { return get_loop(loops_.size()); }
  FileSystem& get_file_system() { return *file_system_; }
  /// Returns a registry client on loop 0, which the process owns.
  Registry& get_registry();
  std::unique_ptr<Registry> create_registry(EventLoop& loop);

  /// Keeps `object` until the process crashes. Objects are destroyed in reverse order.
  template <typename T>
  T& own(std::unique_ptr<T> object) {
    T& reference = *object;
    objects_.push_back(std::move(object));
    return reference;
  }

  /// As SIGSTOP and SIGCONT: the kernel still accepts connections and completes disk writes.
  void pause() { is_paused_ = true; }
  void resume();
  /// As SIGKILL: closes sockets, releases locks and drops pending events. Unsynced writes are kept,
  /// and each write in flight either completes or never starts. From then on nothing that the
  /// process does, in destructors too, reaches a disk, tmpfs, the network or the registry.
  void crash();

  bool is_alive() const { return is_alive_; }
  bool is_paused() const { return is_paused_; }
  Machine& get_machine() const { return machine_; }
  World& get_world() const;

  /// Runs `task`, and postpones the destruction of owned objects if the process crashes meanwhile.
  void run_in_process(const Task& task);

 private:
  friend class World;

  void destroy_objects();

  Machine& machine_;
  bool is_alive_ = true;
  bool is_paused_ = false;
  int call_depth_ = 0;
  std::unique_ptr<FileSystem> file_system_;
  std::vector<std::unique_ptr<Loop>> loops_;
  std::unique_ptr<Registry> registry_;
  std::vector<std::shared_ptr<void>> objects_;
};

/// A file on tmpfs.
struct MemoryFile {
  std::shared_ptr<std::string> content;
  const Process* mapping_process = nullptr;
};

class Machine {
 public:
  Machine(World& world, std::string name);

  const std::string& get_name() const { return name_; }
  World& get_world() const { return world_; }
  Disk& get_disk() { return disk_; }
  std::map<std::string, MemoryFile>& get_tmpfs() { return tmpfs_; }

  /// Also restores power.
  Process& start_process();
  /// Crashes every process without notifying its peers, clears tmpfs and applies Disk::lose_power.
  /// The machine answers no packet until the next start_process.
  void lose_power(PowerLossMode mode = PowerLossMode::kRandom);
  bool is_powered() const { return is_powered_; }

 private:
  friend class World;

  World& world_;
  std::string name_;
  Disk disk_;
  std::map<std::string, MemoryFile> tmpfs_;
  bool is_powered_ = true;
  std::vector<std::unique_ptr<Process>> processes_;
};

class World : public Scheduler {
 public:
  explicit World(uint64_t seed = 1);
  ~World();

  /// `name` is also the host name. A wildcard or loopback host means the caller's own machine.
  Machine& add_machine(const std::string& name);
  /// Returns nullptr for an unknown name.
  Machine* find_machine(const std::string& name);

  Fabric& get_fabric() { return fabric_; }
  RegistryServer& get_registry_server() { return registry_server_; }

  /// Returns the process whose code is running, or nullptr.
  const Process* get_running_process() const { return running_process_; }

  /// Time from an event to the loop iteration that handles it.
  DurationRange wakeup_latency{std::chrono::microseconds(1), std::chrono::microseconds(20)};

 private:
  friend class Process;

  const Process* running_process_ = nullptr;
  Fabric fabric_;
  RegistryServer registry_server_;
  std::map<std::string, std::unique_ptr<Machine>> machines_;
};

}  // namespace walwitness::simulation
