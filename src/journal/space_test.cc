#include <gmock/gmock.h>

#include "base/codec.h"
#include "journal/journal_testing.h"
#include "journal/manifest.h"

namespace walwitness::journal {
namespace {

using namespace std::chrono_literals;

class SpaceTest : public JournalTest {
 protected:
  /// Appends to `id` until the device is full, leaving one append that waits for space.
  void fill_device(uint64_t id) {
    const LogPositions& positions = get_log(id).get_positions();
    while (positions.flush_lsn == positions.write_lsn) {
      append(id, 16'000);
      run_until_idle();
    }
  }

  /// Appends 8,000 bytes to each of 40 logs per round. Each log retains what `get_lag_bytes` says.
  void run_rounds(int round_count, const std::function<uint64_t(uint64_t id)>& get_lag_bytes) {
    for (int round = 0; round < round_count; ++round) {
      for (uint64_t id = 0; id < 40; ++id) {
        get_log(id).release(Lsn{get_log(id).get_positions().flush_lsn - Lsn{get_lag_bytes(id)}});
        append(id, 8000);
      }
      for (uint64_t id = 0; id < 40; ++id) ASSERT_TRUE(flush(id));
      world.run_for(2ms);
    }
  }

  void use_large_journal() {
    options.capacity_bytes = kGiB;
    options.segment_bytes = 4 * kMiB;
    options.spare_bytes = 0;
    options.compaction_delay = 100ms;
  }

  double get_write_amplification() const {
    const JournalStatistics statistics = journal->get_statistics();
    return static_cast<double>(statistics.written_bytes) /
           static_cast<double>(statistics.appended_bytes);
  }
};

// As PostgreSQL's streams, which release a WAL segment at a time.
TEST_F(SpaceTest, DoesNotCompactASegmentWhileItsLogsAreReleasedOneByOne) {
  use_large_journal();
  start();
  constexpr uint64_t kUnitBytes = 40 * 16'000;
  run_rounds(300, [&](uint64_t id) {
    return (get_log(id).get_positions().flush_lsn.value + id * kUnitBytes / 40) % kUnitBytes;
  });
  EXPECT_EQ(journal->get_statistics().compacted_bytes, 0);
}

// Each further durable write delays a group.
TEST_F(SpaceTest, WritesOneManifestRecordPerSegment) {
  options.capacity_bytes = 64 * kMiB;
  options.segment_bytes = kMiB;
  get_disk().options.latency = {1ms, 1ms};
  start();
  world.run_for(3s);
  const auto get_record_count = [&] {
    const std::string content = get_disk().read_file(Manifest::get_path(options.directory, 0));
    uint64_t sequence = 0;
    for (uint64_t offset = 0; offset < content.size(); offset += kBlockBytes) {
      const auto header = load_unaligned<ManifestHeader>(&content[offset]);
      if (header.magic == ManifestHeader::kMagic) sequence = std::max(sequence, header.sequence);
    }
    return sequence;
  };
  const uint64_t old_record_count = get_record_count();
  for (int index = 0; index < 2700; ++index) {
    append(index % 3, 8000);
    release_all(index % 3);
    world.run_for(300us);
  }
  const double segment_count = journal->get_statistics().batch_bytes.get_sum() / kMiB;
  EXPECT_GE(segment_count, 20);
  EXPECT_LE(get_record_count() - old_record_count, segment_count + 3);
}

TEST_F(SpaceTest, ReusesFewSegmentsAfterABacklog) {
  options.capacity_bytes = 16 * kMiB;
  options.spare_bytes = 0;
  start();
  append_durably(1, 8 * kMiB);
  release_all(1);
  world.run_for(3s);
  std::map<std::string, std::string> old_contents;
  for (const std::string& path : get_disk().list_files())
    old_contents[path] = get_disk().read_file(path);
  ASSERT_GE(old_contents.size(), 128);
  for (int index = 0; index < 500; ++index) {
    append_durably(1, 16'000);
    release_all(1);
  }
  EXPECT_LE(std::ranges::count_if(
                old_contents,
                [&](const auto& file) { return get_disk().read_file(file.first) != file.second; }),
            16);
}

TEST_F(SpaceTest, CompletesControlMutationsOnAFullDevice) {
  start();
  append_durably(2, 1000);
  append_durably(3, 1000);
  fill_device(1);
  ASSERT_GT(journal->get_space().live_bytes, journal->get_space().usable_bytes);
  for (int index = 0; index < 300; ++index) {
    get_log(2).put_metadata(std::string(1000, 'x') + std::to_string(index));
    get_log(2).truncate(Lsn{1000 - static_cast<uint64_t>(index)});
    get_log(4).reset(Lsn{static_cast<uint64_t>(index)});
    ASSERT_TRUE(flush(2));
    ASSERT_TRUE(flush(4));
    if (index % 20 == 19) restart();
  }
  remove_log(3);
  run_until_idle();
  restart();
  EXPECT_EQ(journal->list_recovered_logs(), (std::vector{LogId{1}, LogId{2}, LogId{4}}));
  EXPECT_TRUE(has_appended_bytes(1));
  EXPECT_LE(get_disk().counters.peak_used_bytes, options.capacity_bytes);
}

TEST_F(SpaceTest, CompletesAFlushBehindAnAppendThatWaitsForSpace) {
  start();
  fill_device(1);
  get_log(1).put_metadata("sealed");
  ASSERT_TRUE(flush(1));
  EXPECT_EQ(get_log(1).get_positions().flush_lsn, get_log(1).get_positions().write_lsn);
}

TEST_F(SpaceTest, TruncationUnblocksMutationsBehindAppendsThatCannotFit) {
  start();
  append(1, 2 * kMiB);
  get_log(1).put_metadata("sealed");
  ASSERT_TRUE(has_error(flush(1), ErrorCode::kTimeout));
  const Lsn flush_lsn = get_log(1).get_positions().flush_lsn;
  get_log(1).truncate(flush_lsn);
  ASSERT_TRUE(flush(1));
  restart();
  EXPECT_EQ(get_log(1).get_metadata(), "sealed");
  EXPECT_EQ(get_log(1).get_positions().record_end_lsn, flush_lsn);
}

TEST_F(SpaceTest, ReleaseOvertakesAppendsThatWaitForSpace) {
  start();
  fill_device(1);
  append(1, 300'000);
  ASSERT_TRUE(has_error(flush(1), ErrorCode::kTimeout));
  release_all(1);
  ASSERT_TRUE(flush(1));
  EXPECT_TRUE(has_appended_bytes(1));
}

TEST_F(SpaceTest, CompactsWithAllUsableBytesLiveAcrossCrashes) {
  start();
  const uint64_t usable_bytes = journal->get_space().usable_bytes;
  for (int round = 0; round < 1500; ++round) {
    // Log 1 is a ring of all usable bytes, spread thinly among the dead bytes of log 2.
    get_log(1).release(Lsn{get_log(1).get_positions().write_lsn + 4000 - Lsn{usable_bytes}});
    append(1, 1000);
    append_durably(2, 3000);
    release_all(2);
    ASSERT_TRUE(flush(1));
    if (world.get_random().draw_bool(0.03)) {
      world.run_for(world.get_random().draw_duration({0us, 2ms}));
      lose_power();
      start();
    }
  }
  EXPECT_GE(journal->get_space().live_bytes, usable_bytes - 4000);
  EXPECT_TRUE(has_appended_bytes(1));
  EXPECT_LE(get_disk().counters.peak_used_bytes, options.capacity_bytes);
}

TEST_F(SpaceTest, GivesSegmentsToAGrowingManifest) {
  options.capacity_bytes = 2 * kMiB;
  start();
  fill_device(1);
  release_all(1);
  for (uint64_t id = 100; id < 400; ++id) get_log(id).put_metadata(std::string(1000, 'x'));
  for (int index = 0; index < 100; ++index) {
    append_durably(1, 30'000);
    release_all(1);
  }
  restart();
  EXPECT_EQ(get_log(399).get_metadata(), std::string(1000, 'x'));
  EXPECT_LE(get_disk().counters.peak_used_bytes, options.capacity_bytes);
}

TEST_F(SpaceTest, GrowsTheManifestOnceDescriptorsAreAvailableAgain) {
  options.capacity_bytes = 2 * kMiB;
  start();
  fill_device(1);
  release_all(1);
  get_disk().options.is_at_descriptor_limit = true;
  for (uint64_t id = 100; id < 400; ++id) get_log(id).put_metadata(std::string(1000, 'x'));
  for (int index = 0; index < 3; ++index) run_until_idle();
  get_disk().options.is_at_descriptor_limit = false;
  ASSERT_FALSE(journal->get_failure());
  append_durably(1, 300'000);
  restart();
  EXPECT_EQ(get_log(399).get_metadata(), std::string(1000, 'x'));
}

TEST_F(SpaceTest, RecoversFromACrashAtEachStepOfGrowingTheManifest) {
  options.capacity_bytes = 2 * kMiB;
  start();
  append_durably(2, 100'000);
  fill_device(1);
  lose_power();
  const simulation::DiskImage image = get_disk().copy_image();
  for (uint64_t step = 0; step < 120; ++step) {
    SCOPED_TRACE(fmt::format("step={}", step));
    get_disk().restore_image(image);
    start();
    release_all(1);
    for (uint64_t id = 100; id < 400; ++id) get_log(id).put_metadata(std::string(1000, 'x'));
    get_disk().set_mutation_trigger(step, [&] { machine.lose_power(); });
    run_until_idle();
    ASSERT_FALSE(journal->get_failure());
    get_disk().set_mutation_trigger(0, nullptr);
    restart();
    ASSERT_FALSE(journal->was_recovered_short());
    ASSERT_TRUE(has_appended_bytes(1));
    ASSERT_TRUE(has_appended_bytes(2));
    lose_power();
  }
  EXPECT_LE(get_disk().counters.peak_used_bytes, options.capacity_bytes);
}

TEST_F(SpaceTest, FullFileSystemOnlyLowersUsableBytes) {
  options.capacity_bytes = 8 * kMiB;
  start();
  const uint64_t usable_bytes = journal->get_space().usable_bytes;
  const uint64_t disk_bytes = std::exchange(get_disk().options.capacity_bytes, 2 * kMiB);
  fill_device(1);
  EXPECT_LT(journal->get_space().usable_bytes, 2 * kMiB);
  EXPECT_FALSE(journal->get_failure());
  for (uint64_t id = 100; id < 140; ++id) get_log(id).put_metadata(std::string(1000, 'x'));
  ASSERT_TRUE(flush(139));
  restart();
  release_all(1);
  append_durably(1, 500'000);

  get_disk().options.capacity_bytes = disk_bytes;
  ASSERT_TRUE(
      world.run_until([&] { return journal->get_space().usable_bytes > usable_bytes * 0.9; }));
  append_durably(1, 3 * kMiB);
  EXPECT_TRUE(has_appended_bytes(1));
}

TEST_F(SpaceTest, HasUsableBytesIfTheFileSystemFillsBeforeTheFirstAppend) {
  options.spare_bytes = 0;
  start();
  get_disk().options.capacity_bytes = get_disk().get_used_bytes();
  world.run_for(11s);
  const JournalSpace space = journal->get_space();
  EXPECT_LT(space.usable_bytes, space.max_usable_bytes);
  ASSERT_GE(space.usable_bytes, options.segment_bytes);
  for (int index = 0; index < 30; ++index) {
    append_durably(1, space.usable_bytes / 2);
    release_all(1);
  }
}

TEST_F(SpaceTest, ShrinksToALoweredCapacity) {
  options.capacity_bytes = 4 * kMiB;
  start();
  fill_device(1);
  release_all(1);
  ASSERT_TRUE(flush(1));
  options.capacity_bytes = kMiB;
  restart();
  run_until_idle();
  EXPECT_LE(get_disk().get_used_bytes(), kMiB);
}

TEST_F(SpaceTest, IdleLogsAndMetadataPinNoSegments) {
  options.capacity_bytes = 64 * kMiB;
  options.spare_bytes = 0;
  options.compaction_delay = 10ms;
  start();
  for (uint64_t id = 100; id < 300; ++id) {
    get_log(id).put_metadata("idle");
    append(id, 100);
    append_durably(1, 60'000);
    release_all(1);
    world.run_for(20ms);
  }
  EXPECT_LE(journal->get_space().disk_bytes, 16 * options.segment_bytes);
  for (uint64_t id = 100; id < 300; ++id) ASSERT_TRUE(has_appended_bytes(id));
}

TEST_F(SpaceTest, ShortLagCausesNoCompactionOrFurtherGrowth) {
  use_large_journal();
  start();
  run_rounds(100, [](uint64_t) { return 100'000; });
  const uint64_t disk_bytes = journal->get_space().disk_bytes;
  run_rounds(300, [](uint64_t) { return 100'000; });
  EXPECT_EQ(journal->get_space().disk_bytes, disk_bytes);
  EXPECT_EQ(journal->get_statistics().compacted_bytes, 0);
  EXPECT_LE(get_write_amplification(), 1.1);
}

TEST_F(SpaceTest, CompactsOneLaggingLogInsteadOfGrowing) {
  use_large_journal();
  start();
  run_rounds(600, [](uint64_t id) { return id == 0 ? kGiB : 0; });
  EXPECT_LE(journal->get_space().disk_bytes, journal->get_statistics().appended_bytes / 3);
  EXPECT_LE(get_write_amplification(), 1.2);
  EXPECT_TRUE(has_appended_bytes(0));
}

TEST_F(SpaceTest, WritesRetainedLogOnceAndReadsNothing) {
  use_large_journal();
  options.scrub_bytes_per_second = 0;
  start();
  for (uint64_t id = 0; id < 8; ++id) {
    get_log(id).set_retention_class(id < 2 ? RetentionClass::kRetained
                                           : RetentionClass::kExpendable);
  }
  const auto get_lag_bytes = [](uint64_t id) { return id < 8 ? kGiB : 0; };
  run_rounds(100, get_lag_bytes);
  world.run_for(2s);
  const JournalStatistics earlier = journal->get_statistics();
  run_rounds(500, get_lag_bytes);
  EXPECT_EQ(journal->get_statistics().compacted_bytes, earlier.compacted_bytes);
  EXPECT_EQ(journal->get_statistics().read_bytes, earlier.read_bytes);
  EXPECT_LE(journal->get_space().disk_bytes,
            journal->get_space().live_bytes + 24 * options.segment_bytes);
  restart();
  for (uint64_t id = 0; id < 8; ++id) EXPECT_TRUE(has_appended_bytes(id));
}

TEST_F(SpaceTest, EvictsTheLogsOfOneLaneBeforeAnAppendWaits) {
  use_large_journal();
  options.capacity_bytes = 64 * kMiB;
  options.segment_bytes = kMiB;
  start();
  for (uint64_t id = 0; id < 40; ++id) get_log(id).set_retention_class(RetentionClass::kExpendable);
  std::set<uint64_t> evicted_ids;
  const auto get_lag_bytes = [&](uint64_t id) {
    if (get_log(id).take_eviction_lsn() != Lsn{}) {
      EXPECT_GE(journal->get_space().live_bytes +
                    evicted_ids.size() * get_log(id).get_positions().write_lsn.value,
                journal->get_space().usable_bytes * 7 / 10);
      evicted_ids.insert(id);
      get_log(id).set_retention_class(RetentionClass::kTransient);
    }
    return evicted_ids.contains(id) ? 0 : kGiB;
  };
  while (evicted_ids.empty() && !HasFailure()) run_rounds(1, get_lag_bytes);
  run_rounds(10, get_lag_bytes);
  ASSERT_THAT(evicted_ids.size(), testing::AnyOf(13, 14));
  for (const uint64_t id : evicted_ids) EXPECT_EQ(id % 3, *evicted_ids.begin() % 3);
  run_rounds(400, get_lag_bytes);
  EXPECT_LE(journal->get_statistics().compacted_bytes, 2 * options.segment_bytes);
}

TEST_F(SpaceTest, LeavesMostlyLiveSegmentsAndReadsThemOnceForAllLogs) {
  use_large_journal();
  options.scrub_bytes_per_second = 0;
  start();
  run_rounds(200, [](uint64_t) { return kGiB; });
  restart();
  const uint64_t initial_read_bytes = get_disk().counters.read_bytes;
  int finished_count = 0;
  std::function<void(uint64_t, Lsn)> read_from = [&](uint64_t id, Lsn lsn) {
    if (lsn == get_log(id).get_positions().flush_lsn) return void(++finished_count);
    get_log(id).read(lsn, 256 * kKiB, [&, id, lsn](const Result<Bytes>& data) {
      ASSERT_TRUE(data && data->view() == generate_bytes(id, lsn, data->size()));
      read_from(id, lsn + data->size());
    });
  };
  for (uint64_t reader = 0; reader < 80; ++reader) read_from(reader % 40, Lsn{0});
  ASSERT_TRUE(world.run_until([&] { return finished_count == 80; }));
  EXPECT_LE(get_disk().counters.read_bytes - initial_read_bytes,
            journal->get_space().live_bytes * 11 / 10);
  EXPECT_EQ(journal->get_statistics().compacted_bytes, 0);
}

TEST_F(SpaceTest, SurvivesThousandsOfRotationsWithBurstsIdlePeriodsAndCrashes) {
  options.compaction_delay = 50ms;
  start();
  simulation::Random& random = world.get_random();
  std::array<Lsn, 4> durable_lsns;
  for (uint64_t appended_bytes = 0; appended_bytes < 3000 * options.segment_bytes;) {
    for (uint64_t id = 0; id < durable_lsns.size(); ++id) {
      const uint64_t size = random.draw_below(id == 0 ? 500 : random.draw_element({2000, 90'000}));
      get_log(id).release(Lsn{durable_lsns[id] - Lsn{id == 0 ? 100'000U : 10'000U}});
      append(id, size);
      appended_bytes += size;
    }
    if (random.draw_bool(0.02)) {
      world.run_for(random.draw_duration({0us, 3ms}));
      random.draw_bool() ? kill_process() : lose_power();
      start();
      for (uint64_t id = 0; id < durable_lsns.size(); ++id) {
        ASSERT_GE(get_log(id).get_positions().flush_lsn, durable_lsns[id]);
        ASSERT_TRUE(has_appended_bytes(id));
        get_log(id).truncate(get_log(id).get_positions().record_end_lsn);
      }
    }
    for (uint64_t id = 0; id < durable_lsns.size(); ++id) {
      ASSERT_TRUE(flush(id));
      durable_lsns[id] = get_log(id).get_positions().flush_lsn;
    }
    if (random.draw_bool(0.01)) world.run_for(3s);
  }
  EXPECT_LE(get_disk().counters.peak_used_bytes, options.capacity_bytes);
}

}  // namespace
}  // namespace walwitness::journal
