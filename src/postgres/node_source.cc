#include "postgres/node_source.h"

#include <openssl/crypto.h>

#include <deque>

#include "base/check.h"
#include "base/units.h"
#include "postgres/module_protocol.h"
#include "postgres/node_identity.h"
#include "postgres/wal_download.h"
#include "postgres/wire.h"
#include "replication/log_queue.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kProgressTimeout = std::chrono::seconds(5);

class NodeSource final : public LogSource {
 public:
  NodeSource(EventLoop& loop, std::string name, PqOptions options, PqOptions sql_options,
             Result<ClusterMetadata> metadata)
      : loop_(loop),
        name_(std::move(name)),
        options_(std::move(options)),
        sql_options_(std::move(sql_options)),
        metadata_(std::move(metadata)),
        start_timer_(loop.create_timer([this] { serve_reads(); })),
        progress_timer_(loop.create_timer([this] {
          fail_reads({ErrorCode::kTimeout, fmt::format("the node sent no WAL for {}",
                                                       format_duration(kProgressTimeout))});
        })) {}

  const std::string& get_name() const override { return name_; }

  void read_log(const ReadLog& request, Callback<Bytes> on_done) override {
    reads_.push_back({request.begin_lsn, request.end_lsn, std::move(on_done)});
    if (!progress_timer_->is_started()) progress_timer_->start(kProgressTimeout);
    start_timer_->start({});
  }

 private:
  struct Read {
    Lsn begin_lsn;
    Lsn end_lsn;
    Callback<Bytes> on_done;
  };

  void serve_reads() {
    const std::weak_ptr<void> token = lifetime_.get_token();
    while (!reads_.empty()) {
      const Result<bool> is_available = prepare_read(reads_.front());
      if (!is_available) return fail_reads(is_available.error());
      if (!*is_available) break;
      const Read read = std::move(reads_.front());
      reads_.pop_front();
      read.on_done(take_received(read.end_lsn));
      if (token.expired()) return;
    }
    if (reads_.empty()) progress_timer_->cancel();
    if (download_) connection_->set_reading_paused(reads_.empty());
  }

  /// Takes the next step towards `read`. Returns true once its bytes have arrived.
  Result<bool> prepare_read(const Read& read) {
    if (!metadata_) {
      return make_error(ErrorCode::kLogNotRetained, "the node's history cannot be verified: {}",
                        metadata_.error().message);
    }
    if (connection_ && received_.get_start_lsn() != read.begin_lsn) disconnect();
    if (!connection_) connect(read.begin_lsn);
    if (!identity_) return false;
    if (read.end_lsn > checked_lsn_) {
      RETURN_IF_ERROR(check_node_log(*identity_, *metadata_, read.end_lsn));
      checked_lsn_ = read.end_lsn;
    }
    if (received_.get_end_lsn() >= read.end_lsn) return true;
    if (received_.get_end_lsn() < refused_end_lsn_) {
      if (!is_reading_file_) read_file_range();
    } else if (!download_) {
      start_download();
    }
    return false;
  }

  void connect(Lsn begin_lsn) {
    received_ = LogQueue(begin_lsn);
    connection_ = std::make_unique<ReplicationConnection>(loop_, options_);
    query_node_identity(*connection_, metadata_->history_files, [this](Result<NodeIdentity> node) {
      if (!node) return fail_reads(node.error());
      identity_ = std::move(*node);
      serve_reads();
    });
  }

  void start_download() {
    has_download_started_ = false;
    download_ = std::make_unique<WalDownload>(
        *connection_, identity_->metadata, "", received_.get_end_lsn(),
        WalDownload::Handlers{
            .on_started = [this] { has_download_started_ = true; },
            .on_wal = [this](WalData wal) { handle_wal(std::move(wal.data)); },
            .on_keepalive = [](const Keepalive&) {},
            .on_ended = [this](const Error& error) { handle_download_end(error); }});
  }

  /// A WAL sender opens a segment's file, and then fails with an internal error if the server has
  /// ever removed a later one (CheckXLogRemoved). That is so for a segment that a controller has
  /// copied for the archiver, which can be the last copy.
  void handle_download_end(const Error& error) {
    if (!has_download_started_ || connection_->get_sqlstate() != sqlstate::kInternalError) {
      return fail_reads(error);
    }
    download_.reset();
    connection_->set_reading_paused(false);
    const uint64_t segment_bytes = metadata_->segment_bytes;
    refused_end_lsn_ = get_segment_start(received_.get_end_lsn(), segment_bytes) + segment_bytes;
    serve_reads();
  }

