#include <gtest/gtest-spi.h>

#include "journal/log_model_testing.h"

namespace walwitness::journal {
namespace {

using namespace std::chrono_literals;

/// Runs random operations and crashes, and compares the journal with one LogModel per log.
class RandomWorkload : public SimulatedJournal {
 public:
  explicit RandomWorkload(uint64_t seed) : SimulatedJournal(seed), random_(seed) {
    options.segment_bytes = random_.draw_element({32 * kKiB, 64 * kKiB, 128 * kKiB});
    options.capacity_bytes = options.segment_bytes * random_.draw_element({12, 16, 40});
    options.spare_bytes = random_.draw_element({uint64_t{0}, kMiB});
    options.compaction_delay = 20ms;
    options.scrub_interval = 100ms;
    const uint64_t log_count = random_.draw_element({1, 3, 8});
    while (next_id_ < log_count) models_[next_id_++];
    crash_probability_ = random_.draw_element({0.001, 0.01, 0.03});
  }

  void run(int operation_count) {
    recover();
    for (int index = 0; index < operation_count && !testing::Test::HasFailure(); ++index) {
      run_operation();
      if (random_.draw_bool(0.5)) world.run_for(random_.draw_duration({0us, 400us}));
      if (random_.draw_bool(0.004)) world.run_for(random_.draw_duration({10ms, 1500ms}));
      if (random_.draw_bool(crash_probability_)) crash_and_recover();
      ASSERT_LE(get_disk().counters.peak_used_bytes, options.capacity_bytes);
    }
    for (const auto& [id, model] : models_) ASSERT_TRUE(flush(id)) << "log " << id;
    EXPECT_TRUE(damaged_ranges.empty());
    crash_and_recover();
  }

  /// Loses durable writes in each crash, to show that the checker can fail.
  bool restores_old_disk = false;
  /// Makes about half of the appends compressible.
  bool has_compressible_log = false;

 private:
  void run_operation() {
    const uint64_t id = std::next(models_.begin(), random_.draw_below(models_.size()))->first;
    LogStore& log = *logs.at(id);
    LogModel& model = models_.at(id);
    const LogPositions positions = log.get_positions();
    if (random_.draw_bool(0.05)) {
      logs.at(id)->set_retention_class(
          static_cast<RetentionClass>(random_.draw_below(kRetentionClassCount)));
    }
    const uint64_t choice = random_.draw_below(1000);
    if (choice < 600) {
      append_or_release(id);
    } else if (choice < 720) {
      // Log 0 lags, and so pins segments until they are compacted.
      if (id != 0) release(id, draw_lsn(positions.start_lsn, positions.write_lsn));
    } else if (choice < 750) {
      const Lsn end_lsn =
          draw_lsn(positions.start_lsn + (positions.flush_lsn - positions.start_lsn) / 2,
                   positions.write_lsn);
      log.truncate(end_lsn);
      model.truncate(end_lsn);
    } else if (choice < 754) {
      const Lsn start_lsn = draw_lsn({}, positions.write_lsn + 1000);
      log.reset(start_lsn);
      model.reset(start_lsn);
    } else if (choice < 820) {
      const std::string metadata = random_.draw_bytes(random_.draw_element({0, 40, 300, 2500}));
      log.put_metadata(metadata);
      model.put_metadata(metadata);
    } else if (choice < 880) {
      log.flush([&model, number = model.get_state().number](const Status& status) {
        ASSERT_TRUE(status);
        model.confirm_mutations(number);
      });
    } else if (choice < 998) {
      start_read(id);
    } else {
      replace_log(id);
    }
  }

  Lsn draw_lsn(Lsn minimum, Lsn maximum) {
    return Lsn{random_.draw_between(minimum.value, maximum.value)};
  }

  void append_or_release(uint64_t id) {
    LogStore& log = *logs.at(id);
    const LogPositions positions = log.get_positions();
    const uint64_t size = random_.draw_below(random_.draw_element({2, 200, 4000, 4000, 40000}));
    const JournalSpace space = journal->get_space();
    if (space.live_bytes + size > space.usable_bytes) {
      return release(id, positions.start_lsn + (positions.write_lsn - positions.start_lsn) / 4);
    }
    const Lsn end_lsn = positions.write_lsn + size;
    const AppendMarks marks{random_.draw_bool(0.8) ? end_lsn : Lsn{},
                            draw_lsn(positions.start_lsn, end_lsn)};
    const uint64_t salt = random_.generate() & ~(has_compressible_log ? 0 : kCompressibleSalt);
    log.append(Bytes(generate_bytes(salt, positions.write_lsn, size)), marks);
    models_.at(id).append(salt, size, marks);
  }

  void release(uint64_t id, Lsn start_lsn) {
    logs.at(id)->release(start_lsn);
    models_.at(id).release(logs.at(id)->get_positions().start_lsn);
  }

