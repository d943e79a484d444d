#include "tests/simulation/wire_monitor.h"

#include "base/check.h"
#include "tests/simulation/message_text.h"

namespace walwitness::simulation {
namespace {

template <typename Message>
Message decode_body(const Frame& frame) {
  Result<Message> message = decode_struct<Message>(frame.body);
  CHECK(message, "a node sent a malformed frame: {}", message.error());
  return std::move(*message);
}

bool is_procedure_step(MessageType type) {
  using enum MessageType;
  return type == kSeal || type == kSynchronize || type == kApplyConfiguration ||
         type == kPrepareRemoval || type == kBeginResync || type == kOpenSnapshot ||
         type == kReadSnapshot || type == kReadLog || type == kFenceWitnesses;
}

}  // namespace

WireMonitor::WireMonitor(Cluster& cluster, LogOracle& oracle, StepHandler on_step)
    : cluster_(cluster), oracle_(oracle), on_step_(std::move(on_step)) {
  cluster.get_world().get_fabric().on_send = std::bind_front(&WireMonitor::observe_bytes, this);
}

void WireMonitor::observe_bytes(const Socket& source, const Socket& target, Bytes data) {
  if (source.machine == &cluster_.get_client_machine()) return;
  Session& session = sessions_[source.connection_id];
  if (session.server == nullptr) {
    session.client = cluster_.find_node((source.is_client ? source : target).machine->get_name());
    session.server = cluster_.find_node((source.is_client ? target : source).machine->get_name());
  }
  if (session.client == nullptr) return oracle_.observe_client_reply(*session.server);

  FrameParser& parser = source.is_client ? session.request_parser : session.response_parser;
  while (true) {
    const Result<std::optional<Frame>> parsed = parser.parse_next(data);
    CHECK(parsed, "{} sent a malformed frame: {}", source.address, parsed.error());
    if (!parsed->has_value()) return;
    const Frame& frame = **parsed;
    const bool is_response = !source.is_client && frame.request_id != 0;
    MessageType request_type = frame.type;
    if (is_response) request_type = session.request_types[frame.request_id];
    if (cluster_.get_report().is_tracing() && frame.payload_offset == 0) {
      cluster_.get_report().add_trace("{} > {} #{} {}", source.machine->get_name(),
                                      target.machine->get_name(), source.connection_id,
                                      describe_frame(frame, request_type));
    }
    if (source.is_client) {
      observe_request(session, frame);
    } else if (is_response || frame.type == MessageType::kError) {
      observe_response(session, request_type, frame);
    } else {
      observe_notification(session, frame);
    }
    if (is_procedure_step(request_type)) on_step_(*session.client, *session.server);
  }
}

void WireMonitor::observe_request(Session& session, const Frame& frame) {
  if (frame.request_id != 0) session.request_types[frame.request_id] = frame.type;
  if (frame.type == MessageType::kOpenWriter) {
    const auto request = decode_body<OpenWriter>(frame);
    session.stream = cluster_.find_stream(request.system_id);
    session.term = request.term;
    session.added_revision = request.added_revision;
    oracle_.observe_commit(*session.stream, request.term, request.start_lsn);
  } else if (frame.type == MessageType::kOpenReader) {
    const auto request = decode_body<OpenReader>(frame);
    session.stream = cluster_.find_stream(request.system_id);
    session.term = request.term;
    session.forwarded_lsn = request.position.lsn;
  } else if (frame.type == MessageType::kSynchronize) {
    // A lagging witness can learn of a commit only from this.
    const auto request = decode_body<Synchronize>(frame);
    Stream* stream = cluster_.find_stream(request.base.system_id);
    if (stream != nullptr && request.base.term != Term{}) {
      oracle_.observe_commit(*stream, request.base.term, request.commit_lsn);
    }
  } else if (frame.type == MessageType::kCheckMark) {
    const auto request = decode_body<CheckMark>(frame);
    if (request.should_store) session.stored_marks[frame.request_id] = request.mark;
  } else if (frame.type == MessageType::kAppend) {
    const auto append = decode_body<Append>(frame);
    oracle_.observe_append(*session.stream, append.term, append.begin_lsn + frame.payload_offset,
                           frame.payload.view());
    oracle_.observe_commit(*session.stream, append.term, append.commit_lsn);
  }
}

void WireMonitor::observe_response(Session& session, MessageType request_type, const Frame& frame) {
  session.request_types.erase(frame.request_id);
  const std::string_view outcome = frame.type == MessageType::kError
                                       ? get_error_name(decode_body<Error>(frame).code)
                                       : "success";
  cluster_.get_report().add_count(
      fmt::format("response: {} {}", get_message_name(request_type), outcome));
  const auto stored = session.stored_marks.extract(frame.request_id);
  if (stored && frame.type == MessageType::kResponse &&
      !decode_body<CheckMarkResponse>(frame).conflict) {
    for (Stream* stream : cluster_.list_live_streams()) {
      if (stream->name != stored.mapped().subject) continue;
      stream->marking_hosts[stored.mapped().claimed_term].insert(session.server->get_name());
    }
  }
  if (frame.type == MessageType::kResponse && request_type == MessageType::kOpenWriter) {
    const auto response = decode_body<OpenWriterResponse>(frame);
    oracle_.observe_acknowledgement(*session.stream, session.get_writer(),
                                    response.progress.flush_lsn);
    oracle_.observe_writer_start(*session.stream, session.get_writer(), response.write_lsn);
  }
  if (frame.type == MessageType::kResponse && request_type == MessageType::kSeal &&
      decode_body<SealResponse>(frame).is_end_uncertain) {
    session.server->uncertain_seal_time = cluster_.get_world().get_time();
  }
  if (frame.type == MessageType::kResponse && request_type == MessageType::kOpenReader) {
    oracle_.observe_reader_start(*session.stream, session.term, *session.server);
  }
  if (frame.type == MessageType::kResponse && request_type == MessageType::kGetHostStatus) {
    const auto host = decode_body<HostStatus>(frame);
    if (!host.orphans.empty() && !cluster_.has_forced_promotion) {
      cluster_.get_report().add_violation("orphan_without_override", "{} has orphaned log of {}",
                                          host.name, host.orphans.front().stream);
    }
    for (const StreamStatus& status : host.streams) {
      oracle_.observe_stream_status(*session.server, status);
      for (Stream* stream : cluster_.list_live_streams()) {
        if (stream->name == status.stream)
          stream->reported_incarnations[host.name] = status.incarnation;
      }
    }
  }
  if (frame.type == MessageType::kResponse && request_type == MessageType::kGetDatabaseStatus) {
    const auto status = decode_body<DatabaseStatus>(frame);
    session.server->stream->reported_incarnations[status.name] = status.incarnation;
  }
}

void WireMonitor::observe_notification(Session& session, const Frame& frame) {
  if (frame.type == MessageType::kAcknowledge) {
    oracle_.observe_acknowledgement(*session.stream, session.get_writer(),
                                    decode_body<Acknowledge>(frame).flush_lsn);
  } else if (frame.type == MessageType::kSlotReport) {
    const Configuration& active = session.stream->record.active;
    if (session.client->get_name() != active.primary.name ||
        session.server->get_name() != active.witness.name) {
      return;
    }
    oracle_.observe_slots(*session.stream, session.term, decode_body<SlotReport>(frame).slots);
  } else if (frame.type == MessageType::kLogData) {
    const Lsn begin_lsn = decode_body<LogData>(frame).begin_lsn + frame.payload_offset;
    if (begin_lsn != session.forwarded_lsn) {
      cluster_.get_report().add_violation(
          "forwarded_gap", "{} sent begin_lsn={} to {}, expected {}", session.server->get_name(),
          begin_lsn, session.client->get_name(), session.forwarded_lsn);
    }
    session.forwarded_lsn = begin_lsn + frame.payload.size();
    oracle_.observe_forwarding(*session.stream, begin_lsn, frame.payload.view());
  }
}

}  // namespace walwitness::simulation
