#include "journal/sequencer.h"

#include <gtest/gtest.h>

namespace walwitness::journal {
namespace {

/// Lanes on threads of their own can overtake each other between reserve_batch and place_batch.
class SequencerTest : public testing::Test {
 protected:
  static constexpr uint64_t kPayloadBytes = 3 * kBlockBytes;

  SequencerTest() {
    sequencer_.start({}, [] {}, [] {});
    sequencer_.update_supply({{.segment_id = 0}, {.segment_id = 1}}, 10, 0);
    for (size_t index = 0; index < batches_.size(); ++index) sequencer_.add_lane(index, [] {});
  }

  /// Reserves four blocks for a batch that is compressed to one.
  Reservation reserve_batch(size_t lane_index) {
    const auto log = std::make_shared<SharedLog>();
    log->staging.queue.push_back({.data = Bytes(std::string(kPayloadBytes, '\0'))});
    const auto stage = [&](uint64_t free_bytes, Admission) -> const Batch& {
      batches_[lane_index].open(free_bytes);
      batches_[lane_index].stage_mutations(log, free_bytes, true);
      return batches_[lane_index];
    };
    return sequencer_.reserve_batch(lane_index, 0, stage).value_or(Reservation{});
  }
  uint64_t place_batch(size_t lane_index, const Reservation& reservation) {
    return sequencer_.place_batch(lane_index, reservation, batches_[lane_index].seal());
  }
  /// Returns the offset of the group's only write.
  uint64_t write_group() {
    const uint64_t offset = sequencer_.start_group({}).writes.at(0).offset;
    sequencer_.finish_group({});
    sequencer_.take_batches();
    return offset;
  }
  std::vector<SegmentId> take_retired_segments() {
    const uint64_t sequence = sequencer_.get_watermark().batch_sequence;
    std::vector<SegmentId> segment_ids;
    sequencer_.access_heads([&](HeadTable& heads) {
      for (const Head& head : heads.take_retired_heads(sequence))
        segment_ids.push_back(head.segment_id);
    });
    return segment_ids;
  }

  Sequencer sequencer_{{.segment_bytes = 10 * kBlockBytes}, {}, nullptr};
  std::array<Batch, 2> batches_{Batch(kMiB, false), Batch(kMiB, false)};
};

TEST_F(SequencerTest, WritesABatchWhileAnEarlierReservationIsOpen) {
  const Reservation slow_reservation = reserve_batch(0);
  const Reservation fast_reservation = reserve_batch(1);
  ASSERT_EQ(fast_reservation.segment_id, 0);
  EXPECT_EQ(place_batch(1, fast_reservation), 1);
  EXPECT_EQ(write_group(), 0);
  EXPECT_EQ(sequencer_.get_watermark().batch_sequence, 1);
  // The reservations filled the segment, but it can be neither closed nor filled with zeros yet.
  EXPECT_TRUE(take_retired_segments().empty());
  EXPECT_FALSE(sequencer_.try_pause());

  EXPECT_EQ(place_batch(0, slow_reservation), 2);
  EXPECT_TRUE(take_retired_segments().empty());
  EXPECT_EQ(write_group(), kBlockBytes);
  EXPECT_EQ(take_retired_segments(), std::vector<SegmentId>{0});
  EXPECT_TRUE(sequencer_.try_pause());
}

}  // namespace
}  // namespace walwitness::journal
