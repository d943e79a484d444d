#include "base/check.h"
#include "tools/bench/kv_reply.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace walwitness;
  std::string_view input(reinterpret_cast<const char*>(data), size);
  while (true) {
    const size_t size_before = input.size();
    const auto reply = bench::parse_kv_reply(input);
    if (!reply) return 0;
    CHECK(reply->has_value() == (input.size() < size_before), "only a complete reply is consumed");
    if (!*reply) return 0;
    checker::ReadOperation read;
    checker::parse_read_reply((*reply)->elements, read);
  }
}
