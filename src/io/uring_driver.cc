#include <liburing.h>
#include <sys/epoll.h>

#include <unordered_map>

#include "base/check.h"
#include "io/io_driver.h"

namespace walwitness {
namespace {

constexpr unsigned kSubmissionQueueSize = 128;
constexpr unsigned kCompletionQueueSize = 1024;
constexpr size_t kTransferBatchSize = 16;

/// The two highest bits of a request's user_data. The others hold an identifier or an index.
enum class RequestKind : uint8_t { kPoll, kSocket, kFile, kIgnored };
constexpr int kKindShift = 62;

/// Sockets use multishot polls for readiness, and one system call per batch of transfers. The
/// kernel ties a request to the submitting thread, so requests are queued until the loop runs.
class UringDriver final : public IoDriver {
 public:
  UringDriver(const io_uring& ring, TaskInbox& inbox) : ring_(ring), inbox_(inbox) {}
  ~UringDriver() override { io_uring_queue_exit(&ring_); }

  Status watch(int descriptor, uint32_t flags, WatchId watch_id) override {
    watches_[watch_id] = {descriptor, flags};
    unsubmitted_watches_.push_back(watch_id);
    return {};
  }

  void unwatch(int, WatchId watch_id) override {
    watches_.erase(watch_id);
    // The poll holds a reference that keeps the socket open.
    io_uring_prep_cancel64(add_request(RequestKind::kIgnored, 0), watch_id, 0);
    submit_requests();
  }

  void wait_for_events(Duration timeout, std::vector<ReadinessEvent>& events) override {
    for (const WatchId watch_id : std::exchange(unsubmitted_watches_, {})) add_poll(watch_id);
    add_file_requests();
    if (timeout > Duration::zero() && events_.empty()) {
      __kernel_timespec limit{timeout.count() / std::nano::den, timeout.count() % std::nano::den};
      io_uring_cqe* completion = nullptr;
      check_enter(io_uring_submit_and_wait_timeout(&ring_, &completion, 1, &limit, nullptr));
    } else {
      check_enter(io_uring_submit_and_get_events(&ring_));
    }
    process_completions();
    events.swap(events_);
    events_.clear();
  }

  size_t get_batch_size() const override { return kTransferBatchSize; }

  void run_transfers(std::span<SocketTransfer> transfers) override {
    add_file_requests();
    for (size_t index = 0; index < transfers.size(); ++index) {
      const SocketTransfer& transfer = transfers[index];
      const iovec& part = *transfer.message.msg_iov;
      io_uring_sqe* request = add_request(RequestKind::kSocket, index);
      if (transfer.is_send) {
        io_uring_prep_sendmsg(request, transfer.descriptor, &transfer.message, transfer.kFlags);
      } else {
        io_uring_prep_recv(request, transfer.descriptor, part.iov_base, part.iov_len, MSG_DONTWAIT);
      }
    }
    socket_transfers_ = transfers;
    // With MSG_DONTWAIT the requests complete during submission.
    for (unfinished_count_ = transfers.size(); unfinished_count_ > 0;) wait_for_completion();
  }

  void start_file_transfer(std::shared_ptr<FileTransfer> transfer,
                           Callback<size_t> on_done) override {
    file_requests_[++last_file_request_id_] = {std::move(transfer), std::move(on_done)};
    unsubmitted_files_.push_back(last_file_request_id_);
  }

  void finish_file_transfers() override {
    while (!file_requests_.empty()) {
      add_file_requests();
      wait_for_completion();
    }
  }

 private:
  struct Watch {
    int descriptor = -1;
    uint32_t flags = 0;
  };
  struct FileRequest {
    std::shared_ptr<FileTransfer> transfer;
    Callback<size_t> on_done;
  };

  static void check_enter(int result) {
    CHECK(result >= 0 || result == -EINTR || result == -ETIME || result == -EAGAIN ||
              result == -EBUSY,
          "io_uring_enter failed: {}", describe_errno(-result));
  }

  void submit_requests() { check_enter(io_uring_submit(&ring_)); }

  void wait_for_completion() {
    check_enter(io_uring_submit_and_wait(&ring_, 1));
    process_completions();
  }

