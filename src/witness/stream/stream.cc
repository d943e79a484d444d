#include "witness/stream/stream.h"

#include <algorithm>

#include "base/check.h"
#include "base/logging.h"
#include "journal/short_recovery.h"

namespace walwitness {
namespace {

/// On a device with a hung read, a stream whose own read has taken this long waits for that one.
constexpr Duration kMaxHungReadDelay = std::chrono::seconds(1);

std::string_view get_role_name(WitnessRole role) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"serving", "sealed", "stale", "retired"});
  return kNames.at(static_cast<size_t>(role));
}

}  // namespace

Stream::Stream(ShardContext& shard, Device& device, StreamId stream_id,
               std::unique_ptr<LogStore> metadata_log, StreamMetadata metadata,
               const std::vector<RunId>& recovered_runs)
    : shard_(shard),
      device_(device),
      identity_{shard.witness_name, device.journal->get_incarnation()},
      store_(
          std::move(metadata_log), std::move(metadata), [this] { handle_saved(); },
          [this](const Error& error) { handle_device_failure(error); }),
      metadata_(store_.get_metadata()),
      log_(shard.offload, *device.journal, stream_id, store_, recovered_runs,
           {.on_flushed =
                [this] {
                  if (service_) service_->update();
                },
            .on_failed = [this](const Error& error) { handle_device_failure(error); }}),
      adapter_kind_(metadata_.configuration.database),
      last_use_time_(shard.loop.get_time()) {
  metadata_.witness_name = identity_.name;
  const LogStore* head = log_.find_head();
  if (head) metadata_.commit_lsn = std::max(metadata_.commit_lsn, head->get_positions().commit_lsn);
  if (!head ||
      was_log_recovered_short(*device.journal, make_log_id(stream_id, *metadata_.runs.head))) {
    metadata_.is_log_complete = false;
  }
  const auto is_uncertain = [&](RunId run_id) {
    return is_log_end_uncertain(*device.journal, make_log_id(stream_id, run_id));
  };
  metadata_.is_end_uncertain |=
      is_uncertain(kMetadataRunId) || std::ranges::any_of(recovered_runs, is_uncertain);
  if (!metadata_.is_log_complete) {
    metadata_.is_synchronized = false;
    metadata_.pending.reset();
  }
}

Stream::~Stream() {
  report_retired_bytes(0);
}

void Stream::start(Term promised_term) {
  adapter_ = shard_.adapters.at(adapter_kind_)->create_stream_adapter(*this);
  metadata_.promised_term = std::max(metadata_.promised_term, promised_term);
  if (metadata_.promised_term != Term{}) store_.save();
  update_role();
  update_reservation();
}

void Stream::handle_saved() {
  if (service_) service_->handle_saved();
  if (!adapter_ || reported_slots_ == store_.get_durable_slots()) return;
  reported_slots_ = store_.get_durable_slots();
  adapter_->handle_slots_change();
}

void Stream::handle_device_failure(const Error& error) {
  if (device_failure_) return;
  device_failure_ = {ErrorCode::kIoError,
                     fmt::format("stream {}: the device of witness {} has failed: {}",
                                 metadata_.configuration.stream, identity_.name, error)};
  identity_.has_failed_device = true;
  stop_activity(*device_failure_);
  if (adapter_) update_role();
}

void Stream::update_role() {
  if (is_changing_membership_) return;
  if (adapter_kind_ != metadata_.configuration.database) {
    adapter_kind_ = metadata_.configuration.database;
    adapter_ = shard_.adapters.at(adapter_kind_)->create_stream_adapter(*this);
  }
  const WitnessRole role = compute_role(metadata_, identity_);
  if (std::exchange(role_, role) != role) {
    log_info("stream {}: {} with term={}, promised_term={}, flush_lsn={}",
             metadata_.configuration.stream, get_role_name(role), metadata_.configuration.term,
             metadata_.promised_term, log_.get_end_lsn());
  }
  if (!service_ && role != WitnessRole::kStale &&
      is_configured_witness(metadata_, identity_.name)) {
    service_ = std::make_unique<StreamService>(make_context());
  }
  adapter_->handle_state_change();
}

void Stream::stop_activity(const Error& error) {
  loader_.reset();
  if (const auto service = std::move(service_)) service->close(error);
  if (const auto synchronizer = std::move(synchronizer_)) synchronizer->cancel(error);
}

Status Stream::check_session(SessionKind kind, SystemId system_id, Term term) const {
  if (is_changing_membership_) {
    return make_error(ErrorCode::kUnavailable, "stream {}: term={} is being applied",
                      metadata_.configuration.stream, get_newest_configuration().term);
  }
  return check_session_term(metadata_, identity_, kind, system_id, term);
}

