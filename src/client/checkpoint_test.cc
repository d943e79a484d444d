#include <gmock/gmock.h>

#include "base/checksum.h"
#include "base/codec.h"
#include "client/checkpoint_writer.h"
#include "tests/environment/world.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using Chunks = std::vector<std::string>;

class ListSnapshot final : public Snapshot {
 public:
  explicit ListSnapshot(Chunks chunks) : chunks_(std::move(chunks)) {}
  std::optional<std::string> read_chunk() override {
    if (next_index_ == chunks_.size()) return std::nullopt;
    return chunks_[next_index_++];
  }

 private:
  Chunks chunks_;
  size_t next_index_ = 0;
};

CheckpointEncoder create_encoder(Chunks chunks) {
  return {{"s", SystemId{7}, {{Term{1}, Lsn{}}}, Lsn{24}},
          std::make_unique<ListSnapshot>(std::move(chunks))};
}

std::string encode_file(Chunks chunks) {
  CheckpointEncoder encoder = create_encoder(std::move(chunks));
  std::string file;
  while (!encoder.is_complete()) file += encoder.encode_part(7);
  return file;
}

CheckpointParser create_parser(Chunks& chunks) {
  return CheckpointParser({.on_header =
                               [](const CheckpointHeader& header) {
                                 EXPECT_EQ(header.applied_lsn, Lsn{24});
                                 return Status();
                               },
                           .on_chunk =
                               [&chunks](std::string_view chunk) {
                                 chunks.emplace_back(chunk);
                                 return Status();
                               }});
}

TEST(CheckpointFormatTest, MatchesDocumentedExample) {
  std::string hexadecimal;
  for (const unsigned char byte : encode_file({"42"})) hexadecimal += fmt::format("{:02x}", byte);
  EXPECT_EQ(hexadecimal,
            "5757434b50540d0a01000000ce0b5a99f3e4d15a01000000310000002d0000000100000073070000"
            "00000000000100000010000000010000000000000000000000000000001800000000000000461ac7"
            "2002000000020000003432507d94730300000000000000");
}

TEST(CheckpointFormatTest, DeliversChunksForEverySplit) {
  const std::string file = encode_file({"debit", "", "credit"});
  for (size_t offset = 0; offset < file.size(); ++offset) {
    Chunks chunks;
    CheckpointParser parser = create_parser(chunks);
    ASSERT_TRUE(parser.parse(file.substr(0, offset)));
    ASSERT_FALSE(parser.is_complete());
    ASSERT_TRUE(parser.parse(file.substr(offset)));
    ASSERT_TRUE(parser.is_complete());
    ASSERT_EQ(chunks, (Chunks{"debit", "credit"}));
  }
}

TEST(CheckpointFormatTest, DeliversNoDamagedChunkAfterAnyBitFlip) {
  const std::string intact_file = encode_file({"debit", "credit"});
  for (size_t bit_index = 0; bit_index < 8 * intact_file.size(); ++bit_index) {
    std::string file = intact_file;
    file[bit_index / 8] = static_cast<char>(file[bit_index / 8] ^ (1 << bit_index % 8));
    Chunks chunks;
    CheckpointParser parser = create_parser(chunks);
    const Status status = parser.parse(file);
    ASSERT_FALSE(parser.is_complete()) << bit_index;
    ASSERT_TRUE(status || status.error().code == ErrorCode::kCorruption) << bit_index;
    ASSERT_THAT(chunks, testing::IsSubsetOf({"debit", "credit"}));
  }
}

TEST(CheckpointFormatTest, DetectsMissingBlock) {
  std::string file = encode_file({"debit", "credit"});
  file.erase(file.find("debit") - 12, 12 + 5);
  Chunks chunks;
  const Status status = create_parser(chunks).parse(file);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kCorruption);
}

TEST(CheckpointFormatTest, DistinguishesNewerVersionFromCorruption) {
  std::string file = encode_file({});
  file[8] = kCheckpointVersion + 1;
  file.replace(12, 4, view_as_bytes(compute_checksum(file.substr(0, 12))));
  Chunks chunks;
  const Status status = create_parser(chunks).parse(file);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kUnsupportedVersion);
}

