#pragma once

#include "walwitness/log_reader.h"
#include "walwitness/log_writer.h"
#include "witness/witness_testing.h"

namespace walwitness {

/// A replica without a disk, 30 ms from the log hosts.
class LoadReplica {
 public:
  LoadReplica(EventLoop& loop, const Configuration& configuration, std::string name)
      : loop_(loop),
        configuration_(configuration),
        name_(std::move(name)),
        log_(create_memory_log_store(loop)) {}

  void connect() {
    log_->truncate(applied_lsn);
    reader_ = create_log_reader(
        loop_, configuration_, name_, *log_, applied_lsn,
        {.on_record = [this](Lsn end_lsn, std::string_view) { applied_lsn = end_lsn; },
         .on_stopped = [this](const Error&) { is_stopped = true; }});
  }
  void disconnect() { reader_.reset(); }
  void release_log() { log_->release(applied_lsn); }

  Lsn applied_lsn;
  bool is_stopped = false;

 private:
  EventLoop& loop_;
  const Configuration& configuration_;
  const std::string name_;
  std::unique_ptr<LogStore> log_;
  std::unique_ptr<LogReader> reader_;
};

/// A primary without a disk under an open-loop load, and its replicas.
class LoadStream {
 public:
  static constexpr uint64_t kRecordBytes = 8 * kKiB;

  LoadStream(EventLoop& loop, EventLoop& replica_loop, TestStream& test_stream,
             uint64_t bytes_per_second, const LogWriterOptions& options)
      : stream(test_stream),
        loop_(loop),
        interval_(Duration(std::chrono::seconds(kRecordBytes)) / bytes_per_second),
        log_(create_memory_log_store(loop)),
        writer_(create_log_writer(loop, stream.configuration, *log_, options,
                                  {.on_commit = [this](Lsn lsn) { log_->release(lsn); }})),
        timer_(loop.create_timer([this] { append_records(); })),
        start_time_(loop.get_time()) {
    for (const Member& replica : stream.configuration.replicas) {
      replicas.emplace_back(replica_loop, stream.configuration, replica.name).connect();
    }
    timer_->start({});
  }

  Lsn get_commit_lsn() const { return writer_->get_commit_lsn(); }
  /// Returns the time since the scheduled append of the oldest uncommitted record.
  Duration get_commit_delay() const { return get_delay(get_commit_lsn()); }
  Duration get_replica_delay(size_t index) const { return get_delay(replicas[index].applied_lsn); }

  TestStream& stream;
  std::deque<LoadReplica> replicas;
  Duration max_commit_delay{};

 private:
  Duration get_delay(Lsn lsn) const {
    const auto record_count = static_cast<int64_t>(lsn.value / kRecordBytes);
    return std::max(loop_.get_time() - (start_time_ + interval_ * record_count), Duration{});
  }

  void append_records() {
    static const std::string payload(kRecordBytes - sizeof(RecordHeader), 'x');
    while (start_time_ + interval_ * appended_count_ <= loop_.get_time() && !writer_->is_full()) {
      if (!writer_->append(payload)) return;
      ++appended_count_;
    }
    for (LoadReplica& replica : replicas) replica.release_log();
    max_commit_delay = std::max(max_commit_delay, get_commit_delay());
    const TimePoint next_time = start_time_ + interval_ * appended_count_;
    timer_->start(std::max<Duration>(next_time - loop_.get_time(), std::chrono::milliseconds(2)));
  }

  EventLoop& loop_;
  const Duration interval_;
  std::unique_ptr<LogStore> log_;
  std::unique_ptr<LogWriter> writer_;
  std::unique_ptr<Timer> timer_;
  const TimePoint start_time_;
  int64_t appended_count_ = 0;
};

/// Streams at a constant rate on log hosts whose devices have a limited bandwidth.
class LoadTest : public WitnessTest {
 protected:
  LoadTest() { world_.get_fabric().options.socket_buffer_bytes = 4 * kMiB; }

  /// The first host is the owner of every stream, and the second its mirror.
  TestHost& start_load_host(const std::string& name, const JournalOptions& journal,
                            const std::optional<simulation::SerialDevice>& device) {
    using std::chrono::milliseconds;
    TestHost& host = add_host(name);
    host.options.journal = journal;
    host.options.stream = stream_options_;
    host.machine.get_disk().options.serial_device = device;
    world_.get_fabric().set_latency(host.machine, remote_machine_,
                                    {milliseconds(15), milliseconds(15)});
    return start_host(host);
  }

  /// Creates a stream with two replicas on every host. start_load starts its nodes.
  void add_load_stream(uint64_t bytes_per_second, uint64_t cap_bytes = 0) {
    TestStream& stream = add_stream(fmt::format("s{}", rates_.size()), {"east", "west"});
    rates_.push_back(bytes_per_second);
    Configuration& configuration = stream.configuration;
    configuration.retention_cap_bytes = cap_bytes;
    create_stream(stream, hosts_[0]);
    if (hosts_.size() == 1) return;
    const GetSlotTableResponse table = get_value(
        call(hosts_[0], GetSlotTable{configuration.stream, kSystemId, configuration.term}));
    Synchronize request = make_synchronize(stream, configuration.term, {}, table.slots);
    request.is_joining = true;
    const WitnessOptions& mirror = hosts_[1].options;
    configuration.mirrors = {{mirror.name, mirror.listen_address,
                              get_value(synchronize(hosts_[1], request)).incarnation, 1}};
    revise_stream(stream, hosts_[1]);
    get_value(call(hosts_[0], ApplyConfiguration{configuration}));
  }

  void start_load() {
    for (const uint64_t rate : rates_) {
      loads_.emplace_back(loop_, remote_loop_, streams_.at(fmt::format("s{}", loads_.size())), rate,
                          writer_options_);
    }
    world_.run_for(std::chrono::milliseconds(500));
    for (LoadStream& load : loads_) load.max_commit_delay = {};
  }

  simulation::Machine& remote_machine_ = world_.add_machine("remote");
  EventLoop& remote_loop_ = remote_machine_.start_process().get_loop();
  StreamOptions stream_options_;
  LogWriterOptions writer_options_{.compression = Compression::kNone};
  std::vector<uint64_t> rates_;
  std::deque<LoadStream> loads_;
};

}  // namespace walwitness
