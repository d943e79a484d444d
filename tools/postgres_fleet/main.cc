// Inserts rows into many PostgreSQL clusters, and records every acknowledged insert. clients.py
// runs it.
//
// Usage: walwitness-fleet-load RUN_ID DURATION_SECONDS OUTPUT_FILE STREAM_INDEX=RATE...
// Each stream is an open loop at RATE commits per second. Each line "STREAM_INDEX ZONE_INDEX HOST
// PORT" of standard input names a stream's current primary. SIGTERM ends the run early.

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <fstream>
#include <future>
#include <iostream>
#include <map>

#include "tools/postgres_fleet/insert_worker.h"

namespace walwitness::fleet {
namespace {

using Streams = std::map<uint16_t, StreamLoad>;

void read_primaries(Streams& streams) {
  uint16_t stream_index = 0;
  uint16_t zone_index = 0;
  for (std::string host, port; std::cin >> stream_index >> zone_index >> host >> port;) {
    if (!streams.contains(stream_index)) continue;
    streams.at(stream_index)
        .set_primary({fmt::format("host={} port={} user=application dbname=postgres "
                                  "sslmode=disable gssencmode=disable",
                                  host, port),
                      zone_index});
  }
}

int run_load(const std::vector<std::string>& arguments, Streams& streams) {
  sigset_t stop_signals{};
  ::sigaddset(&stop_signals, SIGTERM);
  ::pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  const uint64_t run_id = std::stoull(arguments.at(0));
  const timespec duration{.tv_sec = std::stol(arguments.at(1))};
  const std::stop_source stop_source;
  std::vector<std::future<std::vector<Acknowledgement>>> workers;
  for (size_t index = 3; index < arguments.size(); ++index) {
    const auto stream_index = static_cast<uint16_t>(std::stoul(arguments[index]));
    const double rate = std::stod(arguments[index].substr(arguments[index].find('=') + 1));
    StreamLoad& stream = streams.try_emplace(stream_index, stream_index, rate).first->second;
    // Enough connections for a commit latency of 40 ms.
    const auto worker_count = std::clamp<uint64_t>(std::lround(rate * 0.04), 2, 24);
    for (uint64_t worker_index = 0; worker_index < worker_count; ++worker_index) {
      workers.push_back(std::async(
          std::launch::async, &InsertWorker::run_inserts,
          InsertWorker(stream, run_id << 32 | worker_index << 26, stop_source.get_token())));
    }
  }
  std::thread(read_primaries, std::ref(streams)).detach();
  while (::sigtimedwait(&stop_signals, nullptr, &duration) < 0 && errno == EINTR) {
  }
  stop_source.request_stop();

  std::ofstream file(arguments.at(2), std::ios::binary);
  for (auto& worker : workers) {
    const std::vector<Acknowledgement> records = worker.get();
    file.write(reinterpret_cast<const char*>(records.data()),
               static_cast<std::streamsize>(records.size() * sizeof(Acknowledgement)));
  }
  uint64_t failed_count = 0;
  uint64_t expired_count = 0;
  for (const auto& [index, stream] : streams) {
    failed_count += stream.failed_count;
    expired_count += stream.expired_count;
  }
  std::cout << fmt::format("failed_count={} expired_count={}\n", failed_count, expired_count)
            << std::flush;
  return file.flush() ? 0 : 1;
}

}  // namespace
}  // namespace walwitness::fleet

int main(int argument_count, char** arguments) {
  if (argument_count < 5) {
    std::cerr << "usage: walwitness-fleet-load RUN_ID DURATION_SECONDS OUTPUT_FILE "
                 "STREAM_INDEX=RATE...\n";
    return 2;
  }
  walwitness::fleet::Streams streams;
  // The thread that reads standard input still runs.
  std::_Exit(walwitness::fleet::run_load({arguments + 1, arguments + argument_count}, streams));
}