class CheckpointFileTest : public testing::Test {
 protected:
  CheckpointFileTest() {
    start_process();
    EXPECT_TRUE(process_->get_file_system().create_directories("/data"));
  }

  void start_process() {
    writer_.reset();
    process_ = &machine_.start_process();
    directory_.emplace(process_->get_loop(), "/data");
  }

  /// Returns nullopt if the process crashed.
  std::optional<Result<uint64_t>> write_checkpoint(Chunks chunks) {
    std::optional<Result<uint64_t>> result;
    writer_.emplace(process_->get_loop(), *directory_, create_encoder(std::move(chunks)), 4096,
                    [&](Result<uint64_t> size) { result = std::move(size); });
    EXPECT_TRUE(world_.run_until([&] { return result || !process_->is_alive(); }));
    writer_.reset();
    return result;
  }

  Chunks load_checkpoint() {
    Chunks chunks;
    CheckpointParser parser = create_parser(chunks);
    EXPECT_TRUE(directory_->load(parser));
    return chunks;
  }

  const Chunks old_chunks_ = {"old"};
  const Chunks new_chunks_ = {std::string(9000, 'a'), std::string(9000, 'b')};
  simulation::World world_;
  simulation::Machine& machine_ = world_.add_machine("node");
  simulation::Process* process_ = nullptr;
  std::optional<CheckpointDirectory> directory_;
  std::optional<CheckpointWriter> writer_;
};

TEST_F(CheckpointFileTest, ReplacesCheckpointAtomicallyAcrossPowerLoss) {
  for (uint64_t mutation_count = 0;; ++mutation_count) {
    ASSERT_TRUE(write_checkpoint(old_chunks_).value());
    world_.run_for(10ms);
    machine_.get_disk().set_mutation_trigger(mutation_count, [&] { machine_.lose_power(); });
    const bool is_durable = write_checkpoint(new_chunks_).has_value();
    machine_.get_disk().set_mutation_trigger(0, {});
    machine_.lose_power(simulation::PowerLossMode::kDropAll);
    start_process();

    ASSERT_TRUE(directory_->remove_temporary_files());
    ASSERT_THAT(machine_.get_disk().list_files(), testing::ElementsAre("/data/checkpoint"));
    ASSERT_THAT(load_checkpoint(),
                testing::AnyOf(new_chunks_, is_durable ? new_chunks_ : old_chunks_));
    if (!is_durable) continue;
    EXPECT_GT(mutation_count, 5);
    break;
  }
}

TEST_F(CheckpointFileTest, CheckpointLoadedAfterACrashSurvivesPowerLoss) {
  for (uint64_t mutation_count = 0; mutation_count < 12; ++mutation_count) {
    ASSERT_TRUE(write_checkpoint(old_chunks_).value());
    world_.run_for(10ms);
    machine_.get_disk().set_mutation_trigger(mutation_count, [&] { process_->crash(); });
    std::ignore = write_checkpoint(new_chunks_);
    machine_.get_disk().set_mutation_trigger(0, {});
    process_->crash();
    start_process();
    ASSERT_TRUE(directory_->remove_temporary_files());
    const Chunks loaded_chunks = load_checkpoint();

    machine_.lose_power(simulation::PowerLossMode::kDropAll);
    start_process();
    ASSERT_EQ(load_checkpoint(), loaded_chunks) << "mutation_count=" << mutation_count;
  }
}

TEST_F(CheckpointFileTest, KeepsCheckpointAndFreesSpaceWhenDiskIsFull) {
  ASSERT_TRUE(write_checkpoint(old_chunks_).value());
  machine_.get_disk().options.capacity_bytes = 3 * 4096;

  const Result<uint64_t> size = write_checkpoint(new_chunks_).value();
  world_.run_for(10ms);

  ASSERT_FALSE(size);
  EXPECT_EQ(size.error().code, ErrorCode::kNoSpace);
  EXPECT_THAT(machine_.get_disk().list_files(), testing::ElementsAre("/data/checkpoint"));
  EXPECT_EQ(load_checkpoint(), old_chunks_);
}

}  // namespace
}  // namespace walwitness
