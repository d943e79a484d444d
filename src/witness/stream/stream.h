#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "registry/schema.h"
#include "witness/native/replica_verifier.h"
#include "witness/offload/offloaded_log_loader.h"
#include "witness/stream/fencing.h"
#include "witness/stream/stream_service.h"
#include "witness/stream/synchronizer.h"

namespace walwitness {

/// One stream on one witness, across terms. Used only on its shard's loop. Requests must have
/// passed validate_request. A reply may be sent from inside the call.
///
/// A promise takes effect in memory on receipt. It and a new configuration become durable in a
/// transition of three steps, each durable before the next, so that every crash point is safe:
///   1. Save the promise, so that the old term is not served again on a truncated log.
///   2. Truncate the log against the new history. What an override has dropped becomes orphaned
///   log.
///   3. Save the new configuration, whose history now describes every stored byte.
class Stream final : public AdapterStream {
 public:
  /// Bounds the memory of ReadLog requests, which continue after their connection has closed.
  static constexpr size_t kMaxPendingReadCount = 512;

  /// `metadata` is recovered from `metadata_log`, or names a new stream. The shard must have an
  /// adapter for its database kind. The stream is inactive until `start`.
  Stream(ShardContext& shard, Device& device, StreamId stream_id,
         std::unique_ptr<LogStore> metadata_log, StreamMetadata metadata,
         const std::vector<RunId>& recovered_runs);
  ~Stream() override;

  /// `promised_term` is a promise that the witness made elsewhere, or 0.
  void start(Term promised_term);
  void save_metadata(Callback<void> on_durable) { store_.save(std::move(on_durable)); }

  void seal(Seal request, Callback<SealResponse> reply);
  void synchronize(Synchronize request, Callback<SynchronizeResponse> reply);
  void apply_configuration(ApplyConfiguration request, Callback<EmptyResponse> reply);
  void report_configuration(GetConfiguration request, Callback<GetConfigurationResponse> reply);
  /// Either can be null.
  void apply_record(std::shared_ptr<const StreamRecord> record,
                    std::shared_ptr<const OffloadRecord> offload_record);
  /// See OffloadedLog::verify_objects.
  void verify_objects(std::vector<ObjectId> objects) {
    log_.get_offloaded_log().verify_objects(std::move(objects));
  }
  /// A request that has not started is dropped once `caller_token` has expired.
  void serve_log(ReadLog request, Callback<ReadLogResponse> reply,
                 std::weak_ptr<void> caller_token);
  void update_archive(UpdateArchive request, Callback<EmptyResponse> reply);
  void begin_resync(BeginResync request, Callback<BeginResyncResponse> reply);
  void record_busy_primary(ReportBusy request, Callback<EmptyResponse> reply);
  void prepare_removal(PrepareRemoval request, Callback<EmptyResponse> reply);
  void report_slot_table(GetSlotTable request, Callback<GetSlotTableResponse> reply);
  void accept_session(DatabaseKind database, std::unique_ptr<IncomingSession> session);
  void handle_tick(TimePoint now);
  void handle_space_change();
  /// Deletes the log of a copy that was never started, except what an override has dropped from the
  /// history of `current`.
  void discard_log(const Configuration& current);
  std::vector<OrphanStatus> list_orphans() const { return log_.list_orphans(); }
  void discard_orphans();

  const StreamMetadata& get_metadata() const { return metadata_; }
  /// Returns nullopt if only a tombstone remains.
  std::optional<StreamStatus> get_status() const;

  EventLoop& get_loop() override { return shard_.loop; }
  EventLoop* find_forwarder_loop() override { return shard_.forwarder_loop; }
  const StreamOptions& get_options() const override { return shard_.options; }
  const std::string& get_host_name() const override { return identity_.name; }
  const Configuration& get_configuration() const override { return metadata_.configuration; }
  WitnessRole get_role() const override { return role_; }
  bool has_loaded_offloaded_log() const override { return loader_ && loader_->is_complete(); }
  Lsn get_start_lsn() const override { return log_.get_start_lsn(); }
  Lsn get_flush_lsn() const override { return log_.get_end_lsn(); }
  Lsn get_commit_lsn() const override { return std::min(metadata_.commit_lsn, get_flush_lsn()); }
  const std::vector<Slot>& get_durable_slots() const override { return store_.get_durable_slots(); }
  const std::string& get_adapter_metadata() const override { return metadata_.adapter_metadata; }
  void put_adapter_metadata(std::string metadata, Callback<void> on_durable) override;
  bool is_primary_asynchronous() const override { return metadata_.is_primary_asynchronous; }
  void set_primary_asynchronous(bool is_asynchronous) override;
  Status check_session(SessionKind kind, SystemId system_id, Term term) const override;
  Result<std::unique_ptr<StreamWriter>> open_writer(StreamWriter::Handlers handlers) override;
  Status skip_log(Lsn start_lsn) override;
  void open_reader(ReaderRequest request, Callback<std::unique_ptr<StreamReader>> on_done) override;
  void read_log(Lsn begin_lsn, size_t max_bytes, Callback<Bytes> on_done) override;