Status Stream::check_current_term(SessionKind kind) const {
  RETURN_IF_ERROR(
      check_session(kind, metadata_.configuration.system_id, metadata_.configuration.term));
  if (service_) return {};
  return make_error(ErrorCode::kUnavailable, "stream {} is not served",
                    metadata_.configuration.stream);
}

Status Stream::check_owner(SystemId system_id, Term term) const {
  const Configuration& configuration = metadata_.configuration;
  if (!service_ || role_ != WitnessRole::kServing || configuration.system_id != system_id ||
      configuration.term != term) {
    RETURN_IF_ERROR(check_session(SessionKind::kWriter, system_id, term));
    return check_current_term(SessionKind::kWriter);
  }
  if (configuration.witness.name == identity_.name) return {};
  return make_error(ErrorCode::kUnavailable, "stream {}: witness {} is a mirror in revision={}",
                    configuration.stream, identity_.name, configuration.revision);
}

Status Stream::skip_log(Lsn start_lsn) {
  RETURN_IF_ERROR(check_current_term(SessionKind::kWriter));
  return service_->skip_log(start_lsn);
}

Result<std::unique_ptr<StreamWriter>> Stream::open_writer(StreamWriter::Handlers handlers) {
  RETURN_IF_ERROR(check_current_term(SessionKind::kWriter));
  return service_->get_acknowledger().open_writer(std::move(handlers));
}

void Stream::open_reader(ReaderRequest request, Callback<std::unique_ptr<StreamReader>> on_done) {
  shard_.loop.defer(lifetime_.guard([this, system_id = metadata_.configuration.system_id,
                                     term = metadata_.configuration.term,
                                     request = std::move(request), on_done = std::move(on_done)] {
    Status status = check_session(SessionKind::kReader, system_id, term);
    if (status) status = check_current_term(SessionKind::kReader);
    if (!status) return on_done(make_error(status.error()));
    service_->get_slot_requests().open_reader(request, on_done);
  }));
}

void Stream::begin_resync(BeginResync request, Callback<BeginResyncResponse> reply) {
  replica_verifier_.verify_replica(
      request.replica, request.incarnation, [this, request, reply](const Status& verified) {
        Status status = check_session(SessionKind::kReader, request.system_id, request.term);
        if (status) status = verified;
        if (!status) return reply(make_error(status.error()));
        service_->get_slot_requests().begin_resync(request, reply);
      });
}

void Stream::record_busy_primary(ReportBusy request, Callback<EmptyResponse> reply) {
  // A primary can be too busy to answer its own seal, or to apply the term that follows it.
  request.term = std::max(request.term, metadata_.configuration.term);
  const bool is_sealed = metadata_.promised_term > request.term;
  const Status status = check_session(is_sealed ? SessionKind::kReader : SessionKind::kWriter,
                                      request.system_id, request.term);
  if (!status) return reply(make_error(status.error()));
  const Member& primary = metadata_.configuration.primary;
  if (request.primary != primary.name || request.incarnation != primary.incarnation) {
    return reply(make_error(ErrorCode::kNotPrimary,
                            "stream {}: {} with incarnation={} is not the primary of term={}",
                            request.stream, request.primary, request.incarnation, request.term));
  }
  service_->get_acknowledger().record_primary_message(shard_.loop.get_time());
  reply(EmptyResponse{});
}

void Stream::report_slot_table(GetSlotTable request, Callback<GetSlotTableResponse> reply) {
  const Status status = check_owner(request.system_id, request.term);
  if (!status) return reply(make_error(status.error()));
  service_->get_slot_requests().report_table(std::move(reply));
}

void Stream::put_adapter_metadata(std::string metadata, Callback<void> on_durable) {
  Status status = check_current_term(SessionKind::kWriter);
  if (metadata.size() > kMaxAdapterMetadataBytes) {
    status = make_error(ErrorCode::kLimitExceeded, "adapter metadata has size={}; the limit is {}",
                        metadata.size(), kMaxAdapterMetadataBytes);
  }
  if (status) status = reserve_space(metadata);
  if (!status)
    return shard_.loop.defer(lifetime_.guard([status, on_durable] { on_durable(status); }));
  metadata_.adapter_metadata = std::move(metadata);
  store_.save(std::move(on_durable));
}

void Stream::set_primary_asynchronous(bool is_asynchronous) {
  if (std::exchange(metadata_.is_primary_asynchronous, is_asynchronous) != is_asynchronous) {
    store_.save();
  }
}

void Stream::read_log(Lsn begin_lsn, size_t max_bytes, Callback<Bytes> on_done) {
  make_context().read_log(begin_lsn, max_bytes, ReadPriority::kForeground, std::move(on_done));
}

