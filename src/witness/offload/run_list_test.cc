#include "witness/offload/run_list.h"

#include <gmock/gmock.h>

#include <set>

#include "tests/environment/random.h"

namespace walwitness {
namespace {

using testing::ElementsAre;

constexpr uint64_t kGridBytes = 10;

OffloadedRun make_run(uint64_t term, uint64_t begin, uint64_t end, uint64_t stored_end = 0) {
  return {Term{term}, Lsn{begin}, Lsn{end}, Lsn{std::max(end, stored_end)}};
}

TEST(RunListTest, JoinsRunsOnlyOnTheGridAndWithinATerm) {
  const OffloadedRuns runs = merge_runs(
      {make_run(1, 3, 10), make_run(1, 20, 25)},
      {make_run(2, 25, 30), make_run(1, 10, 20), make_run(2, 30, 34), make_run(2, 34, 40)},
      kGridBytes);
  EXPECT_THAT(runs, ElementsAre(make_run(1, 3, 25), make_run(2, 25, 34), make_run(2, 34, 40)));
}

TEST(RunListTest, KeepsTheKeyOfAnObjectThatAnOverrideCuts) {
  const History history = {{Term{1}, Lsn{}}, {Term{5}, Lsn{24}}};
  EXPECT_THAT(clip_runs({make_run(1, 0, 50), make_run(3, 50, 60)}, history, kGridBytes),
              ElementsAre(make_run(1, 0, 24, 30)));
}

/// Whatever the operations, each position maps to an object that was added and holds it.
TEST(RunListTest, NamesOnlyAddedObjectsAndLosesOnlyWhatIsDropped) {
  simulation::Random random(1);
  for (int round = 0; round < 2000; ++round) {
    std::set<std::tuple<Term, Lsn, Lsn>> objects;
    std::set<uint64_t> positions;
    OffloadedRuns runs;
    for (int step = 0; step < 30; ++step) {
      const uint64_t lsn = random.draw_below(8 * kGridBytes);
      const uint64_t cell_lsn = lsn / kGridBytes * kGridBytes;
      const uint64_t operation = random.draw_below(12);
      if (operation == 0) {
        truncate_runs(runs, Lsn{lsn}, kGridBytes);
        positions.erase(positions.lower_bound(lsn), positions.end());
      } else if (operation == 1) {
        drop_runs_below(runs, Lsn{lsn}, kGridBytes);
        positions.erase(positions.begin(), positions.lower_bound(lsn));
      } else if (operation == 2) {
        drop_object(runs, Lsn{lsn}, kGridBytes);
        ASSERT_EQ(find_offloaded_run(runs, Lsn{lsn}), nullptr);
        positions.erase(positions.lower_bound(cell_lsn),
                        positions.lower_bound(cell_lsn + kGridBytes));
      } else {
        const OffloadedRun run =
            make_run(random.draw_between(1, 2), random.draw_bool(0.7) ? cell_lsn : lsn,
                     random.draw_bool(0.7) ? cell_lsn + kGridBytes : lsn + 1);
        objects.emplace(run.term, run.begin_lsn, run.end_lsn);
        for (uint64_t added = run.begin_lsn.value; added < run.end_lsn.value; ++added)
          positions.insert(added);
        runs = merge_runs(runs, {run}, kGridBytes);
      }
      ASSERT_TRUE(validate_offload_state({1, runs}));
      for (uint64_t position = 0; position < 8 * kGridBytes; ++position) {
        const OffloadedRun* run = find_offloaded_run(runs, Lsn{position});
        ASSERT_TRUE(run || !positions.contains(position));
        if (!run) continue;
        const ObjectRange range =
            get_object_range({run->begin_lsn, run->stored_end_lsn}, Lsn{position}, kGridBytes);
        ASSERT_TRUE(objects.contains({run->term, range.begin_lsn, range.end_lsn}));
      }
    }
  }
}

}  // namespace
}  // namespace walwitness
