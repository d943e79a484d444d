#include "tools/postgres_fleet/insert_worker.h"

#include <poll.h>

#include <array>
#include <thread>
#include <utility>

namespace walwitness::fleet {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPayloadBytes = 1340;
constexpr auto kQueueTimeout = 1s;
constexpr auto kConnectTimeout = 5s;
constexpr auto kRetryDelay = 50ms;

}  // namespace

StreamLoad::Primary StreamLoad::get_primary() const {
  const std::lock_guard lock(mutex_);
  return primary_;
}

void StreamLoad::set_primary(Primary primary) {
  const std::lock_guard lock(mutex_);
  primary_ = std::move(primary);
}

Clock::time_point StreamLoad::take_next_time() {
  const std::lock_guard lock(mutex_);
  std::uniform_real_distribution<double> interval_seconds(0.5 / rate_, 1.5 / rate_);
  const Clock::time_point now = Clock::now();
  if (next_time_ == Clock::time_point{}) next_time_ = now;
  for (;; ++expired_count) {
    next_time_ += std::chrono::round<Clock::duration>(interval_seconds(random_engine_) * 1s);
    if (next_time_ >= now - kQueueTimeout) return next_time_;
  }
}

InsertWorker::InsertWorker(StreamLoad& stream, uint64_t first_row_id, std::stop_token stop_token)
    : stream_(stream), next_row_id_(first_row_id), stop_token_(std::move(stop_token)) {
  std::mt19937_64 random_engine(first_row_id);
  while (payload_.size() < kPayloadBytes) payload_ += static_cast<char>('a' + random_engine() % 26);
}

std::vector<Acknowledgement> InsertWorker::run_inserts() {
  std::vector<Acknowledgement> acknowledgements;
  // A failed insert is repeated at once with a new ID, which dates the first commit exactly.
  bool is_retry = false;
  Clock::time_point scheduled_time;
  while (!stop_token_.stop_requested()) {
    if ((!connection_ || stream_.get_primary() != primary_) && !open_connection()) {
      connection_.reset();
      if (stream_.get_primary() == primary_) std::this_thread::sleep_for(2 * kRetryDelay);
      continue;
    }
    if (!std::exchange(is_retry, true)) scheduled_time = stream_.take_next_time();
    std::this_thread::sleep_until(scheduled_time);
    const uint64_t row_id = next_row_id_++;
    if (!insert_row(row_id)) {
      stream_.failed_count += !stop_token_.stop_requested();
      if (stream_.get_primary() == primary_) std::this_thread::sleep_for(kRetryDelay);
      continue;
    }
    const Clock::time_point now = Clock::now();
    acknowledgements.push_back({row_id, now.time_since_epoch() / 1us,
                                static_cast<uint32_t>((now - scheduled_time) / 1us),
                                stream_.get_index(), primary_.zone_index});
    is_retry = false;
  }
  return acknowledgements;
}

bool InsertWorker::wait_for_socket(int16_t events, Clock::time_point deadline) {
  pollfd request{.fd = PQsocket(connection_.get()), .events = events};
  while (::poll(&request, 1, kRetryDelay / 1ms) <= 0) {
    if (stop_token_.stop_requested() || stream_.get_primary() != primary_) return false;
    if (Clock::now() > deadline) return false;
  }
  return true;
}

bool InsertWorker::open_connection() {
  primary_ = stream_.get_primary();
  if (primary_.conninfo.empty()) return false;
  connection_.reset(PQconnectStart(primary_.conninfo.c_str()));
  if (PQstatus(connection_.get()) == CONNECTION_BAD) return false;
  PQsetNoticeProcessor(connection_.get(), [](void*, const char*) {}, nullptr);
  const Clock::time_point deadline = Clock::now() + kConnectTimeout;
  for (auto state = PGRES_POLLING_WRITING; state != PGRES_POLLING_OK;
       state = PQconnectPoll(connection_.get())) {
    if (state == PGRES_POLLING_FAILED) return false;
    if (!wait_for_socket(state == PGRES_POLLING_READING ? POLLIN : POLLOUT, deadline)) return false;
  }
  return true;
}

bool InsertWorker::insert_row(uint64_t row_id) {
  const std::string row_id_text = std::to_string(row_id);
  const std::array values = {row_id_text.c_str(), payload_.c_str()};
  PGconn* connection = connection_.get();
  bool is_connected = PQsendQueryParams(connection, "INSERT INTO ledger VALUES ($1, $2)", 2,
                                        nullptr, values.data(), nullptr, nullptr, 0) != 0;
  int success_count = 0;
  int error_count = 0;
  while (is_connected) {
    if (PQisBusy(connection) != 0) {
      is_connected = wait_for_socket(POLLIN) && PQconsumeInput(connection) != 0;
      continue;
    }
    PGresult* result = PQgetResult(connection);
    if (result == nullptr) break;
    ++(PQresultStatus(result) == PGRES_COMMAND_OK ? success_count : error_count);
    PQclear(result);
  }
  if (is_connected && PQstatus(connection) == CONNECTION_OK) {
    return success_count == 1 && error_count == 0;
  }
  connection_.reset();
  return false;
}

}  // namespace walwitness::fleet
