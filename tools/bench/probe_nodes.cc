#include "tools/bench/probe_nodes.h"

#include "base/codec.h"
#include "tools/bench/probe_server.h"

namespace walwitness::bench {
namespace {

std::unique_ptr<Connection> connect_to_probe(EventLoop& loop, const std::string& address,
                                             ProbeGreeting greeting,
                                             std::function<void(Bytes)> on_data) {
  std::unique_ptr<Connection> connection = loop.get_plain_network().connect(address);
  // A lost connection shows as failed commits or missing bytes.
  connection->set_handlers({.on_data = std::move(on_data), .on_closed = [](const Error&) {}});
  connection->send_copy(view_as_bytes(greeting));
  return connection;
}

class ProbePrimary final : public PacedPrimary {
 public:
  ProbePrimary(EventLoop& loop, SyntheticStream& stream, const std::string& address,
               uint32_t stream_index, Duration send_interval)
      : PacedPrimary(loop, stream, send_interval),
        connection_(connect_to_probe(loop, address, {stream_index, false},
                                     [this](const Bytes& data) { receive_data(data.view()); })) {}

 private:
  void disconnect() override { connection_.reset(); }
  uint64_t extend_log(uint64_t payload_bytes) override { return end_offset_ += payload_bytes; }

  void send_log() override {
    const SyntheticStream& stream = get_stream();
    while (connection_ && sent_offset_ < end_offset_) {
      Bytes range = stream.payloads->get_bytes(stream.load.seed + sent_offset_)
                        .slice(0, end_offset_ - sent_offset_);
      sent_offset_ += range.size();
      connection_->send(std::move(range));
    }
  }

  void receive_data(std::string_view data) {
    input_ += data;
    const size_t complete_size = input_.size() - input_.size() % sizeof(uint64_t);
    if (complete_size == 0) return;
    const auto durable_bytes = load_unaligned<uint64_t>(&input_[complete_size - sizeof(uint64_t)]);
    input_.erase(0, complete_size);
    acknowledge_commits(durable_bytes);
  }

  std::unique_ptr<Connection> connection_;
  std::string input_;
  uint64_t end_offset_ = 0;
  uint64_t sent_offset_ = 0;
};

class ProbeReplica final : public SyntheticReplica {
 public:
  ProbeReplica(EventLoop& loop, const SyntheticStream& stream, const std::string& address,
               uint32_t stream_index)
      : SyntheticReplica(loop, stream, "replica"),
        connection_(connect_to_probe(loop, address, {stream_index, true},
                                     [this](const Bytes& data) { receive_log(data.view()); })) {
    connect();
  }

 private:
  void open_session() override {}
  void close_session() override { connection_.reset(); }

  void receive_log(std::string_view data) {
    const SyntheticStream& stream = get_stream();
    uint64_t offset = get_received_bytes();
    while (!data.empty()) {
      const std::string_view expected =
          stream.payloads->get_view(stream.load.seed + offset).substr(0, data.size());
      if (!data.starts_with(expected)) {
        record_wrong_log(fmt::format("wrong content after offset={}", offset));
      }
      offset += expected.size();
      data.remove_prefix(expected.size());
    }
    record_paced_delivery(offset);
  }

  std::unique_ptr<Connection> connection_;
};

}  // namespace

std::unique_ptr<SyntheticPrimary> create_probe_primary(EventLoop& loop, SyntheticStream& stream,
                                                       const std::string& address,
                                                       uint32_t stream_index,
                                                       Duration send_interval) {
  return std::make_unique<ProbePrimary>(loop, stream, address, stream_index, send_interval);
}

std::unique_ptr<SyntheticReplica> create_probe_replica(EventLoop& loop,
                                                       const SyntheticStream& stream,
                                                       const std::string& address,
                                                       uint32_t stream_index) {
  return std::make_unique<ProbeReplica>(loop, stream, address, stream_index);
}

}  // namespace walwitness::bench
