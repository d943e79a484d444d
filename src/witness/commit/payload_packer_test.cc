#include "witness/commit/payload_packer.h"

#include <gtest/gtest.h>

#include "replication/log_queue.h"

namespace walwitness {
namespace {

TEST(PayloadPackerTest, SparsePayloadsPinNoReceiveBufferAndAreMerged) {
  PayloadPacker packer;
  LogQueue queue;
  for (const char byte : std::string_view("sparse")) {
    const Buffer receive_buffer(512 * kKiB);
    receive_buffer.data()[0] = byte;
    queue.append(packer.pack_payload(receive_buffer.share(0, 1), receive_buffer.size() - 1));
    EXPECT_TRUE(receive_buffer.is_unique());
  }
  EXPECT_EQ(queue.get_slice(Lsn{}, SIZE_MAX).view(), "sparse");
}

TEST(PayloadPackerTest, OrdinaryTrafficIsNotCopied) {
  PayloadPacker packer;
  const Bytes payload(std::string(100, 'x'));
  for (int count = 0; count < 10000; ++count) {
    packer.pack_payload({}, 56);
    ASSERT_EQ(packer.pack_payload(payload, 56).data(), payload.data());
  }
}

}  // namespace
}  // namespace walwitness
