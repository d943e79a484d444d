#include "tests/journal_benchmark/retaining_witness.h"

#include "base/logging.h"
#include "base/result_testing.h"
#include "journal/limits.h"
#include "journal/recovery.h"
#include "protocol/rpc_client.h"
#include "replication/record_format.h"
#include "witness/stream_metadata.h"

namespace walwitness::journal {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(60);
constexpr size_t kShardCount = 8;
constexpr uint64_t kRecordBytes = GeneratedLog::kPayloadBytes;

}  // namespace

RetainingWitness::RetainingWitness(const RetentionScenario& scenario)
    : retaining_stream_count_(scenario.is_compacted ? 1 : kStreamCount) {
  set_log_level(LogLevel::kWarning);
  // As `walwitness serve`, with a capacity and caps at which no stream is throttled.
  options_.journal = {.capacity_bytes = scenario.retained_bytes * 3,
                      .segment_bytes = scenario.segment_bytes,
                      .uses_huge_pages = true};
  get_disk().options.capacity_bytes = options_.journal.capacity_bytes;
  const uint64_t segment_bytes = get_value(derive_limits(options_.journal)).segment_bytes;
  start_process();
  while (streams_.size() < kStreamCount) create_stream(scenario.retained_bytes * 2);
  kill_process();

  generated_log_.emplace(list_head_logs(), segment_bytes, scenario.retained_bytes);
  generated_log_->add_to_journal(machine_.start_process().get_file_system(), get_disk(),
                                 options_.data_directories[0]);
  restart();
  const auto get_batch_bytes = [&] {
    return static_cast<uint64_t>(collect_metrics().journals[0].batch_bytes.get_sum());
  };
  while (get_batch_bytes() + kStreamCount * kRecordBytes < segment_bytes / 100 * 97) {
    commit_records();
  }
  kill_process();
}

void RetainingWitness::wait_until(const std::function<bool()>& condition) {
  CHECK(world_.run_until(condition, kTimeout), "the witness made no progress within kTimeout");
}

template <typename Request>
typename Request::Response RetainingWitness::call(const Request& request) {
  std::optional<typename Request::Response> response;
  RpcClient client(client_loop_, options_.listen_address);
  client.call(request, kTimeout, [&](auto result) { response = get_value(std::move(result)); });
  wait_until([&] { return response.has_value(); });
  return *response;
}

void RetainingWitness::start_process() {
  process_ = &machine_.start_process();
  WitnessLoops loops{&process_->add_loop(), {}, {&process_->add_loop()}};
  while (loops.shards.size() < kShardCount) loops.shards.push_back(&process_->add_loop());
  bool has_started = false;
  witness_ = &process_->own(get_value(create_witness(loops, nullptr, options_, [&](Status status) {
    get_value(std::move(status));
    has_started = true;
  })));
  wait_until([&] { return has_started; });
}

void RetainingWitness::kill_process() {
  writers_.clear();
  process_->crash();
}

void RetainingWitness::create_stream(uint64_t cap_bytes) {
  Configuration stream{.stream = fmt::format("stream-{}", streams_.size()),
                       .system_id = SystemId{1},
                       .primary = {"primary", "client:1", Incarnation{1}},
                       .replicas = {{"replica", "client:2"}},
                       .retention_cap_bytes = cap_bytes};
  const Synchronize request{.base = stream, .term = Term{1}, .slots = {{"replica"}}};
  SynchronizeResponse response = call(request);
  while (!response.is_complete) response = call(request);
  stream.term = request.term;
  stream.history = {{stream.term, Lsn{}}};
  stream.witness = {options_.name, options_.listen_address, response.incarnation};
  call(ApplyConfiguration{stream});
  streams_.push_back(stream);
}

