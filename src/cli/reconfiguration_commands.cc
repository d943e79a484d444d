#include "cli/commands.h"
#include "cli/operator_runner.h"
#include "operator/status_format.h"

namespace walwitness {
namespace {

void add_store_loss_flag(CLI::App& command, bool& allow_store_loss) {
  command
      .add_flag("--allow-store-loss", allow_store_loss,
                "Also give up commits that only the object store has, if they cannot be read")
      ->needs("--allow-data-loss");
}

void add_promote_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand(
      "promote", "Make a replica the primary, and wait until the new configuration is active");
  auto request = std::make_shared<PromoteRequest>();
  command.add_option("STREAM", request->stream, "Name of the stream")->required();
  command
      .add_option("--to", request->primary,
                  "Default: the best replica by readiness, priority and position")
      ->type_name("NODE");
  command.add_flag("--trust-disk", request->trust_disk,
                   "Declare that the disk of a restarted primary or log host is current, while the "
                   "other of the two or a replica is unreachable");
  command.add_flag("--allow-data-loss", request->allow_data_loss,
                   "Continue from the longest surviving log, even if acknowledged commits are "
                   "missing. First make sure that an unreachable primary is stopped");
  add_store_loss_flag(command, request->allow_store_loss);
  set_operator_action(command, [request](Operator& commands, Callback<void> on_done) {
    commands.promote(*request, print_configuration(std::move(on_done)));
  });
}

/// Prints one line per stream, and fails if one of them is not evacuated.
Status print_evacuations(const std::vector<StreamEvacuation>& evacuations, bool is_dry_run) {
  size_t failure_count = 0;
  for (const StreamEvacuation& entry : evacuations) {
    if (!entry.status) continue;
    fmt::print("stream={} former_primary={} primary={} log_host={} loss={}\n", entry.stream,
               entry.former_primary, entry.primary, entry.log_host,
               entry.data_loss.empty() ? "none" : replace_control_characters(entry.data_loss));
  }
  for (const StreamEvacuation& entry : evacuations) {
    if (entry.status) continue;
    ++failure_count;
    fmt::print("stream={} former_primary={} error={}\n", entry.stream, entry.former_primary,
               replace_control_characters(entry.status.error().message));
  }
  if (failure_count == 0) return {};
  return make_error(ErrorCode::kUnavailable,
                    "{} of {} streams {} evacuated; standard output lists the causes",
                    failure_count, evacuations.size(), is_dry_run ? "cannot be" : "are not");
}

void add_evacuate_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand(
      "evacuate", "Promote a replica elsewhere for every stream whose primary is in a zone");
  auto request = std::make_shared<EvacuateRequest>();
  command.add_option("--zone", request->zone, "The zone that the primaries leave")
      ->type_name("ZONE");
  command
      .add_option("--failure-domain", request->failure_domain,
                  "Only this failure domain, which needs no --zone if its name is unique")
      ->type_name("NAME");
  command
      .add_option(
          "--to-zone", request->target_zone,
          "The zone of the new primaries. Alone, it selects every stream with a replica there")
      ->type_name("ZONE");
  command
      .add_option("--concurrency", request->concurrency,
                  "The most promotions at once. Default: 256 planned ones, and 1024 after a loss")
      ->check(CLI::Range(1, 4096));
  command.add_flag("--dry-run", request->is_dry_run,
                   "Show each stream's target and what would be lost, and change nothing");
  command.add_flag("--allow-data-loss", request->allow_data_loss,
                   "Give up commits of the streams that cannot continue otherwise. First make sure "
                   "that their unreachable primaries are stopped");
  add_store_loss_flag(command, request->allow_store_loss);
  set_operator_action(command, [request](Operator& commands, Callback<void> on_done) {
    commands.evacuate(*request, [request, on_done = std::move(on_done)](const auto& evacuations) {
      on_done(evacuations ? print_evacuations(*evacuations, request->is_dry_run)
                          : make_error(evacuations.error()));
    });
  });
}

void add_move_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand(
      "move", "Move a stream to another log host, and wait until it is active there");
  auto stream = std::make_shared<std::string>();
  auto host = std::make_shared<std::string>();
  command.add_option("STREAM", *stream, "Name of the stream")->required();
  command.add_option("--to", *host, "Name of the log host")->type_name("HOST")->required();
  const CLI::Option* new_term =
      command.add_flag("--new-term")
          ->description("Seal the current term instead of changing it, which pauses commits");
  set_operator_action(
      command, [stream, host, new_term](Operator& commands, Callback<void> on_done) {
        const auto move =
            new_term->as<bool>() ? &Operator::move_stream_in_new_term : &Operator::move_stream;
        (commands.*move)(*stream, *host, print_configuration(std::move(on_done)));
      });
}

void add_drain_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand(
      "drain", "Move every stream off a log host, and wait until the host may be stopped");
  auto host = std::make_shared<std::string>();
  command.add_option("HOST", *host, "Name of the log host")->required();
  const CLI::Option* cancel =
      command.add_flag("--cancel")->description("Let the host receive streams again");
  set_operator_action(command, [host, cancel](Operator& commands, Callback<void> on_done) {
    if (cancel->as<bool>()) return commands.cancel_drain(*host, std::move(on_done));
    commands.drain_host(*host, std::move(on_done));
  });
}

void add_registry_command(CLI::App& program) {
  CLI::App& group = *program.add_subcommand("registry", "Repair the records in etcd");
  group.require_subcommand(1);
  CLI::App& command = *group.add_subcommand(
      "recover", "Rebuild every stream's record from its nodes, after etcd has lost writes");
  auto ignored_nodes = std::make_shared<std::set<std::string>>();
  command
      .add_option("--ignore", *ignored_nodes,
                  "Stopped node whose answer is not needed; repeatable. A term that only ignored "
                  "nodes know is lost")
      ->type_name("NODE");
  set_operator_action(command, [ignored_nodes](Operator& commands, Callback<void> on_done) {
    commands.recover_registry(*ignored_nodes, std::move(on_done));
  });
}

}  // namespace

void add_reconfiguration_commands(CLI::App& program) {
  add_promote_command(program);
  add_evacuate_command(program);
  add_move_command(program);
  add_drain_command(program);
  add_registry_command(program);
}

}  // namespace walwitness
