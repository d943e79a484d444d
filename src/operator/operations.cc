#include "operator/operations.h"

#include "operator/commands.h"

namespace walwitness {
namespace {

class OperatorImpl final : public Operator {
 public:
  OperatorImpl(EventLoop& loop, Registry& registry, const OperatorOptions& options)
      : options_(options),
        nodes_(loop, options.reconfiguration.driver_factories),
        context_{loop, registry, nodes_, options_.reconfiguration} {}

  void create_stream(CreateStreamRequest request, Callback<Configuration> on_done) override {
    start_command(start_create_stream, std::move(on_done), std::move(request));
  }
  void set_stream(SetStreamRequest request, Callback<Configuration> on_done) override {
    start_command(start_set_stream, std::move(on_done), std::move(request));
  }
  void delete_stream(std::string stream, Callback<void> on_done) override {
    start_command(start_delete_stream, std::move(on_done), std::move(stream));
  }
  void discard_orphaned_log(std::string stream, Callback<uint64_t> on_done) override {
    start_command(start_discard_orphaned, std::move(on_done), std::move(stream));
  }
  void add_replica(ReplicaRequest request, Callback<Configuration> on_done) override {
    start_command(start_add_replica, std::move(on_done), std::move(request));
  }
  void remove_replica(ReplicaRequest request, Callback<Configuration> on_done) override {
    start_command(start_remove_replica, std::move(on_done), std::move(request));
  }
  void resync_replica(ReplicaRequest request, Callback<void> on_done) override {
    start_command(start_resync_replica, discard_value<Configuration>(std::move(on_done)),
                  std::move(request));
  }
  void wait_for_replica(ReplicaRequest request, Callback<void> on_done) override {
    start_command(start_wait_for_replica, std::move(on_done), std::move(request));
  }
  void promote(PromoteRequest request, Callback<Configuration> on_done) override {
    start_command(start_promote, std::move(on_done), std::move(request));
  }
  void evacuate(EvacuateRequest request, Callback<std::vector<StreamEvacuation>> on_done) override {
    start_command(start_evacuate, std::move(on_done), std::move(request));
  }
  void move_stream(std::string stream, std::string host, Callback<Configuration> on_done) override {
    start_command(start_move, std::move(on_done), std::move(stream), std::move(host),
                  /*takes_new_term=*/false);
  }
  void move_stream_in_new_term(std::string stream, std::string host,
                               Callback<Configuration> on_done) override {
    start_command(start_move, std::move(on_done), std::move(stream), std::move(host),
                  /*takes_new_term=*/true);
  }
  void drain_host(std::string host, Callback<void> on_done) override {
    start_command(start_drain, std::move(on_done), std::move(host));
  }
  void cancel_drain(std::string host, Callback<void> on_done) override {
    start_command(start_cancel_drain, std::move(on_done), std::move(host));
  }
  void recover_registry(std::set<std::string> ignored_nodes, Callback<void> on_done) override {
    start_command(start_recover_registry, std::move(on_done), std::move(ignored_nodes));
  }
  void get_status(Callback<ClusterStatus> on_done) override {
    start_command(start_status, std::move(on_done));
  }

 private:
  template <typename Start, typename T, typename... Arguments>
  void start_command(Start start, Callback<T> on_done, Arguments... arguments) {
    const uint64_t command_id = ++last_command_id_;
    commands_[command_id] =
        start(context_, options_, std::move(arguments)...,
              [this, command_id, on_done = std::move(on_done)](Result<T> result) {
                commands_.erase(command_id);
                on_done(std::move(result));
              });
  }

  OperatorOptions options_;
  NodeClient nodes_;
  ControlContext context_;
  std::map<uint64_t, CommandPointer> commands_;
  uint64_t last_command_id_ = 0;
};

}  // namespace

std::unique_ptr<Operator> create_operator(EventLoop& loop, Registry& registry,
                                          const OperatorOptions& options) {
  return std::make_unique<OperatorImpl>(loop, registry, options);
}

}  // namespace walwitness