  /// The io_uring_prep functions leave user_data unchanged.
  io_uring_sqe* add_request(RequestKind kind, uint64_t identifier) {
    while (io_uring_sq_space_left(&ring_) == 0) submit_requests();
    io_uring_sqe* request = io_uring_get_sqe(&ring_);
    io_uring_sqe_set_data64(request, static_cast<uint64_t>(kind) << kKindShift | identifier);
    return request;
  }

  void add_poll(WatchId watch_id) {
    const auto watch = watches_.find(watch_id);
    if (watch == watches_.end()) return;
    io_uring_prep_poll_multishot(add_request(RequestKind::kPoll, watch_id),
                                 watch->second.descriptor, watch->second.flags);
  }

  void add_file_requests() {
    for (const uint64_t request_id : unsubmitted_files_) {
      const FileTransfer& transfer = *file_requests_.at(request_id).transfer;
      const std::span<const iovec> parts = transfer.get_parts();
      const auto prepare_request = transfer.is_write() ? io_uring_prep_writev : io_uring_prep_readv;
      prepare_request(add_request(RequestKind::kFile, request_id), transfer.get_descriptor(),
                      parts.data(), parts.size(), transfer.get_offset());
    }
    unsubmitted_files_.clear();
  }

  void process_completions() {
    for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0;) {
      const uint64_t identifier = completion->user_data & ((uint64_t{1} << kKindShift) - 1);
      const auto kind = static_cast<RequestKind>(completion->user_data >> kKindShift);
      if (kind == RequestKind::kPoll) {
        finish_poll(identifier, *completion);
      } else if (kind == RequestKind::kSocket) {
        socket_transfers_[identifier].result = completion->res;
        --unfinished_count_;
      } else if (kind == RequestKind::kFile) {
        finish_file_request(identifier, completion->res);
      }
      io_uring_cqe_seen(&ring_, completion);
    }
  }

  void finish_poll(WatchId watch_id, const io_uring_cqe& completion) {
    if (completion.res > 0) events_.push_back({watch_id, static_cast<uint32_t>(completion.res)});
    // The kernel ends a multishot poll on queue overflow, and when its thread exits.
    if ((completion.flags & IORING_CQE_F_MORE) == 0) unsubmitted_watches_.push_back(watch_id);
  }

  void finish_file_request(uint64_t request_id, int call_result) {
    FileRequest& request = file_requests_.at(request_id);
    // ECANCELED: the submitting thread exited before the request started.
    if (call_result == -ECANCELED || !request.transfer->advance(call_result)) {
      return unsubmitted_files_.push_back(request_id);
    }
    inbox_.post([on_done = std::move(request.on_done), result = request.transfer->get_result()] {
      on_done(result);
    });
    file_requests_.erase(request_id);
  }

  io_uring ring_;
  TaskInbox& inbox_;
  std::unordered_map<WatchId, Watch> watches_;
  std::vector<WatchId> unsubmitted_watches_;
  std::vector<ReadinessEvent> events_;
  std::span<SocketTransfer> socket_transfers_;
  size_t unfinished_count_ = 0;
  std::unordered_map<uint64_t, FileRequest> file_requests_;
  std::vector<uint64_t> unsubmitted_files_;
  uint64_t last_file_request_id_ = 0;
};

}  // namespace

Result<std::unique_ptr<IoDriver>> create_uring_driver(TaskInbox& inbox) {
  io_uring_params parameters{
      .cq_entries = kCompletionQueueSize,
      .flags = IORING_SETUP_CQSIZE | IORING_SETUP_SUBMIT_ALL | IORING_SETUP_COOP_TASKRUN};
  io_uring ring{};
  if (const int result = io_uring_queue_init_params(kSubmissionQueueSize, &ring, &parameters)) {
    return make_error(ErrorCode::kUnavailable,
                      "io_uring_setup failed: {}; io_uring needs Linux 5.19 and can be denied by "
                      "seccomp or kernel.io_uring_disabled; use the epoll backend instead",
                      describe_errno(-result));
  }
  return std::make_unique<UringDriver>(ring, inbox);
}

}  // namespace walwitness
