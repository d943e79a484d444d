#include "io/slab_allocator.h"

#include <gtest/gtest.h>

#include "tests/environment/world.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

class SlabAllocatorTest : public testing::Test {
 protected:
  void SetUp() override { slabs_.set_loop(&world_.add_machine("host").start_process().get_loop()); }

  simulation::World world_;
  SlabAllocator slabs_;
};

TEST_F(SlabAllocatorTest, ReusesMemoryOnlyAfterItsSlicesAreReleased) {
  const char* start = slabs_.reserve().data();
  Bytes first = slabs_.commit(10);
  slabs_.reserve();
  EXPECT_TRUE(first.try_extend(slabs_.commit(10)));
  first = {};
  EXPECT_EQ(slabs_.reserve().data(), start);
}

TEST_F(SlabAllocatorTest, GrowsUnderLoadAndShrinksWhenIdle) {
  for (int count = 0; count < 10; ++count) slabs_.commit(slabs_.reserve().size());
  EXPECT_EQ(slabs_.reserve().size(), SlabAllocator::kMaxSlabBytes);
  world_.run_for(5s);
  EXPECT_EQ(slabs_.reserve().size(), SlabAllocator::kMinSlabBytes);
}

TEST_F(SlabAllocatorTest, ReservesPresentPagesWithoutChangingCommittedBytes) {
  std::vector<Bytes> parts;
  for (int count = 0; count < 1000; ++count) {
    const std::span<char> memory = slabs_.reserve_present(10'000);
    ASSERT_LE(memory.size(), 10'000);
    std::ranges::fill(memory, 'x');
    parts.push_back(slabs_.commit(std::min<size_t>(memory.size(), 3000)));
  }
  for (const Bytes& part : parts) ASSERT_EQ(part.view(), std::string(part.size(), 'x'));
}

TEST_F(SlabAllocatorTest, StaysSmallForKeepalives) {
  for (int count = 0; count < 1000; ++count) {
    ASSERT_LE(slabs_.reserve().size(), SlabAllocator::kMinSlabBytes);
    slabs_.commit(56);
    world_.run_for(100ms);
  }
}

}  // namespace
}  // namespace walwitness
