#include "base/check.h"
#include "base/codec.h"
#include "witness/stream/fencing.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace walwitness;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  std::ignore = find_run_divergence(input, Lsn{150}, {{Term{1}, Lsn{100}}, {Term{3}, Lsn{200}}});
  if (const std::optional<OrphanRecord> record = decode_orphan_record(input)) {
    CHECK(decode_orphan_record(encode_orphan_record(*record)).has_value(), "a round trip failed");
  }
  const Result<StreamMetadata> metadata = decode_stream_metadata(input);
  if (!metadata) return 0;
  CHECK(decode_stream_metadata(encode_struct(*metadata)).has_value(), "a round trip failed");
  const Configuration& configuration = metadata->configuration;
  const History& history = configuration.history;
  const Lsn start_lsn = metadata->commit_lsn;
  CHECK(!is_valid_history(history) || find_run_divergence(encode_run_metadata(history, start_lsn),
                                                          start_lsn, history) == kMaxLsn,
        "a run with start_lsn={} diverges from its own history", start_lsn);
  const WitnessIdentity witness{configuration.witness.name, configuration.witness.incarnation};
  const bool is_writer_accepted = check_session_term(*metadata, witness, SessionKind::kWriter,
                                                     configuration.system_id, configuration.term)
                                      .has_value();
  CHECK(!is_writer_accepted || compute_role(*metadata, witness) == WitnessRole::kServing,
        "a writer was accepted by a witness that does not serve");
  return 0;
}
