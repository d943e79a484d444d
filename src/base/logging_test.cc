#include "base/logging.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <thread>

namespace walwitness {
namespace {

/// Redirects standard error to a pipe that is not read until `start_reading`.
class LoggingTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(::pipe(pipe_.data()), 0);
    ::dup2(pipe_[1], STDERR_FILENO);
    ::close(pipe_[1]);
  }

  void start_reading() {
    reader_ = std::thread([this] {
      std::array<char, 4096> buffer{};
      for (ssize_t size = 0; (size = ::read(pipe_[0], buffer.data(), buffer.size())) > 0;) {
        output_.append(buffer.data(), size);
      }
    });
  }

  std::string finish_reading() {
    ::dup2(saved_descriptor_, STDERR_FILENO);
    ::close(saved_descriptor_);
    reader_.join();
    ::close(pipe_[0]);
    return output_;
  }

 private:
  int saved_descriptor_ = ::dup(STDERR_FILENO);
  std::array<int, 2> pipe_{};
  std::thread reader_;
  std::string output_;
};

TEST_F(LoggingTest, DropsOldMessagesInsteadOfBlockingOnFullPipe) {
  {
    const BackgroundLogging logging;
    for (size_t index = 0; index < 4 * BackgroundLogging::kMaxQueuedCount; ++index) {
      log_error("{:0>1000}", index);
    }
    log_error("last message");
    start_reading();
  }
  const std::string output = finish_reading();
  EXPECT_THAT(output, testing::HasSubstr("last message"));
  EXPECT_THAT(output, testing::HasSubstr("dropped_count="));
}

TEST_F(LoggingTest, TruncatesLongMessage) {
  start_reading();
  log_error("{}", std::string(100 * kMaxLogMessageBytes, '\n'));
  const std::string output = finish_reading();
  EXPECT_THAT(output, testing::EndsWith("\\x0a...\n"));
  EXPECT_LT(output.size(), 2 * kMaxLogMessageBytes);
}

}  // namespace
}  // namespace walwitness
