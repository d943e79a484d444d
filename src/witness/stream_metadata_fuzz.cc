#include "base/check.h"
#include "base/codec.h"
#include "witness/fencing.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace walwitness;
  const Result<StreamMetadata> metadata =
      decode_stream_metadata({reinterpret_cast<const char*>(data), size});
  if (!metadata) return 0;
  CHECK(decode_stream_metadata(encode_struct(*metadata)).has_value(), "a round trip failed");
  const Configuration& configuration = metadata->configuration;
  const WitnessIdentity witness{configuration.witness.name, configuration.witness.incarnation};
  const bool is_writer_accepted = check_session_term(*metadata, witness, SessionKind::kWriter,
                                                     configuration.system_id, configuration.term)
                                      .has_value();
  CHECK(!is_writer_accepted || compute_role(*metadata, witness) == WitnessRole::kServing,
        "a writer was accepted by a witness that does not serve");
  return 0;
}
