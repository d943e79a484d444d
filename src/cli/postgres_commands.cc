#include "base/check.h"
#include "cli/commands.h"
#include "cli/operator_runner.h"
#include "postgres/naming.h"
#include "postgres_control/commands/commands.h"
#include "postgres_control/patroni/patroni.h"
#include "protocol/archive_messages.h"

namespace walwitness {
namespace {

using postgres::ClusterClient;

constexpr const char* kNodeSyntax = "NAME=HOST:PORT[@ZONE[/DOMAIN]]";

void add_attach_options(CLI::App& command, postgres::AttachOptions& options) {
  CLI::Option* module = command.add_option(
      "--module", options.module, "Path of walwitness.so on the nodes (default: in pkglibdir)");
  command
      .add_flag_callback(
          "--no-module", [&options] { options.module.clear(); },
          "Accept that a commit which its client cancels succeeds with one durable copy")
      ->excludes(module);
  add_duration_option(command, "--timeout", options.timeout,
                      "Limit of each wait for the witness or a standby to catch up");
  command.add_flag("--check", options.is_dry_run, "Check the nodes and change nothing");
}

void add_setting_options(CLI::App& command, std::map<std::string, std::string>& settings) {
  const std::tuple<const char*, postgres::Setting, const char*> options[] = {
      {"--admin-user", postgres::kAdminUserSetting, "Superuser of controllers and commands"},
      {"--replication-user", postgres::kReplicationUserSetting, "Role of the log hosts"},
      {"--standby-user", postgres::kStandbyUserSetting,
       "User with which standbys log in to the witness (default: STREAM)"},
      {"--database", postgres::kDatabaseSetting, "Database of SQL connections"},
      {"--sslmode", postgres::kSslModeSetting,
       "libpq's sslmode for every connection; with --tls-ca, the default is verify-full"},
      {"--primary-retention", postgres::kPrimaryRetentionSetting,
       "Most WAL that the primary keeps for lagging standbys"}};
  for (const auto& [flag, setting, description] : options) {
    command
        .add_option_function<std::string>(
            flag,
            [&settings, key = std::string(setting.key)](const auto& text) { settings[key] = text; },
            description)
        ->default_str(std::string(setting.default_value));
  }
}

Status print_protection(ClusterClient& client, const std::string& stream) {
  ASSIGN_OR_RETURN(const StreamRecord record, client.read_stream(stream));
  ASSIGN_OR_RETURN(const std::string reason, client.wait_for_readiness(record.active));
  print_configuration([](const Status&) {})(record.active);
  fmt::print("stream {} is {}{}\n", stream, reason.empty() ? "protected" : "unprotected: ", reason);
  return {};
}

/// A repeated attach keeps the mode of its stream, which an earlier release may have created.
Status set_default_ssl_mode(ClusterClient& client, CreateStreamRequest& request) {
  const Result<StreamRecord> record = client.read_stream(request.stream);
  if (record) return {};
  if (record.error().code != ErrorCode::kNotFound) return make_error(record.error());
  request.settings.emplace(postgres::kSslModeSetting.key, "verify-full");
  return {};
}

void add_attach_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand(
      "attach", "Make a running primary commit through a witness, and repoint its standbys");
  struct Arguments {
    postgres::AttachRequest request;
    std::string primary;
    std::vector<std::string> standbys;
  };
  auto arguments = std::make_shared<Arguments>();
  CreateStreamRequest& stream = arguments->request.stream;
  command.add_option("STREAM", stream.stream, "Name of the new stream")->required();
  command.add_option("--primary", arguments->primary, kNodeSyntax)->required();
  command.add_option("--standby", arguments->standbys, std::string(kNodeSyntax) + "; repeatable")
      ->allow_extra_args(false);
  add_stream_options(command, stream);
  add_parallel_flush_flag(command, stream.has_parallel_flush);
  add_setting_options(command, stream.settings);
  command
      .add_option_function<std::string>(
          "--patroni",
          [&stream](const std::string& path) {
            stream.settings[kLeaderKeySetting] = postgres::make_leader_key(path);
          },
          "Path in etcd of the Patroni cluster that chooses the primary")
      ->type_name("/NAMESPACE/SCOPE");
  add_attach_options(command, arguments->request.options);
  set_blocking_action(command, [arguments, &command](ClusterClient& client) -> Status {
    postgres::AttachRequest& request = arguments->request;
    if (!command.get_option("--tls-ca")->as<std::string>().empty()) {
      RETURN_IF_ERROR(set_default_ssl_mode(client, request.stream));
    }
    ASSIGN_OR_RETURN(request.primary, postgres::parse_node_specification(arguments->primary));
    for (const std::string& text : arguments->standbys) {
      ASSIGN_OR_RETURN(request.standbys.emplace_back(), postgres::parse_node_specification(text));
    }
    RETURN_IF_ERROR(postgres::attach_cluster(client, request));
    if (!request.options.is_dry_run) return print_protection(client, request.stream.stream);
    fmt::print("every check passed\n");
    return {};
  });
}

void add_standby_command(CLI::App& group) {
  CLI::App& command =
      *group.add_subcommand("add-standby", "Add a standby that streams from the stream's primary");
  struct Arguments {
    std::string stream;
    std::string node;
    postgres::AttachOptions options;
  };
  auto arguments = std::make_shared<Arguments>();
  command.add_option("STREAM", arguments->stream, "Name of the stream")->required();
  command.add_option("NODE", arguments->node, kNodeSyntax)->required();
  add_attach_options(command, arguments->options);
  set_blocking_action(command, [arguments](ClusterClient& client) -> Status {
    ASSIGN_OR_RETURN(const auto standby, postgres::parse_node_specification(arguments->node));
    RETURN_IF_ERROR(postgres::add_standby(client, arguments->stream, standby, arguments->options));
    return print_protection(client, arguments->stream);
  });
}

void add_pre_promote_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand(
      "pre-promote", "Patroni's hook: wait until a controller has made this node the primary");
  auto request = std::make_shared<ReplicaRequest>();
  command.add_option("STREAM", request->stream, "Name of the stream")->required();
  command.add_option("NODE", request->replica, "Name of this node")->required();
  set_blocking_action(command, [request](ClusterClient& client) -> Status {
    ASSIGN_OR_RETURN(const Configuration active,
                     postgres::request_promotion(client, request->stream, request->replica));
    print_configuration([](const Status&) {})(active);
    return {};
  });
}

void add_reset_archive_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand(
      "reset-archive", "Stop reporting a gap in the WAL archive, after a new base backup");
  auto stream = std::make_shared<std::string>();
  command.add_option("STREAM", *stream, "Name of the stream")->required();
  set_blocking_action(command, [stream](ClusterClient& client) -> Status {
    ASSIGN_OR_RETURN(const StreamRecord record, client.read_stream(*stream));
    const Configuration& active = record.active;
    RETURN_IF_ERROR(
        client.call_witness(active, UpdateArchive{active.stream, active.system_id, active.term,
                                                  UpdateArchive::Action::kReset}));
    fmt::print("stream {} no longer reports a gap in its archive\n", *stream);
    return {};
  });
}

}  // namespace

void add_postgres_commands(CLI::App& program) {
  CLI::App& group = *program.add_subcommand("postgres", "Attach and repair PostgreSQL nodes");
  group.require_subcommand(1);
  add_attach_command(group);
  add_standby_command(group);
  add_rejoin_commands(group);
  add_agent_command(group);
  add_pre_promote_command(group);
  add_reset_archive_command(group);
}

}  // namespace walwitness
