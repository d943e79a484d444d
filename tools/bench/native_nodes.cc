#include "tools/bench/native_nodes.h"

#include <cstring>

#include "base/codec.h"
#include "walwitness/lifetime.h"
#include "walwitness/log_reader.h"

namespace walwitness::bench {
namespace {

class NativePrimary final : public SyntheticPrimary {
 public:
  NativePrimary(EventLoop& loop, SyntheticStream& stream, Compression compression)
      : SyntheticPrimary(loop, stream),
        compression_(compression),
        payloads_(*stream.payloads, stream.load.seed),
        log_(create_memory_log_store(loop)) {}

  void connect() override {
    const auto on_commit = [this](Lsn commit_lsn) {
      log_->release(commit_lsn);
      acknowledge_commits(commit_lsn.value);
      // The last commit's position can lie inside a block.
      get_stream().committed_bytes.store(commit_lsn.value, std::memory_order_relaxed);
    };
    writer_ = create_log_writer(
        get_loop(), get_stream().configuration, *log_, {.compression = compression_},
        {.on_commit = on_commit, .on_fenced = [this](const Error& error) { record_error(error); }});
    writer_->allow_blocks(true);
  }

 private:
  void disconnect() override { writer_.reset(); }

  std::optional<AppendedCommit> append_commit() override {
    if (writer_->is_full()) return std::nullopt;
    // One buffer per thread stays in the cache.
    thread_local std::string payload;
    payload = payloads_.take_payload();
    const RecordStamp stamp{record_count_++, get_loop().get_time()};
    std::memcpy(payload.data(), &stamp, sizeof stamp);
    const Result<Lsn> end_lsn = writer_->append(payload);
    if (end_lsn) return AppendedCommit{end_lsn->value, payload.size()};
    record_error(end_lsn.error());
    return std::nullopt;
  }

  const Compression compression_;
  PayloadSequence payloads_;
  uint64_t record_count_ = 0;
  std::unique_ptr<LogStore> log_;
  std::unique_ptr<LogWriter> writer_;
};

class NativeReplica final : public SyntheticReplica {
 public:
  NativeReplica(EventLoop& loop, const SyntheticStream& stream, std::string name)
      : SyntheticReplica(loop, stream, std::move(name)),
        verifier_(*stream.payloads, stream.load.seed),
        log_(create_memory_log_store(loop)) {}

 private:
  void open_session() override {
    reader_ = create_log_reader(
        get_loop(), get_stream().configuration, get_name(), *log_, Lsn{get_received_bytes()},
        {.on_record = [this](Lsn end_lsn, std::string_view data) { handle_record(end_lsn, data); },
         .on_stopped = [this](const Error& error) { record_stop(error); }});
  }

  void close_session() override { reader_.reset(); }

  void handle_record(Lsn end_lsn, std::string_view payload) {
    if (!std::exchange(is_release_scheduled_, true)) {
      get_loop().defer(lifetime_.guard([this] {
        is_release_scheduled_ = false;
        log_->release(Lsn{get_received_bytes()});
      }));
    }
    const Result<TimePoint> append_time = verifier_.verify_record(payload);
    if (!append_time) record_wrong_log(append_time.error().message);
    record_delivery(end_lsn.value, append_time ? std::optional(*append_time) : std::nullopt);
  }

  RecordVerifier verifier_;
  std::unique_ptr<LogStore> log_;
  std::unique_ptr<LogReader> reader_;
  bool is_release_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace

Result<TimePoint> RecordVerifier::verify_record(std::string_view payload) {
  const uint64_t record_index = record_count_++;
  const std::string_view expected = payloads_.take_payload();
  if (payload.size() != expected.size()) {
    return make_error(ErrorCode::kCorruption, "record_index={} has size={}, expected {}",
                      record_index, payload.size(), expected.size());
  }
  const auto stamp = load_unaligned<RecordStamp>(payload.data());
  if (stamp.record_index != record_index) {
    return make_error(ErrorCode::kCorruption, "received record_index={}, expected {}",
                      stamp.record_index, record_index);
  }
  if (payload.substr(sizeof stamp) != expected.substr(sizeof stamp)) {
    return make_error(ErrorCode::kCorruption, "record_index={} has wrong content", record_index);
  }
  return stamp.append_time;
}

std::unique_ptr<SyntheticPrimary> create_native_primary(EventLoop& loop, SyntheticStream& stream,
                                                        Compression compression) {
  return std::make_unique<NativePrimary>(loop, stream, compression);
}

std::unique_ptr<SyntheticReplica> create_native_replica(EventLoop& loop,
                                                        const SyntheticStream& stream,
                                                        std::string name) {
  return std::make_unique<NativeReplica>(loop, stream, std::move(name));
}

}  // namespace walwitness::bench
