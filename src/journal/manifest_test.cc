#include "journal/manifest.h"

#include <gmock/gmock.h>

#include "tests/environment/world.h"

namespace walwitness::journal {
namespace {

class ManifestTest : public testing::Test {
 protected:
  static ManifestRecord make_record(uint64_t batch_sequence) {
    return {.journal = {.segment_bytes = kMiB, .batch_sequence = batch_sequence}};
  }
  /// Opens the manifest again, and returns the batch_sequence of each record.
  std::vector<uint64_t> load_records() {
    manifest_.reset();
    manifest_ = Manifest::open(file_system_, "/data", false).value();
    std::vector<uint64_t> sequences;
    EXPECT_TRUE(manifest_->load(
        [&](const ManifestRecord& record) { sequences.push_back(record.journal.batch_sequence); }));
    return sequences;
  }

  simulation::World world_;
  simulation::Machine& machine_ = world_.add_machine("host");
  FileSystem& file_system_ = machine_.start_process().get_loop().get_file_system();
  std::shared_ptr<Manifest> manifest_;
};

TEST(ManifestRecordTest, EstimateBoundsTheEncodedSizeOfEveryList) {
  constexpr size_t kElementCount = 100;
  std::vector<ManifestRecord> records(5);
  records[0].journal.active_segment_ids.resize(kElementCount);
  records[1].journal.uncertain_log_ids.resize(kElementCount);
  records[2].segments.resize(kElementCount);
  records[3].logs.resize(kElementCount, {.metadata = LogMetadata{"value", "partial value"}});
  records[4].logs.emplace_back().extents.resize(kElementCount);
  for (const ManifestRecord& record : records) {
    std::string encoded;
    encode_manifest_record(record, encoded);
    EXPECT_LE(encoded.size(), estimate_encoded_bytes(record));
  }
}

TEST_F(ManifestTest, RecordThatReplacesADamagedOneDoesNotReviveItsSuccessors) {
  ASSERT_TRUE(file_system_.create_directories("/data"));
  load_records();
  ASSERT_TRUE(manifest_->rewrite(make_record(1), 77, 64 * kKiB));
  for (const uint64_t sequence : {2, 3, 4}) ASSERT_TRUE(manifest_->append(make_record(sequence)));
  ASSERT_THAT(load_records(), testing::ElementsAre(1, 2, 3, 4));
  for (const size_t copy_index : {0, 1}) {
    machine_.get_disk().flip_bit(Manifest::get_path("/data", copy_index), kBlockBytes + 100);
  }
  ASSERT_THAT(load_records(), testing::ElementsAre(1));

  ASSERT_TRUE(manifest_->append(make_record(1000)));
  EXPECT_THAT(load_records(), testing::ElementsAre(1, 1000));
}

}  // namespace
}  // namespace walwitness::journal
