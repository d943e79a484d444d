#pragma once

#include "operator/command.h"

/// The commands behind Operator. Each starts in a later event.
namespace walwitness {

using CommandPointer = std::unique_ptr<Command>;

CommandPointer start_create_stream(const ControlContext& context, const OperatorOptions& options,
                                   CreateStreamRequest request, Callback<Configuration> on_done);
CommandPointer start_delete_stream(const ControlContext& context, const OperatorOptions& options,
                                   std::string stream, Callback<void> on_done);
CommandPointer start_discard_orphaned(const ControlContext& context, const OperatorOptions& options,
                                      std::string stream, Callback<uint64_t> on_done);
CommandPointer start_set_stream(const ControlContext& context, const OperatorOptions& options,
                                SetStreamRequest request, Callback<Configuration> on_done);

CommandPointer start_add_replica(const ControlContext& context, const OperatorOptions& options,
                                 ReplicaRequest request, Callback<Configuration> on_done);
CommandPointer start_remove_replica(const ControlContext& context, const OperatorOptions& options,
                                    ReplicaRequest request, Callback<Configuration> on_done);
CommandPointer start_resync_replica(const ControlContext& context, const OperatorOptions& options,
                                    ReplicaRequest request, Callback<Configuration> on_done);
CommandPointer start_wait_for_replica(const ControlContext& context, const OperatorOptions& options,
                                      ReplicaRequest request, Callback<void> on_done);

CommandPointer start_promote(const ControlContext& context, const OperatorOptions& options,
                             PromoteRequest request, Callback<Configuration> on_done);
CommandPointer start_evacuate(const ControlContext& context, const OperatorOptions& options,
                              EvacuateRequest request,
                              Callback<std::vector<StreamEvacuation>> on_done);
CommandPointer start_move(const ControlContext& context, const OperatorOptions& options,
                          std::string stream, std::string host, bool takes_new_term,
                          Callback<Configuration> on_done);

CommandPointer start_drain(const ControlContext& context, const OperatorOptions& options,
                           std::string host, Callback<void> on_done);
CommandPointer start_cancel_drain(const ControlContext& context, const OperatorOptions& options,
                                  std::string host, Callback<void> on_done);

CommandPointer start_recover_registry(const ControlContext& context, const OperatorOptions& options,
                                      std::set<std::string> ignored_nodes, Callback<void> on_done);

CommandPointer start_status(const ControlContext& context, const OperatorOptions& options,
                            Callback<ClusterStatus> on_done);

}  // namespace walwitness
