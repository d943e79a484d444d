#include "io/socket_scheduler.h"

#include <gtest/gtest.h>

#include <deque>
#include <utility>

namespace walwitness {
namespace {

constexpr size_t kBusyBytes = 64 * kKiB;

/// Sockets that always have input, of which each receive takes a fixed size.
class SocketSchedulerTest : public testing::Test {
 protected:
  struct Socket final : ScheduledSocket {
    Socket(SocketSchedulerTest& owner, char socket_name, size_t size)
        : test(owner), name(socket_name), byte_count(size) {}

    void handle_readiness(uint32_t) override {}
    void run_transfer(bool is_send) override {
      test.order_ += name;
      test.scheduler_.record_receive(watch_id, byte_count);
      test.scheduler_.schedule_socket(watch_id, is_send);
    }

    SocketSchedulerTest& test;
    const char name;
    const size_t byte_count;
    const WatchId watch_id = test.scheduler_.add_socket(*this);
  };

  /// Adds a socket for each character of `names`.
  void add_sockets(std::string_view names, size_t byte_count) {
    for (const char name : names) {
      scheduler_.schedule_socket(sockets_.emplace_back(*this, name, byte_count).watch_id, false);
    }
    run_iteration();
  }
  /// Returns the names of the sockets that ran, in that order.
  std::string run_iteration(size_t max_busy_bytes = kBusyBytes) {
    scheduler_.run_scheduled_receives(max_busy_bytes);
    return std::exchange(order_, {});
  }

  SocketScheduler scheduler_{FileDescriptor()};
  std::deque<Socket> sockets_;
  std::string order_;
};

TEST_F(SocketSchedulerTest, RunsQuietSocketsFirstAndBusyOnesInTurn) {
  add_sockets("ABC", kBusyBytes);
  add_sockets("x", 1500);
  for (const char* expected : {"xB", "xC", "xA", "xB"}) EXPECT_EQ(run_iteration(), expected);
  EXPECT_EQ(run_iteration(SIZE_MAX), "xCAB");
}

TEST_F(SocketSchedulerTest, GivesBusySocketsAsMuchAsTheQuietOnes) {
  add_sockets("ABC", kBusyBytes);
  add_sockets("xxxxxxxx", 16 * kKiB);
  EXPECT_EQ(run_iteration(), "xxxxxxxxCA");
}

TEST_F(SocketSchedulerTest, SkipsASocketThatWasRemovedWhileItWaited) {
  add_sockets("ABC", kBusyBytes);
  EXPECT_EQ(run_iteration(), "A");
  scheduler_.remove_socket(sockets_[1].watch_id);
  EXPECT_EQ(run_iteration(), "C");
}

}  // namespace
}  // namespace walwitness