void Stream::serve_log(ReadLog request, Callback<ReadLogResponse> reply,
                       std::weak_ptr<void> caller_token) {
  const Configuration& configuration = metadata_.configuration;
  if (log_.is_empty()) {
    return reply(make_error(ErrorCode::kLogNotRetained, "witness {} stores no log of stream {}",
                            identity_.name, request.stream));
  }
  if (request.system_id != configuration.system_id) {
    return reply(make_error(ErrorCode::kWrongSystemId, "stream {} has system_id={}, not {}",
                            request.stream, configuration.system_id, request.system_id));
  }
  if (const Status progress = device_.journal->check_progress(); !progress) {
    return reply(make_error(progress.error()));
  }
  // A copy then takes another source at once. After a seal, this log may be the only one.
  if (const Status progress = device_.journal->check_read_progress();
      !progress && !make_context().is_sealed() && log_.get_read_delay() >= kMaxHungReadDelay) {
    return reply(make_error(progress.error()));
  }
  if (pending_read_count_ >= kMaxPendingReadCount) {
    return reply(make_error(ErrorCode::kUnavailable, "stream {}: the limit is {} concurrent reads",
                            request.stream, kMaxPendingReadCount));
  }
  ++pending_read_count_;
  last_use_time_ = shard_.loop.get_time();
  if (request.begin_lsn == request.end_lsn || make_context().is_sealed())
    return start_read(std::move(request), std::move(reply));
  // Concurrent requests would share the paced rate, so that none ends before the whole window is
  // read. They would also take several cursors, each with the floor of a catch-up.
  paced_reads_.push_back({std::move(request), std::move(reply), std::move(caller_token)});
  if (paced_reads_.size() == 1) start_paced_read();
}

void Stream::start_paced_read() {
  // A backfill starts again whenever a replica overtakes it, and leaves a window of requests.
  for (; !paced_reads_.empty() && paced_reads_.front().caller_token.expired();
       paced_reads_.pop_front()) {
    --pending_read_count_;
    paced_reads_.front().reply(make_error(ErrorCode::kUnavailable, "the connection has closed"));
  }
  if (paced_reads_.empty()) return;
  start_read(std::move(paced_reads_.front().request), [this](Result<ReadLogResponse> response) {
    paced_reads_.front().reply(std::move(response));
    paced_reads_.pop_front();
    start_paced_read();
  });
}

void Stream::start_read(ReadLog request, Callback<ReadLogResponse> reply) {
  serve_read_log(
      std::move(request), [this]() -> const History& { return metadata_.configuration.history; },
      [this](Lsn begin_lsn, size_t max_bytes, Callback<Bytes> on_done) {
        make_context().read_log(
            begin_lsn, max_bytes,
            service_ ? service_->get_copy_priority(begin_lsn) : ReadPriority::kBackground,
            std::move(on_done));
      },
      [this, reply = std::move(reply)](Result<ReadLogResponse> response) {
        --pending_read_count_;
        reply(std::move(response));
      });
}

void Stream::accept_session(DatabaseKind database, std::unique_ptr<IncomingSession> session) {
  if (database == adapter_kind_) return adapter_->accept_session(std::move(session));
  session->send_refusal(
      {ErrorCode::kNotFound, fmt::format("stream {} belongs to another kind of database",
                                         metadata_.configuration.stream)});
}

void Stream::handle_tick(TimePoint now) {
  if (service_) service_->handle_tick(now);
  adapter_->handle_tick(now);
  if (!device_failure_) log_.retry_damaged_ranges(now);
  log_.get_offloaded_log().handle_tick(now);
  collect_retired_log(now);
  update_reservation();
}

Status Stream::reserve_space(const std::string& adapter_metadata) {
  if (!metadata_.adapter_metadata.empty() && is_configured_witness(metadata_, identity_.name))
    return {};
  const Status status = reservation_.request_bytes(
      adapter_->get_release_unit_bytes(adapter_metadata), log_.get_stored_bytes());
  if (status) return {};
  return make_error(status.error().code, "witness {} refuses stream {}: {}", identity_.name,
                    metadata_.configuration.stream, status.error().message);
}

void Stream::update_reservation() {
  uint64_t byte_count = 0;
  if ((synchronizer_ && synchronizer_->is_running()) || (!log_.is_empty() && is_log_needed())) {
    byte_count = reservation_.get_bytes();
    if (byte_count == 0) byte_count = adapter_->get_release_unit_bytes(metadata_.adapter_metadata);
  }
  reservation_.set_bytes(byte_count, log_.get_stored_bytes());
}

void Stream::handle_space_change() {
  if (service_) service_->update();
  collect_retired_log(shard_.loop.get_time());
}

void Stream::discard_log(const Configuration& current) {
  orphan_dropped_log(current);
  log_.clear();
  store_.save();
}

