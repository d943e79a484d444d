#include "protocol/channel.h"

#include <gmock/gmock.h>

#include "base/result_testing.h"
#include "tests/environment/world.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class ChannelTest : public testing::Test {
 protected:
  void SetUp() override {
    listener_ = get_value(loop_.get_network().listen("host:1", [this](auto connection) {
      receiver_ = std::make_unique<Channel>(loop_, std::move(connection));
    }));
    sender_ = std::make_unique<Channel>(loop_, loop_.get_network().connect("host:1"));
    sender_->set_handlers({.on_closed = [this](Error error) { sender_error_ = error; }});
    ASSERT_TRUE(world_.run_until([&] { return receiver_ != nullptr; }));
    set_receiver_handlers();
    world_.run_for(1s);
  }

  void set_receiver_handlers() {
    receiver_->set_handlers({.on_frame =
                                 [this](const Frame& frame) {
                                   request_ids_.push_back(frame.request_id);
                                   payload_ += frame.payload.view();
                                   if (after_frame_) after_frame_();
                                 },
                             .on_closed = [this](Error error) { receiver_error_ = error; }});
  }

  void send_three_frames() {
    for (const uint32_t request_id : {1, 2, 3}) sender_->send(ReaderProgress{}, request_id);
  }

  simulation::World world_;
  simulation::Process& process_ = world_.add_machine("host").start_process();
  EventLoop& loop_ = process_.get_loop();
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Channel> sender_;
  std::unique_ptr<Channel> receiver_;
  Task after_frame_;
  std::vector<uint32_t> request_ids_;
  std::string payload_;
  std::optional<Error> sender_error_;
  std::optional<Error> receiver_error_;
};

TEST_F(ChannelTest, DeliversPayloadInParts) {
  const std::string payload = world_.get_random().draw_bytes(kMaxFramePayloadBytes);
  const Bytes bytes(payload);
  sender_->send_with_payload(LogData{}, std::vector{bytes.slice(0, 10), bytes.slice(10)});
  ASSERT_TRUE(world_.run_until([&] { return payload_.size() == payload.size(); }));
  EXPECT_TRUE(payload_ == payload);
  EXPECT_GT(request_ids_.size(), 1);
}

TEST_F(ChannelTest, PauseHoldsBackFramesAndTheCloseAfterThem) {
  after_frame_ = [&] { receiver_->set_reading_paused(true); };
  send_three_frames();
  sender_.reset();
  for (size_t frame_count = 1; frame_count <= 3; ++frame_count) {
    world_.run_for(1s);
    EXPECT_EQ(request_ids_.size(), frame_count);
    EXPECT_FALSE(receiver_error_);
    receiver_->set_reading_paused(false);
  }
  ASSERT_TRUE(world_.run_until([&] { return receiver_error_.has_value(); }));
  EXPECT_EQ(receiver_error_->code, ErrorCode::kUnavailable);
}

TEST_F(ChannelTest, UndeliveredFramesFollowTheChannelToAnotherLoop) {
  after_frame_ = [&] { receiver_->move_to(process_.add_loop(), [&] { set_receiver_handlers(); }); };
  send_three_frames();
  world_.run_for(1s);
  EXPECT_THAT(request_ids_, ElementsAre(1, 2, 3));
}

TEST_F(ChannelTest, HandlerMayDestroyTheChannel) {
  after_frame_ = [&] { receiver_.reset(); };
  send_three_frames();
  ASSERT_TRUE(world_.run_until([&] { return sender_error_.has_value(); }));
  EXPECT_THAT(request_ids_, ElementsAre(1));
}

TEST_F(ChannelTest, MalformedFrameIsReportedToBothSides) {
  sender_->get_connection().send_copy("GET / HTTP/1.1\r\nHost: host\r\n\r\n");
  send_three_frames();
  ASSERT_TRUE(world_.run_until([&] { return sender_error_ && receiver_error_; }));
  EXPECT_EQ(receiver_error_->code, ErrorCode::kProtocolError);
  EXPECT_EQ(sender_error_->message, receiver_error_->message);
  EXPECT_TRUE(request_ids_.empty());
}

}  // namespace
}  // namespace walwitness