  void start_read(uint64_t id) {
    LogStore& log = *logs.at(id);
    const LogPositions positions = log.get_positions();
    const Lsn begin_lsn = draw_lsn(positions.start_lsn, positions.flush_lsn);
    const uint64_t max_bytes = random_.draw_between(1, 50000);
    log.read(begin_lsn, max_bytes,
             [=, this, &log, state = models_.at(id).get_state()](const Result<Bytes>& data) {
               if (data) {
                 ASSERT_GE(data->size(), 1);
                 ASSERT_LE(data->size(), std::min(max_bytes, positions.flush_lsn - begin_lsn));
                 ASSERT_TRUE(data->view() == state.get_bytes(begin_lsn, begin_lsn + data->size()));
               } else if (data.error().code == ErrorCode::kUnavailable) {
                 ASSERT_NE(models_.at(id).get_state().cut_number, state.cut_number);
               } else {
                 ASSERT_TRUE(has_error(data, ErrorCode::kLogNotRetained));
                 ASSERT_TRUE(begin_lsn == positions.flush_lsn ||
                             begin_lsn < log.get_positions().start_lsn);
               }
             });
  }

  void replace_log(uint64_t id) {
    remove_log(id);
    removed_models_.insert(models_.extract(id));
    models_[next_id_];
    set_handlers(next_id_++);
  }

  void set_handlers(uint64_t id) {
    LogStore& log = get_log(id);
    log.set_handlers(
        {[this, id, &log] { models_.at(id).confirm_bytes(log.get_positions().flush_lsn); },
         [](const Error& error) { FAIL() << error.message; },
         [this, id](Lsn begin_lsn, Lsn end_lsn) {
           damaged_ranges.push_back({LogId{id}, begin_lsn, end_lsn});
         }});
  }

  void crash_and_recover() {
    ASSERT_TRUE(damaged_ranges.empty());
    const Incarnation incarnation = journal->get_incarnation();
    bool keeps_watermark = random_.draw_bool();
    // Half of the crashes interrupt a blocking job, such as a checkpoint, between two of its steps.
    if (random_.draw_bool()) {
      set_crash_trigger(keeps_watermark);
      std::ignore = world.run_until([&] { return !process->is_alive(); }, 2ms);
    }
    keeps_watermark ? kill_process() : lose_power();
    while (random_.draw_bool(0.3)) {
      keeps_watermark &= random_.draw_bool(0.8);
      set_crash_trigger(keeps_watermark);
      std::ignore = try_start();
      keeps_watermark ? kill_process() : lose_power();
    }
    get_disk().set_mutation_trigger(0, nullptr);
    if (restores_old_disk) get_disk().restore_image(old_image_);
    recover();
    if (restores_old_disk) return;
    EXPECT_EQ(journal->get_incarnation() == incarnation, keeps_watermark);
    EXPECT_FALSE(journal->was_recovered_short());
  }

  void set_crash_trigger(bool keeps_power) {
    get_disk().set_mutation_trigger(random_.draw_below(12), [this, keeps_power] {
      keeps_power ? process->crash() : machine.lose_power();
    });
  }

  void recover() {
    start();
    if (restores_old_disk) old_image_ = get_disk().copy_image();
    // A removal that did not become durable leaves a prefix of the log's mutations.
    for (const LogId log_id : journal->list_recovered_logs()) {
      if (!models_.contains(log_id.value)) {
        ASSERT_TRUE(removed_models_.contains(log_id.value)) << "log " << log_id.value;
        models_.insert(removed_models_.extract(log_id.value));
      }
    }
    removed_models_.clear();
    for (auto& [id, model] : models_) {
      const LogPositions positions = get_log(id).get_positions();
      const Result<std::string> bytes = read(id, positions.start_lsn, positions.flush_lsn);
      ASSERT_TRUE(bytes) << bytes.error().message;
      ASSERT_TRUE(model.recover(positions, get_log(id).get_metadata(), *bytes))
          << "log " << id
          << " is not a prefix of its mutations; flush_lsn=" << positions.flush_lsn.value;
      set_handlers(id);
    }
  }

  simulation::Random random_;
  std::map<uint64_t, LogModel> models_;
  std::map<uint64_t, LogModel> removed_models_;
  uint64_t next_id_ = 0;
  double crash_probability_ = 0;
  simulation::DiskImage old_image_;
};

uint64_t get_environment_integer(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

TEST(JournalModelTest, RecoversAPrefixOfRandomMutations) {
  const uint64_t first_seed = get_environment_integer("JOURNAL_FIRST_SEED", 1);
  const uint64_t seed_count = get_environment_integer("JOURNAL_SEED_COUNT", 60);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    for (const bool has_compressible_log : {false, true}) {
      SCOPED_TRACE(fmt::format("has_compressible_log={}", has_compressible_log));
      RandomWorkload workload(seed);
      workload.has_compressible_log = has_compressible_log;
      workload.run(2000);
    }
  }
}

TEST(JournalModelTest, ReplaysASeedExactly) {
  const auto get_trace_hash = [] {
    RandomWorkload workload(7);
    workload.run(1000);
    return workload.world.get_trace_hash();
  };
  EXPECT_EQ(get_trace_hash(), get_trace_hash());
}

TEST(JournalModelTest, CheckerDetectsLostWrites) {
  EXPECT_FATAL_FAILURE(
      {
        RandomWorkload workload(3);
        workload.restores_old_disk = true;
        workload.run(10);
      },
      "is not a prefix");
}

}  // namespace
}  // namespace walwitness::journal