 private:
  StreamContext make_context() {
    return {shard_, device_, store_, metadata_, log_, *adapter_, reservation_};
  }
  const Configuration& get_newest_configuration() const;
  Status check_current_term(SessionKind kind) const;
  /// Succeeds if this witness is the owner of the slots of `term`, leaving or not.
  Status check_owner(SystemId system_id, Term term) const;
  void handle_saved();
  void handle_device_failure(const Error& error);
  void update_role();
  /// Ends the sessions and any copy.
  void stop_activity(const Error& error);
  Error make_term_end_error(Term next_term) const;

  // Reconfiguration, in stream_transition.cc.
  /// Passes on the last record boundary that is readable from `lsn` on, where `scanner` stands, or
  /// `record_end_lsn` if there is no later one.
  void scan_readable_records(const std::shared_ptr<RecordScanner>& scanner, Lsn lsn,
                             Lsn record_end_lsn, const std::function<void(Lsn)>& on_done);
  /// Returns false if damaged log that the primary lost would make the end of the log unreachable.
  bool is_log_end_readable(const Configuration& base) const;
  /// `record_end_lsn` is a record boundary, at which the response ends if the log is damaged above.
  Result<SealResponse> make_seal_response(const Seal& request, Lsn record_end_lsn) const;
  Status accept_claim(const Configuration& base, Term term);
  Status announce_configuration(const Configuration& configuration);
  void promise_term(Term term);
  /// Keeps the log from `fork_lsn` as orphaned log, and removes it from the stream's.
  void orphan_log(Lsn fork_lsn);
  /// Does that with the log that an override may have dropped from the history of `next`.
  void orphan_dropped_log(const Configuration& next);
  /// Forgets everything but the terms and the orphaned log, for a deleted or recreated stream.
  void reset_stream(Configuration configuration);
  /// Completes once every promise and configuration accepted so far is durable and in effect.
  void wait_for_transition(Callback<void> on_done);
  void start_transition();
  void truncate_for_transition();
  void install_for_transition();
  void finish_transition(const Status& status);
  Result<SynchronizeResponse> load_offloaded_log(const Synchronize& request);
  void start_synchronizer(const Synchronize& request, Callback<SynchronizeResponse> reply);

  struct PacedRead {
    ReadLog request;
    Callback<ReadLogResponse> reply;
    std::weak_ptr<void> caller_token;
  };
  void start_paced_read();
  void start_read(ReadLog request, Callback<ReadLogResponse> reply);

  bool is_log_needed() const;
  void collect_retired_log(TimePoint now);
  void report_retired_bytes(uint64_t retired_bytes);
  /// Fails if the stream is new to this witness, and its device has no room for it.
  Status reserve_space(const std::string& adapter_metadata);
  void update_reservation();

  ShardContext& shard_;
  Device& device_;
  WitnessIdentity identity_;
  MetadataStore store_;
  StreamMetadata& metadata_;
  StreamLog log_;
  SpaceReservation reservation_{device_};
  std::optional<Error> device_failure_;
  WitnessRole role_ = WitnessRole::kRetired;
  DatabaseKind adapter_kind_;
  std::unique_ptr<StreamAdapter> adapter_;
  std::vector<Slot> reported_slots_;
  std::unique_ptr<StreamService> service_;
  std::unique_ptr<Synchronizer> synchronizer_;
  std::unique_ptr<OffloadedLogLoader> loader_;

  /// For the next transition, and for the current one.
  std::optional<Configuration> announced_;
  std::optional<Configuration> adopting_;
  std::vector<Callback<void>> next_waiters_;
  std::vector<Callback<void>> current_waiters_;
  /// True from step 2 of a transition that changes the membership until its end.
  bool is_changing_membership_ = false;

  std::shared_ptr<const StreamRecord> record_;
  TimePoint last_use_time_;
  uint64_t retired_bytes_ = 0;
  size_t pending_read_count_ = 0;
  /// The paced ReadLog requests, of which only the first runs.
  std::deque<PacedRead> paced_reads_;
  ReplicaVerifier replica_verifier_{*this};
  Lifetime lifetime_;
};

}  // namespace walwitness
