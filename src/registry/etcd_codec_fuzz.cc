#include "base/check.h"
#include "registry/etcd_codec.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto response =
      walwitness::etcd::decode_response({reinterpret_cast<const char*>(data), size});
  if (!response) return 0;
  CHECK(response->event_revisions.size() <= response->entries.size(), "{} events have {} entries",
        response->event_revisions.size(), response->entries.size());
  return 0;
}
