#include "tools/bench/postgres_nodes.h"

#include "base/check.h"
#include "postgres/compressed_wal.h"
#include "postgres/naming.h"
#include "postgres/wal_download.h"
#include "postgres/wire.h"
#include "replication/log_queue.h"
#include "tools/bench/postgres_server.h"

namespace walwitness::bench {
namespace {

constexpr Lsn kBeginLsn = WalGenerator::kBeginLsn;
/// A log host that reconnects compares the end of its log with the primary's.
constexpr uint64_t kRetainedBytes = 128 * kKiB;
constexpr Duration kReconnectInterval = std::chrono::milliseconds(20);

Result<std::unique_ptr<PostgresServer>> create_server(EventLoop& loop,
                                                      const SyntheticStream& stream,
                                                      const PostgresNodeOptions& options,
                                                      PostgresServer::Handlers handlers) {
  EventLoop& login_loop = *options.login_loops[stream.load.seed % options.login_loops.size()];
  return PostgresServer::create(loop, login_loop, stream.configuration.system_id, options.tls,
                                std::move(handlers));
}

/// The result is valid until this thread's next call.
Result<postgres::WalData> decompress_wal(std::string_view body, ZSTD_DCtx& stream_context) {
  thread_local const auto decompressor = std::make_shared<postgres::WalDecompressor>();
  thread_local const std::shared_ptr<ZSTD_DCtx> frame_context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const auto [size, error] = decompressor->decompress_body(body, *frame_context, stream_context);
  if (error) return make_error(ErrorCode::kProtocolError, "cannot decompress WAL: {}", error);
  const Bytes message(std::shared_ptr<const char>(decompressor, decompressor->get_output()), size);
  const Lsn begin_lsn{postgres::FieldReader(body.substr(1)).read_integer<uint64_t>()};
  return postgres::WalData{begin_lsn, message.slice(postgres::kWalDataHeaderBytes)};
}

class PostgresPrimary final : public PacedPrimary {
 public:
  PostgresPrimary(EventLoop& loop, SyntheticStream& stream, const WalSample& sample)
      : PacedPrimary(loop, stream, kDefaultSendInterval),
        generator_(sample, stream.configuration.system_id) {}

  Result<std::string> start_listening(const PostgresNodeOptions& options) {
    ASSIGN_OR_RETURN(server_,
                     create_server(get_loop(), get_stream(), options,
                                   {.get_flush_lsn = [this] { return wal_.get_end_lsn(); },
                                    .wal = &wal_,
                                    .on_status = [this](Lsn lsn) { handle_status(lsn); }}));
    return server_->get_address();
  }

 private:
  /// The server stays, since the log host would report its loss.
  void disconnect() override {}

  uint64_t extend_log(uint64_t payload_bytes) override {
    generator_.generate_records(target_lsn_ += payload_bytes, unflushed_wal_);
    return generator_.get_end_lsn() - kBeginLsn;
  }

  void send_log() override {
    get_stream().checksums.append_log(unflushed_wal_);
    wal_.append(Bytes(unflushed_wal_));
    unflushed_wal_.clear();
    server_->send_wal();
  }

  void handle_status(Lsn flush_lsn) {
    if (flush_lsn > wal_.get_end_lsn()) {
      return record_error({ErrorCode::kProtocolError,
                           fmt::format("the log host reported flush_lsn={}, past the WAL's end {}",
                                       flush_lsn, wal_.get_end_lsn())});
    }
    if (flush_lsn <= kBeginLsn) return;
    wal_.release(Lsn{server_->get_oldest_slot_lsn().value - kRetainedBytes});
    acknowledge_commits(flush_lsn - kBeginLsn);
  }

  WalGenerator generator_;
  /// Where the WAL would end if records had any size.
  Lsn target_lsn_ = kBeginLsn;
  std::string unflushed_wal_;
  LogQueue wal_{kBeginLsn};
  std::unique_ptr<PostgresServer> server_;
};

class PostgresStandby final : public SyntheticReplica {
 public:
  PostgresStandby(EventLoop& loop, const SyntheticStream& stream, std::string name,
                  const PostgresNodeOptions& options)
      : SyntheticReplica(loop, stream, std::move(name)),
        options_(options),
        reconnect_timer_(loop.create_timer([this] { open_session(); })) {}

