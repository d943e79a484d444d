#include "witness/stream/stream_context.h"

namespace walwitness {

std::vector<std::unique_ptr<LogSource>> StreamContext::create_sources(
    const std::vector<Member>& witnesses, const std::vector<Member>& databases,
    const std::string& adapter_metadata) const {
  std::vector<std::unique_ptr<LogSource>> sources;
  for (const Member& witness : witnesses) {
    if (witness.name != shard.witness_name) {
      sources.push_back(create_native_source(shard.loop, witness));
    }
  }
  for (const Member& node : databases) {
    sources.push_back(adapter.create_source(node, adapter_metadata));
  }
  return sources;
}

}  // namespace walwitness