  void read_file_range() {
    if (!sql_connection_) sql_connection_ = std::make_unique<PqConnection>(loop_, sql_options_);
    const uint64_t segment_bytes = metadata_->segment_bytes;
    const Lsn lsn = received_.get_end_lsn();
    const uint64_t size = std::min<uint64_t>(refused_end_lsn_ - lsn, kMaxWalRangeBytes);
    const std::string file = get_segment_file_name(
        get_timeline_at(identity_->metadata, Lsn{refused_end_lsn_.value - 1}).timeline, lsn,
        segment_bytes);
    is_reading_file_ = true;
    sql_connection_->execute(
        fmt::format("SET {0} = '{1} {2} {3}'; SHOW {0}", kWalRangeSetting, file,
                    lsn.value % segment_bytes + size, size),
        [=, this](const Result<PqResult>& result) { handle_file_range(file, size, result); });
  }

  /// A server without the module shows the setting's value.
  void handle_file_range(const std::string& file, uint64_t size, const Result<PqResult>& result) {
    is_reading_file_ = false;
    if (!result && result.error().code != ErrorCode::kInvalidArgument) {
      return fail_reads(result.error());
    }
    const std::string digits = result ? result->get_text(0, 0) : "";
    const Buffer buffer(size);
    if (digits.size() != 2 * size ||
        OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(buffer.data()), size, nullptr,
                              digits.c_str(), '\0') != 1) {
      return fail_reads({ErrorCode::kLogNotRetained,
                         fmt::format("its WAL sender refuses {}, and it has no walwitness module "
                                     "that can read the file",
                                     file)});
    }
    add_received(buffer.share(0, size));
  }

  void handle_wal(Bytes data) {
    // The status acknowledges nothing, but prevents wal_sender_timeout.
    connection_->send_status({});
    add_received(std::move(data));
  }

  void add_received(Bytes data) {
    received_.append(std::move(data));
    progress_timer_->start(kProgressTimeout);
    serve_reads();
  }

  Bytes take_received(Lsn end_lsn) {
    const Buffer buffer(end_lsn - received_.get_start_lsn());
    for (size_t offset = 0; offset < buffer.size();) {
      const Bytes slice = received_.get_slice(received_.get_start_lsn(), buffer.size() - offset);
      offset += slice.view().copy(buffer.data() + offset, slice.size());
      received_.release(received_.get_start_lsn() + slice.size());
    }
    return buffer.share(0, buffer.size());
  }

  void disconnect() {
    download_.reset();
    connection_.reset();
    sql_connection_.reset();
    is_reading_file_ = false;
    refused_end_lsn_ = {};
    identity_.reset();
    checked_lsn_ = {};
    received_ = LogQueue();
  }

  void fail_reads(Error error) {
    const std::weak_ptr<void> token = lifetime_.get_token();
    disconnect();
    progress_timer_->cancel();
    for (const Read& read : std::exchange(reads_, {})) {
      read.on_done(make_error(error));
      if (token.expired()) return;
    }
  }

  EventLoop& loop_;
  const std::string name_;
  const PqOptions options_;
  const PqOptions sql_options_;
  const Result<ClusterMetadata> metadata_;
  std::deque<Read> reads_;
  std::unique_ptr<ReplicationConnection> connection_;
  std::optional<NodeIdentity> identity_;
  /// The node's log is known to match up to here.
  Lsn checked_lsn_;
  std::unique_ptr<WalDownload> download_;
  bool has_download_started_ = false;
  /// The log below this position comes from the module, through sql_connection_.
  Lsn refused_end_lsn_;
  std::unique_ptr<PqConnection> sql_connection_;
  bool is_reading_file_ = false;
  LogQueue received_;
  std::unique_ptr<Timer> start_timer_;
  std::unique_ptr<Timer> progress_timer_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<LogSource> create_node_source(EventLoop& loop, std::string name, PqOptions options,
                                              PqOptions sql_options,
                                              const std::string& adapter_metadata) {
  return std::make_unique<NodeSource>(loop, std::move(name), std::move(options),
                                      std::move(sql_options), decode_metadata(adapter_metadata));
}

}  // namespace walwitness::postgres