  /// The log host advances a slot only as far as the node at the replica's address confirms.
  Result<std::string> start_listening() {
    ASSIGN_OR_RETURN(server_, create_server(get_loop(), get_stream(), options_,
                                            {.get_flush_lsn = [this] { return get_flush_lsn(); }}));
    return server_->get_address();
  }

 private:
  Lsn get_flush_lsn() const { return kBeginLsn + get_received_bytes(); }

  void open_session() override {
    connection_.emplace(
        get_loop(),
        postgres::PqOptions{
            .address = options_.standby_address,
            .parameters = {{"user", get_stream().configuration.stream},
                           {"replication", "true"},
                           {"options", options_.compresses_wal ? postgres::kCompressionOption : ""},
                           {"sslmode", options_.tls ? "require" : "disable"},
                           {"sslcert", options_.tls_files.certificate_file},
                           {"sslkey", options_.tls_files.key_file}}});
    const std::shared_ptr<ZSTD_DCtx> stream_context(
        postgres::WalDecompressor::create_stream_context(), ZSTD_freeDCtx);
    download_.emplace(
        *connection_,
        postgres::ClusterMetadata{.segment_bytes = WalGenerator::kSegmentBytes, .timeline = 1},
        postgres::get_slot_name(get_name()), get_flush_lsn(),
        postgres::WalDownload::Handlers{
            .on_started = [this] { schedule_status(); },
            .on_wal = [this](const postgres::WalData& wal) { receive_wal(wal.data.view()); },
            .on_keepalive = [this](const postgres::Keepalive&) { schedule_status(); },
            .on_ended = [this](const Error& error) { handle_end(error); },
            .decompress_wal =
                [stream_context](std::string_view body) {
                  return decompress_wal(body, *stream_context);
                }});
  }

  void close_session() override {
    reconnect_timer_->cancel();
    download_.reset();
    connection_.reset();
  }

  void handle_end(Error error) {
    if (connection_->get_sqlstate() == postgres::sqlstate::kInvalidatedSlot) {
      error.code = ErrorCode::kResyncRequired;
    }
    close_session();
    const bool is_temporary =
        error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout;
    is_temporary ? reconnect_timer_->start(kReconnectInterval) : record_stop(error);
  }

  void receive_wal(std::string_view data) {
    record_paced_delivery(get_received_bytes() + data.size());
    if (!get_stream().checksums.verify_log(cursor_, data)) {
      record_wrong_log(fmt::format("wrong WAL before {}", postgres::format_lsn(get_flush_lsn())));
    }
    schedule_status();
  }

  /// A walreceiver reports once per batch of messages.
  void schedule_status() {
    if (std::exchange(is_status_scheduled_, true)) return;
    get_loop().defer(lifetime_.guard([this] {
      is_status_scheduled_ = false;
      const Lsn lsn = get_flush_lsn();
      if (connection_) connection_->send_status({lsn, lsn, lsn});
    }));
  }

  const PostgresNodeOptions& options_;
  LogChecksums::Cursor cursor_;
  std::unique_ptr<PostgresServer> server_;
  std::optional<postgres::ReplicationConnection> connection_;
  std::optional<postgres::WalDownload> download_;
  std::unique_ptr<Timer> reconnect_timer_;
  bool is_status_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<SyntheticPrimary>> create_postgres_primary(
    EventLoop& loop, SyntheticStream& stream, const PostgresNodeOptions& options) {
  auto primary = std::make_unique<PostgresPrimary>(loop, stream, options.sample);
  Configuration& configuration = stream.configuration;
  configuration.database = DatabaseKind::kPostgres;
  configuration.settings = {{std::string(postgres::kRequireModuleSetting.key), "off"}};
  configuration.primary.incarnation = PostgresServer::kIncarnation;
  ASSIGN_OR_RETURN(configuration.primary.address, primary->start_listening(options));
  return primary;
}

Result<std::unique_ptr<SyntheticReplica>> create_postgres_standby(
    EventLoop& loop, SyntheticStream& stream, size_t replica_index,
    const PostgresNodeOptions& options) {
  Member& member = stream.configuration.replicas[replica_index];
  auto standby = std::make_unique<PostgresStandby>(loop, stream, member.name, options);
  ASSIGN_OR_RETURN(member.address, standby->start_listening());
  return standby;
}

}  // namespace walwitness::bench
