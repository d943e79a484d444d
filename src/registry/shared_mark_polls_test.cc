#include "registry/shared_mark_polls.h"

#include <gmock/gmock.h>

#include "protocol/rpc_server.h"
#include "tests/environment/world.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class SharedMarkPollsTest : public testing::Test {
 protected:
  SharedMarkPollsTest() {
    for (const std::string name : {"east", "west"}) {
      simulation::Process& process = world_.add_machine(name).start_process();
      auto& server = process.own(std::make_unique<RpcServer>(process.get_loop()));
      server.add_request_handler<CheckMark>(
          [this, name](const Identity&, const CheckMark& request, const auto& reply) {
            reply(answer_request(name, request));
          });
      EXPECT_TRUE(server.listen(name + ":1"));
      voters_.push_back({name, name + ":1", name});
    }
  }

  CheckMarkResponse answer_request(const std::string& host, CheckMark request) {
    ++request_count_;
    if (host == previous_release_host_) request.further_marks.clear();
    CheckMarkResponse response{.host = host, .further_mark_count = request.further_marks.size()};
    request.further_marks.push_back(request.mark);
    for (const RegistryMark& mark : request.further_marks) {
      if (host == "west" && mark.subject == superseded_subject_) response.conflict = mark;
    }
    return response;
  }

  /// Returns whether the poll of each of three streams succeeded. A tie suffices only for "a".
  std::vector<bool> poll_streams() {
    std::map<std::string, bool> results;
    std::vector<SharedMarkPolls::Handle> handles;
    for (const std::string subject : {"a", "b", "c", "abandoned"}) {
      handles.push_back(polls_.start_poll(
          voters_, {{subject}},
          [&, subject](const Status& status) { results[subject] = status.has_value(); },
          [subject](const auto& on_done) { on_done(subject == "a"); }));
    }
    handles.pop_back();
    world_.run_for(10s);
    EXPECT_EQ(results.size(), 3);
    return {results["a"], results["b"], results["c"]};
  }

  simulation::World world_;
  EventLoop& loop_ = world_.add_machine("controller").start_process().get_loop();
  RpcPool clients_{loop_};
  SharedMarkPolls polls_{loop_, clients_};
  std::vector<Voter> voters_;
  std::string previous_release_host_;
  std::string superseded_subject_;
  int request_count_ = 0;
};

TEST_F(SharedMarkPollsTest, SendsOneRequestToEachHost) {
  EXPECT_THAT(poll_streams(), ElementsAre(true, true, true));
  EXPECT_EQ(request_count_, 2);
}

TEST_F(SharedMarkPollsTest, ConflictFailsOnlyItsOwnStream) {
  superseded_subject_ = "b";
  EXPECT_THAT(poll_streams(), ElementsAre(true, false, true));
}

TEST_F(SharedMarkPollsTest, HostOfThePreviousReleaseChecksEachMark) {
  previous_release_host_ = "west";
  superseded_subject_ = "c";
  EXPECT_THAT(poll_streams(), ElementsAre(true, true, false));
}

TEST_F(SharedMarkPollsTest, EachStreamDecidesWhetherATieSuffices) {
  world_.find_machine("west")->lose_power();
  EXPECT_THAT(poll_streams(), ElementsAre(true, false, false));
}

}  // namespace
}  // namespace walwitness
