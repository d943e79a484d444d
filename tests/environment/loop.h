#pragma once

#include <vector>

#include "tests/environment/world.h"

namespace walwitness::simulation {

/// One simulated thread. An iteration runs the ready tasks, then the deferred tasks, then the
/// sends.
class Loop final : public EventLoop {
 public:
  explicit Loop(Process& process);

  TimePoint get_time() const override { return world_.get_time(); }
  uint64_t generate_random() override { return world_.get_random().generate(); }
  void post(Task task) override { enqueue(ready_tasks_, std::move(task)); }
  void defer(Task task) override { enqueue(deferred_tasks_, std::move(task)); }
  std::unique_ptr<Timer> create_timer(Task task) override;
  Network& get_network() override { return *network_; }
  Network& get_plain_network() override { return *network_; }
  FileSystem& get_file_system() override { return process_.get_file_system(); }
  void write_file(std::shared_ptr<File> file, uint64_t offset, std::vector<Bytes> parts,
                  Callback<void> on_done) override;
  void read_file(std::shared_ptr<File> file, uint64_t offset, size_t size,
                 Callback<Bytes> on_done) override;
  void run_blocking(Task work, Task on_done) override;

  Process& get_process() const { return process_; }
  World& get_world() const { return world_; }
  void post_after(Duration delay, Task task);
  /// Runs `task` after the deferred tasks of the current iteration.
  void post_send(Task task) { enqueue(send_tasks_, std::move(task)); }
  void schedule_iteration();
  void discard_tasks();

 private:
  void enqueue(std::vector<Task>& tasks, Task task);
  void run_iteration();
  void run_tasks(std::vector<Task>& tasks);

  Process& process_;
  World& world_;
  std::unique_ptr<Network> network_;
  std::vector<Task> ready_tasks_;
  std::vector<Task> deferred_tasks_;
  std::vector<Task> send_tasks_;
  std::vector<Task> running_tasks_;
  bool is_iteration_scheduled_ = false;
};

}  // namespace walwitness::simulation