void Stream::discard_orphans() {
  log_.discard_orphans();
  store_.save();
}

/// Returns true if the log is, or may still become, the durable copy of some term.
bool Stream::is_log_needed() const {
  if (!current_waiters_.empty() || is_configured_witness(metadata_, identity_.name)) return true;
  if (record_ && record_->pending && record_->pending->witness == identity_.name) return true;
  const Term promised_term = metadata_.promised_term;
  const bool is_attempt_abandoned = record_ && record_->active.term < promised_term &&
                                    (record_->claimed_term > promised_term ||
                                     (record_->claimed_term == promised_term && !record_->pending));
  return role_ == WitnessRole::kSealed && !is_attempt_abandoned;
}

void Stream::collect_retired_log(TimePoint now) {
  if (log_.is_empty() || is_log_needed()) {
    last_use_time_ = now;
    return report_retired_bytes(0);
  }
  const bool is_listed = find_member(metadata_.configuration.previous_witnesses, identity_.name);
  if (is_listed || (synchronizer_ && synchronizer_->is_running())) last_use_time_ = now;
  const bool is_evicted = should_evict_retired_stream(device_.get_usage(), is_listed);
  if (!is_evicted && now - last_use_time_ < shard_.options.retired_grace_period) {
    return report_retired_bytes(log_.get_stored_bytes());
  }
  const bool is_joining = metadata_.is_joining();
  if (is_joining && log_.get_stored_bytes() <= log_.get_end_lsn() - metadata_.pending->end_lsn)
    return report_retired_bytes(0);
  log_info("stream {}: deleting {} bytes of retired log{}", metadata_.configuration.stream,
           log_.get_stored_bytes(), is_evicted ? " to free space" : "");
  stop_activity({ErrorCode::kNoSpace, fmt::format("witness {} is short of space", identity_.name)});
  if (is_joining) {
    // A delayed edit can still list this witness, which must then be an intact member of a seal.
    log_.release(metadata_.pending->end_lsn);
  } else {
    log_.clear();
    metadata_.pending.reset();
    metadata_.is_log_complete = false;
  }
  store_.save();
  report_retired_bytes(0);
}

void Stream::report_retired_bytes(uint64_t retired_bytes) {
  if (retired_bytes == retired_bytes_) return;
  device_.retired_bytes += retired_bytes - std::exchange(retired_bytes_, retired_bytes);
}

std::optional<StreamStatus> Stream::get_status() const {
  const bool has_log = metadata_.is_joining() ? log_.get_stored_bytes() > 0 : !log_.is_empty();
  if (role_ == WitnessRole::kRetired && !has_log) return std::nullopt;
  const Configuration& configuration = metadata_.configuration;
  StreamStatus status{.stream = configuration.stream,
                      .role = role_,
                      .term = configuration.term,
                      .revision = configuration.revision,
                      .promised_term = metadata_.promised_term,
                      .incarnation = identity_.incarnation,
                      .start_lsn = log_.get_start_lsn(),
                      .flush_lsn = log_.get_end_lsn(),
                      .commit_lsn = get_commit_lsn(),
                      .is_primary_asynchronous = is_primary_asynchronous()};
  for (const Slot& slot : metadata_.slot_table.slots) {
    // A change of state is reported only once it is durable.
    const Slot* durable = find_slot(store_.get_durable_slots(), slot.replica);
    status.slots.push_back({durable && durable->state != slot.state ? *durable : slot});
  }
  status.offload = store_.get_durable_offload();
  status.offloaded_bytes = count_offloaded_bytes(status.offload.runs);
  status.is_mirror = find_member(configuration.mirrors, identity_.name) != nullptr;
  if (service_) service_->fill_status(status);
  if (role_ == WitnessRole::kStale) {
    const Status session = check_current_term(SessionKind::kReader);
    if (!session) status.unprotected_reason = device_failure_.value_or(session.error()).message;
  } else if (const Status progress = device_.journal->check_progress();
             !progress && role_ == WitnessRole::kServing) {
    // Only the report changes, so the term continues if the device recovers before it is replaced.
    status.role = WitnessRole::kStale;
    status.unprotected_reason = progress.error().message;
  } else if (const Status read_progress = device_.journal->check_read_progress(); !read_progress) {
    status.has_hung_reads = true;
    std::string& reason = status.unprotected_reason;
    reason = read_progress.error().message + (reason.empty() ? "" : "; " + reason);
  }
  if (const Status space = reservation_.check_device(); !space && role_ == WitnessRole::kServing) {
    std::string& reason = status.unprotected_reason;
    reason += (reason.empty() ? "" : "; ") + space.error().message;
  }
  return status;
}

}  // namespace walwitness
