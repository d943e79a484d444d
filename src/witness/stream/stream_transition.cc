// The parts of Stream that take part in a reconfiguration.

#include "base/check.h"
#include "base/logging.h"
#include "protocol/database_traits.h"
#include "witness/stream/stream.h"

namespace walwitness {
namespace {

constexpr uint64_t kScanPartBytes = 256 * kKiB;

}  // namespace

const Configuration& Stream::get_newest_configuration() const {
  if (announced_) return *announced_;
  return adopting_ ? *adopting_ : metadata_.configuration;
}

Error Stream::make_term_end_error(Term next_term) const {
  return {ErrorCode::kStaleTerm,
          fmt::format("stream {}: term={} is superseded by term={}", metadata_.configuration.stream,
                      metadata_.configuration.term, next_term)};
}

void Stream::seal(Seal request, Callback<SealResponse> reply) {
  if (const Status status = accept_claim(request.base, request.term); !status) {
    return reply(make_error(status.error()));
  }
  wait_for_transition(
      [this, request = std::move(request), reply = std::move(reply)](const Status& status) {
        if (!status) return reply(make_error(status.error()));
        const Lsn commit_lsn = metadata_.commit_lsn;
        const std::shared_ptr<RecordScanner> scanner =
            is_log_end_readable(request.base) ? nullptr : adapter_->create_scanner(commit_lsn);
        if (!scanner) return reply(make_seal_response(request, commit_lsn));
        // The stored commit_lsn lags, so acknowledged records can lie between it and the damage.
        scan_readable_records(scanner, commit_lsn, commit_lsn,
                              [this, request, reply](Lsn record_end_lsn) {
                                reply(make_seal_response(request, record_end_lsn));
                              });
      });
}

void Stream::scan_readable_records(const std::shared_ptr<RecordScanner>& scanner, Lsn lsn,
                                   Lsn record_end_lsn, const std::function<void(Lsn)>& on_done) {
  LsnRange range{lsn, std::min(lsn + kScanPartBytes, log_.get_end_lsn())};
  if (const std::optional<LsnRange> gap = log_.find_gap(range)) range.end_lsn = gap->begin_lsn;
  if (range.end_lsn <= lsn) return on_done(record_end_lsn);
  log_.read(
      lsn, range.end_lsn - lsn, ReadPriority::kForeground, [=, this](const Result<Bytes>& data) {
        // A read that finds more damage makes it a gap, before which the next read ends.
        if (!data && log_.find_gap(range)) {
          return scan_readable_records(scanner, lsn, record_end_lsn, on_done);
        }
        const Result<Lsn> end_lsn = data ? scanner->scan(data->view()) : make_error(data.error());
        if (!end_lsn) return on_done(record_end_lsn);
        scan_readable_records(scanner, lsn + data->size(), *end_lsn, on_done);
      });
}

bool Stream::is_log_end_readable(const Configuration& base) const {
  // Beside another witness, log below start_lsn was skipped or released, and so is committed.
  const Lsn begin_lsn =
      std::max(metadata_.commit_lsn, base.mirrors.empty() ? Lsn{} : log_.get_start_lsn());
  return !log_.find_gap({begin_lsn, log_.get_end_lsn()});
}

Result<SealResponse> Stream::make_seal_response(const Seal& request, Lsn record_end_lsn) const {
  if (device_failure_) return make_error(*device_failure_);
  RETURN_IF_ERROR(check_claim(metadata_, get_newest_configuration(), request.base, request.term));
  const Lsn commit_lsn = metadata_.commit_lsn;
  if (record_end_lsn < commit_lsn || log_.find_gap({commit_lsn, record_end_lsn})) {
    record_end_lsn = commit_lsn;
  }
  const bool is_readable = is_log_end_readable(request.base);
  // Only a native node can combine the log behind the gap with that of other sources.
  const std::optional<LsnRange> gap = log_.find_gap({record_end_lsn, log_.get_end_lsn()});
  const bool has_tail =
      !is_readable && gap && get_database_traits(request.base).embeds_client_library;
  return SealResponse{.incarnation = identity_.incarnation,
                      .is_log_intact = metadata_.is_log_complete && log_.find_head() &&
                                       is_readable && log_.get_end_lsn() >= metadata_.commit_lsn,
                      .start_lsn = log_.get_start_lsn(),
                      .flush_lsn = is_readable ? log_.get_end_lsn() : record_end_lsn,
                      .commit_lsn = metadata_.commit_lsn,
                      .slots = metadata_.slot_table.slots,
                      .adapter_metadata = metadata_.adapter_metadata,
                      .is_primary_asynchronous = is_primary_asynchronous(),
                      .archive = metadata_.archive,
                      .tail_start_lsn = has_tail ? gap->end_lsn : Lsn{},
                      .tail_end_lsn = has_tail ? log_.get_end_lsn() : Lsn{},
                      .is_end_uncertain = metadata_.is_end_uncertain,
                      .offload = metadata_.offload};
}

void Stream::synchronize(Synchronize request, Callback<SynchronizeResponse> reply) {
  if (const Status status = accept_claim(request.base, request.term); !status) {
    return reply(make_error(status.error()));
  }
  last_use_time_ = shard_.loop.get_time();
  wait_for_transition(
      [this, request = std::move(request), reply = std::move(reply)](Status status) {
        if (status)
          status = check_claim(metadata_, get_newest_configuration(), request.base, request.term);
        if (status && request.is_joining)
          status = check_join(metadata_, get_newest_configuration(), identity_.name);
        if (!status) return reply(make_error(status.error()));
        if (request.should_load_offloaded_log) return reply(load_offloaded_log(request));
        start_synchronizer(request, reply);
      });
}

Result<SynchronizeResponse> Stream::load_offloaded_log(const Synchronize& request) {
  if (loader_ && loader_->get_term() == request.term) return loader_->get_response();
  const bool has_copied = (synchronizer_ && synchronizer_->get_term() == request.term) ||
                          (metadata_.pending && metadata_.pending->term == request.term);
  if (request.term == request.base.term || has_copied || service_) {
    return make_error(ErrorCode::kConflict,
                      "stream {}: witness {} serves term={}, or already has the log of term={}",
                      request.base.stream, identity_.name, request.base.term, request.term);
  }
  metadata_.pending.reset();
  loader_ = std::make_unique<OffloadedLogLoader>(make_context(), request);
  return loader_->get_response();
}

void Stream::start_synchronizer(const Synchronize& request, Callback<SynchronizeResponse> reply) {
  const Term running_term =
      synchronizer_ && synchronizer_->is_running() ? synchronizer_->get_term() : Term{};
  if (running_term == request.term && (synchronizer_->is_joining() || !request.is_joining))
    return synchronizer_->add_waiter(request, std::move(reply));
  const std::optional<SynchronizedTerm>& pending = metadata_.pending;
  const bool is_fencing = request.term > request.base.term;
  const bool is_claim_synchronized = pending && pending->term > metadata_.configuration.term;
  if (!is_fencing &&
      (service_ || loader_ || running_term > request.term || is_claim_synchronized)) {
    const Lsn flush_lsn = log_.get_end_lsn();
    return reply(
        SynchronizeResponse{identity_.incarnation, flush_lsn >= request.end_lsn, flush_lsn});
  }
  if (is_fencing && pending && pending->term == request.term &&
      pending->end_lsn != request.end_lsn) {
    return reply(make_error(ErrorCode::kConflict, "stream {}: term={} has end_lsn={}, not {}",
                            request.base.stream, request.term, pending->end_lsn, request.end_lsn));
  }
  if (const Status status = reserve_space(request.adapter_metadata); !status) {
    return reply(make_error(status.error()));
  }
  if (synchronizer_) synchronizer_->cancel(make_term_end_error(request.term));
  loader_.reset();
  const bool has_base_log = is_fencing && request.base.term != Term{};
  const bool drops_commits = has_base_log && request.end_lsn < get_commit_lsn();
  if (drops_commits) {
    log_error("stream {}: term={} drops the committed log in [{}, {})", request.base.stream,
              request.term, request.end_lsn, get_commit_lsn());
    stop_activity(make_term_end_error(request.term));
    metadata_.is_synchronized = false;
    update_role();
  }
  if (drops_commits || (has_base_log && request.is_forced)) orphan_log(request.end_lsn);
  // A service would count the skipped log as committed, before the registry records the gap.
  if (is_fencing && request.should_skip_log && log_.get_end_lsn() < request.start_lsn) {
    stop_activity(make_term_end_error(request.term));
    metadata_.is_synchronized = metadata_.is_log_complete = false;
    update_role();
  }
  synchronizer_ = std::make_unique<Synchronizer>(make_context(), request, service_ != nullptr);
  synchronizer_->add_waiter(request, std::move(reply));
}

void Stream::apply_configuration(ApplyConfiguration request, Callback<EmptyResponse> reply) {
  if (const Status status = announce_configuration(request.configuration); !status) {
    return reply(make_error(status.error()));
  }
  wait_for_transition([reply = std::move(reply)](const Status& status) {
    if (!status) return reply(make_error(status.error()));
    reply(EmptyResponse{});
  });
}

void Stream::prepare_removal(PrepareRemoval request, Callback<EmptyResponse> reply) {
  if (const Status status = announce_configuration(request.base); !status) {
    return reply(make_error(status.error()));
  }
  wait_for_transition([this, request = std::move(request),
                       reply = std::move(reply)](Status status) {
    const Configuration& base = request.base;
    if (is_newer(get_newest_configuration(), base)) {
      return reply(make_error(ErrorCode::kConflict, "stream {}: revision={} of term={} is outdated",
                              base.stream, base.revision, base.term));
    }
    if (status) status = check_session(SessionKind::kReader, base.system_id, base.term);
    if (!status) return reply(make_error(status.error()));
    service_->get_slot_requests().prepare_removal(request.replica, reply);
  });
}

void Stream::update_archive(UpdateArchive request, Callback<EmptyResponse> reply) {
  Status status = check_owner(request.system_id, request.term);
  if (status) status = check_current_term(SessionKind::kWriter);
  if (!status) return reply(make_error(status.error()));
  service_->get_archive().apply_update(request, std::move(reply));
}

void Stream::report_configuration(GetConfiguration, Callback<GetConfigurationResponse> reply) {
  GetConfigurationResponse response{.promised_term = metadata_.promised_term,
                                    .deleted_term = metadata_.deleted_term};
  const Configuration& newest = get_newest_configuration();
  if (newest.term != Term{}) response.configuration = newest;
  reply(std::move(response));
}

void Stream::apply_record(std::shared_ptr<const StreamRecord> record,
                          std::shared_ptr<const OffloadRecord> offload_record) {
  log_.get_offloaded_log().set_records(record, std::move(offload_record));
  record_ = std::move(record);
  if (!record_ || device_failure_) return;
  if (record_->is_deleted) {
    const Term term = record_->claimed_term;
    if (term < metadata_.promised_term || term <= metadata_.deleted_term) return;
    log_info("stream {}: deleted with term={}", metadata_.configuration.stream, term);
    metadata_.promised_term = metadata_.deleted_term = term;
    stop_activity(make_term_end_error(term));
    orphan_dropped_log(record_->active);
    reset_stream({.stream = metadata_.configuration.stream});
    return wait_for_transition([](const Status&) {});
  }
  const Configuration& active = record_->active;
  const bool is_involved =
      role_ != WitnessRole::kRetired || !log_.is_empty() || find_witness(active, identity_.name);
  if (!is_involved || !shard_.adapters.contains(active.database)) return;
  if (const Status status = announce_configuration(active); !status) {
    return log_warning("ignoring the registry's configuration: {}", status.error());
  }
  if (announced_) wait_for_transition([](const Status&) {});
}

Status Stream::accept_claim(const Configuration& base, Term term) {
  if (device_failure_) return make_error(*device_failure_);
  RETURN_IF_ERROR(device_.journal->check_progress());
  RETURN_IF_ERROR(check_claim(metadata_, get_newest_configuration(), base, term));
  if (base.term == Term{} && term > metadata_.created_term) {
    metadata_.promised_term = metadata_.created_term = term;
    stop_activity(make_term_end_error(term));
    orphan_dropped_log(base);
    reset_stream(base);
  }
  if (term > base.term) promise_term(term);
  return announce_configuration(base);
}

Status Stream::announce_configuration(const Configuration& configuration) {
  if (device_failure_) return make_error(*device_failure_);
  ASSIGN_OR_RETURN(const bool is_adopted,
                   should_adopt(metadata_, get_newest_configuration(), configuration));
  if (!is_adopted) return {};
  announced_ = configuration;
  promise_term(configuration.term);
  return {};
}

void Stream::promise_term(Term term) {
  if (term <= metadata_.promised_term) return;
  metadata_.promised_term = term;
  loader_.reset();
  if (service_) service_->seal(make_term_end_error(term));
  if (synchronizer_) synchronizer_->cancel(make_term_end_error(term));
  update_role();
}

void Stream::orphan_log(Lsn fork_lsn) {
  // A recovery of the dropped commits needs the start of their WAL segment, and all earlier log
  // that the archive may lack. A copy that was never started has no adapter, and keeps everything.
  const Lsn start_lsn = adapter_ ? adapter_->get_retained_lsn(fork_lsn) : Lsn{};
  log_.orphan_log(std::min(start_lsn, metadata_.archive.archived_lsn.value_or(kMaxLsn)), fork_lsn);
}

void Stream::orphan_dropped_log(const Configuration& next) {
  if (const std::optional<Lsn> fork_lsn = find_orphaning_lsn(metadata_, next))
    orphan_log(*fork_lsn);
}

/// Needs no transition: one save drops the runs together with the history that describes them.
void Stream::reset_stream(Configuration configuration) {
  stop_activity(make_term_end_error(metadata_.promised_term));
  log_.clear();
  announced_.reset();
  adopting_.reset();
  is_changing_membership_ = false;
  metadata_ = {.configuration = std::move(configuration),
               .promised_term = metadata_.promised_term,
               .deleted_term = metadata_.deleted_term,
               .created_term = metadata_.created_term,
               .witness_name = identity_.name};
  update_role();
}

void Stream::wait_for_transition(Callback<void> on_done) {
  next_waiters_.push_back(std::move(on_done));
  if (current_waiters_.empty()) start_transition();
}

void Stream::start_transition() {
  current_waiters_ = std::exchange(next_waiters_, {});
  adopting_ = std::exchange(announced_, std::nullopt);
  store_.save([this](const Status& status) {
    if (!status) return finish_transition(status);
    truncate_for_transition();
  });
}

void Stream::truncate_for_transition() {
  is_changing_membership_ = adopting_ && changes_membership(metadata_, *adopting_, identity_.name);
  if (is_changing_membership_ && adopting_->term == metadata_.configuration.term) {
    stop_activity({ErrorCode::kUnavailable,
                   fmt::format("stream {}: revision={} adds or drops witness {}", adopting_->stream,
                               adopting_->revision, identity_.name)});
  } else if (is_changing_membership_) {
    stop_activity(make_term_end_error(adopting_->term));
    orphan_dropped_log(*adopting_);
    if (const std::optional<Lsn> end_lsn = find_truncation_lsn(metadata_, *adopting_)) {
      log_.truncate(*end_lsn);
    } else {
      log_.clear();
    }
  }
  if (role_ == WitnessRole::kServing) return install_for_transition();
  log_.flush([this](const Status& status) {
    if (!status) return finish_transition(status);
    install_for_transition();
  });
}

void Stream::install_for_transition() {
  if (!adopting_) return finish_transition({});
  install_configuration(metadata_, *std::exchange(adopting_, std::nullopt), identity_.name);
  store_.save([this](const Status& status) { finish_transition(status); });
  if (service_) service_->apply_revision();
}

void Stream::finish_transition(const Status& status) {
  adopting_.reset();
  is_changing_membership_ = false;
  if (!status) handle_device_failure(status.error());
  update_role();
  const Status result = device_failure_ ? Status(make_error(*device_failure_)) : Status();
  for (const Callback<void>& waiter : std::exchange(current_waiters_, {})) waiter(result);
  if (!next_waiters_.empty()) start_transition();
}

}  // namespace walwitness
