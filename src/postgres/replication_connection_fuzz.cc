// Covers everything that a server sends after the login. The result must not depend on where the
// input is cut, nor on pauses.

#include "base/check.h"
#include "postgres/replication_connection.h"
#include "tests/environment/world.h"

using namespace walwitness;
using namespace walwitness::postgres;

namespace {

struct ScriptedTransport final : Connection {
  explicit ScriptedTransport(std::weak_ptr<Handlers>& observer) { observer = handlers; }

  void set_handlers(Handlers new_handlers) override { *handlers = std::move(new_handlers); }
  void send(Bytes) override {}
  void send_copy(std::string_view) override {}
  void flush() override {}
  size_t get_queued_bytes() const override { return 0; }
  void set_reading_paused(bool) override {}
  void move_to(EventLoop&, Task) override {}
  std::string get_peer_address() const override { return "server"; }
  std::optional<std::string> get_peer_name() const override { return std::nullopt; }

  std::shared_ptr<Handlers> handlers = std::make_shared<Handlers>();
};

/// Returns a description of every event.
std::string run_client(const std::string& input, size_t part_bytes, bool pauses) {
  simulation::World world;
  EventLoop& loop = world.add_machine("client").start_process().get_loop();
  std::weak_ptr<Connection::Handlers> transport;
  ReplicationConnection client(loop, "server", {std::make_unique<ScriptedTransport>(transport)});
  std::string events;
  bool is_paused = false;
  Lsn next_lsn;
  const auto on_wal = [&](const WalData& wal) {
    CHECK(!is_paused, "WAL was delivered during a pause");
    if (wal.begin_lsn != next_lsn) events += fmt::format("[{}]", wal.begin_lsn.value);
    next_lsn.value = wal.begin_lsn.value + wal.data.size();
    events += wal.data.view();
    client.set_reading_paused(is_paused = pauses);
  };
  const auto on_done = [&](const Result<PqResult>& result) {
    events += result ? result->get_text(0, 0) : result.error().message;
  };
  const auto on_message = [&](std::string_view body) { client.send_copy_data(events += body); };
  client.start_copy("A", {.on_wal = on_wal, .on_message = on_message, .on_done = on_done});
  client.execute("B", on_done);
  client.start_copy("C", {.on_message = on_message, .on_done = on_done});
  for (size_t offset = 0; offset < input.size() && !transport.expired(); offset += part_bytes) {
    transport.lock()->on_data(Bytes(input.substr(offset, part_bytes)));
    while (is_paused) {
      client.set_reading_paused(is_paused = false);
      world.run_for(std::chrono::milliseconds(10));
    }
  }
  if (!transport.expired()) transport.lock()->on_closed({ErrorCode::kUnavailable, "closed"});
  CHECK(client.is_idle(), "a command outlived the connection");
  return events;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const std::string input(reinterpret_cast<const char*>(data) + 1, size - 1);
  CHECK(run_client(input, size, false) == run_client(input, 1 + data[0] / 2, data[0] % 2 != 0),
        "the events depend on the cuts or the pauses");
  return 0;
}