/// Returns the log that ends each retaining stream, in the order of streams_.
std::vector<LogId> RetainingWitness::list_head_logs() {
  FileSystem& file_system = machine_.start_process().get_file_system();
  const std::string& directory = options_.data_directories[0];
  const auto manifest = get_value(Manifest::open(file_system, directory, true));
  const auto recovered = get_value(recover_journal(file_system, directory, *manifest, {}, true));
  std::map<std::string, LogId> head_by_stream;
  for (const auto& [log_id, log] : recovered.catalog.get_logs()) {
    if (get_run_id(log_id) != kMetadataRunId) continue;
    const StreamMetadata metadata = get_value(decode_stream_metadata(log.metadata.value));
    head_by_stream[metadata.configuration.stream] =
        make_log_id(get_stream_id(log_id), metadata.runs.head.value());
  }
  std::vector<LogId> log_ids(retaining_stream_count_);
  for (size_t index = 0; index < log_ids.size(); ++index) {
    log_ids[index] = head_by_stream.at(streams_[index].stream);
  }
  return log_ids;
}

void RetainingWitness::restart() {
  kill_process();
  start_process();
  for (const Configuration& stream : streams_) {
    writers_.emplace_back(client_loop_, options_.listen_address,
                          OpenWriter{stream.stream, stream.system_id, stream.term,
                                     stream.primary.name, stream.primary.incarnation},
                          empty_log_);
  }
  commit_records();
}

void RetainingWitness::commit_records() {
  const std::string payload(kRecordBytes - sizeof(RecordHeader), 'x');
  std::string record(kRecordBytes, '\0');
  for (TestWriter& writer : writers_) {
    wait_until([&] {
      CHECK(!writer.error, "the session of a primary ended: {}", *writer.error);
      return writer.progress.limit_lsn >= writer.sent_lsn + kRecordBytes;
    });
    encode_log_record(writer.sent_lsn, payload, Compression::kNone, record.data());
    writer.send_append(writer.sent_lsn, record);
    writer.sent_lsn += kRecordBytes;
  }
  for (TestWriter& writer : writers_) {
    wait_until([&] { return writer.commit_lsn == writer.sent_lsn; });
  }
}

Status RetainingWitness::sweep_log(uint64_t read_count) {
  Status status;
  uint64_t completed_count = 0;
  const uint64_t position_count =
      (generated_log_->get_end_lsn().value - kSweepReadBytes) / kRecordBytes;
  RpcClient client(client_loop_, options_.listen_address);
  for (uint64_t index = 0; index < read_count && status; ++index) {
    const size_t stream_index = index % retaining_stream_count_;
    const Configuration& stream = streams_[stream_index];
    const Lsn lsn{position_count * index / read_count * kRecordBytes};
    wait_until([&] { return index - completed_count < retaining_stream_count_; });
    client.call(
        ReadLog{stream.stream, stream.system_id, stream.history, lsn, lsn + kSweepReadBytes},
        kTimeout, [&, stream_index, lsn](const Result<ReadLogResponse>& response) {
          ++completed_count;
          if (!status) return;
          status = response ? verify_range(stream_index, lsn, response->data)
                            : make_error(response.error());
        });
  }
  wait_until([&] { return !status || completed_count == read_count; });
  return status;
}

Status RetainingWitness::verify_range(size_t stream_index, Lsn begin_lsn,
                                      std::string_view data) const {
  std::string expected;
  while (expected.size() < kSweepReadBytes) {
    expected += generated_log_->get_payload(stream_index, begin_lsn + expected.size());
  }
  if (data == expected) return {};
  return make_error(ErrorCode::kCorruption, "stream-{} returned wrong bytes from lsn={}",
                    stream_index, begin_lsn);
}

WitnessMetrics RetainingWitness::collect_metrics() {
  std::optional<WitnessMetrics> metrics;
  witness_->collect_metrics([&](auto result) { metrics = get_value(std::move(result)); });
  wait_until([&] { return metrics.has_value(); });
  return *metrics;
}

}  // namespace walwitness::journal
