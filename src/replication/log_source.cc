#include "replication/log_source.h"

#include "base/check.h"
#include "protocol/rpc_client.h"

namespace walwitness {
namespace {

/// Pipelined reads wait behind each other on a slow link, so their timeout is long.
constexpr Duration kReadTimeout = std::chrono::seconds(30);
constexpr Duration kFirstProbeTimeout = std::chrono::seconds(1);
constexpr Duration kProbeInterval = std::chrono::milliseconds(500);

/// Detects a dead node early with probes: reads of an empty range, which need no disk. RpcClient
/// fails every call if a probe times out and nothing has arrived since it was sent.
class NativeSource final : public LogSource {
 public:
  NativeSource(EventLoop& loop, const Member& member)
      : name_(member.name), client_(loop, member.address), probe_timer_(loop.create_timer([this] {
          if (pending_read_count_ > 0) send_probe();
        })) {}

  const std::string& get_name() const override { return name_; }

  void read_log(const ReadLog& request, Callback<Bytes> on_done) override {
    ++pending_read_count_;
    if (!probe_timer_->is_started()) {
      probe_ = {.stream = request.stream, .system_id = request.system_id};
      send_probe();
    }
    client_.call(request, kReadTimeout,
                 [this, size = request.end_lsn - request.begin_lsn,
                  on_done = std::move(on_done)](Result<ReadLogResponse> response) {
                   --pending_read_count_;
                   has_answered_ |= response.has_value();
                   if (!response) return on_done(make_error(response.error()));
                   if (response->data.size() != size) {
                     return on_done(make_error(ErrorCode::kProtocolError,
                                               "ReadLog returned {} bytes, expected {}",
                                               response->data.size(), size));
                   }
                   on_done(Bytes(std::move(response->data)));
                 });
  }

 private:
  void send_probe() {
    probe_timer_->start(kProbeInterval);
    client_.call(
        probe_, has_answered_ ? kSessionTimeout : kFirstProbeTimeout,
        [this](const Result<ReadLogResponse>& response) { has_answered_ |= response.has_value(); });
  }

  std::string name_;
  RpcClient client_;
  ReadLog probe_;
  std::unique_ptr<Timer> probe_timer_;
  size_t pending_read_count_ = 0;
  bool has_answered_ = false;
};

struct ReadLogOperation {
  ReadLog request;
  std::function<const History&()> get_history;
  LocalLogRead read;
  Callback<ReadLogResponse> reply;
  std::string data;
};

void continue_read(const std::shared_ptr<ReadLogOperation>& operation) {
  const ReadLog& request = operation->request;
  const History& history = operation->get_history();
  if (const Lsn divergence_lsn = find_divergence(request.history, history);
      divergence_lsn < request.end_lsn) {
    return operation->reply(make_error(
        ErrorCode::kHistoryDiverged, "stream {}: the histories agree below lsn={}, not end_lsn={}",
        request.stream, divergence_lsn, request.end_lsn));
  }
  const Lsn next_lsn = request.begin_lsn + operation->data.size();
  if (next_lsn == request.end_lsn) {
    return operation->reply(ReadLogResponse{std::move(operation->data)});
  }
  operation->read(next_lsn, request.end_lsn - next_lsn, [operation](Result<Bytes> part) {
    if (!part) return operation->reply(make_error(part.error()));
    operation->data += part->view();
    continue_read(operation);
  });
}

}  // namespace

std::unique_ptr<LogSource> create_native_source(EventLoop& loop, const Member& member) {
  return std::make_unique<NativeSource>(loop, member);
}

void serve_read_log(ReadLog request, std::function<const History&()> get_history, LocalLogRead read,
                    Callback<ReadLogResponse> reply) {
  if (request.begin_lsn > request.end_lsn ||
      request.end_lsn - request.begin_lsn > ReadLog::kMaxBytes) {
    return reply(make_error(ErrorCode::kLimitExceeded,
                            "ReadLog range [{}, {}) is reversed or exceeds {} bytes",
                            request.begin_lsn, request.end_lsn, ReadLog::kMaxBytes));
  }
  continue_read(std::make_shared<ReadLogOperation>(ReadLogOperation{
      std::move(request), std::move(get_history), std::move(read), std::move(reply)}));
}

}  // namespace walwitness
