#include "tools/bench/payload.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/codec.h"

namespace walwitness::bench {
namespace {

std::vector<double> list_weights(const std::vector<SizeClass>& sizes) {
  std::vector<double> weights(sizes.size());
  std::ranges::transform(sizes, weights.begin(), &SizeClass::weight);
  return weights;
}

std::string_view draw_word(Random& random, std::initializer_list<std::string_view> words) {
  return words.begin()[random.draw_below(words.size())];
}

std::string draw_uuid(Random& random) {
  const uint64_t high = random.draw_integer();
  const uint64_t low = random.draw_integer();
  return fmt::format("{:08x}-{:04x}-4{:03x}-a{:03x}-{:012x}", high >> 32, (high >> 16) & 0xffff,
                     high & 0xfff, low >> 52, low & 0xffffffffffff);
}

std::string draw_account(Random& random) {
  const std::string_view country = draw_word(random, {"CA", "DE", "FR", "GB", "NL", "ES", "US"});
  const uint64_t digits = random.draw_integer();
  return fmt::format("{}{:02}{:08}{:010}", country, digits % 97,
                     10020030 + (digits >> 8) % 40 * 1117, (digits >> 16) % 10'000'000'000);
}

/// Appends one posting of a double-entry ledger: fixed field names around varied values.
void append_posting(Random& random, uint64_t timestamp_us, std::string& output) {
  const auto append_field = [&](std::string_view name, const auto& value) {
    fmt::format_to(std::back_inserter(output), R"("{}":"{}",)", name, value);
  };
  output += '{';
  append_field("posting_id", draw_uuid(random));
  append_field("booked_at_us", timestamp_us);
  append_field("debit_account", draw_account(random));
  append_field("credit_account", draw_account(random));
  append_field("amount_minor", 1 + random.draw_below(uint64_t{100} << random.draw_below(16)));
  append_field("currency", draw_word(random, {"CAD", "CAD", "USD", "USD", "EUR", "GBP", "JPY"}));
  append_field("balance_after_minor", random.draw_below(5'000'000'000));
  append_field("type", draw_word(random, {"card_capture", "card_authorization", "refund", "fee",
                                          "transfer", "payout", "chargeback", "interest"}));
  append_field("status", draw_word(random, {"posted", "posted", "posted", "pending", "reversed"}));
  append_field("merchant_id", 100000 + random.draw_below(900000));
  append_field("reference", draw_word(random, {"Invoice ", "Order ", "Payroll ", "Subscription "}));
  output.insert(output.size() - 2, std::to_string(random.draw_below(100'000'000)));
  append_field("idempotency_key", fmt::format("{:016x}", random.draw_integer()));
  output.back() = '}';
  output += '\n';
}

}  // namespace

PayloadPool::PayloadPool(const Group& group, uint64_t seed, std::string_view content)
    : sizes_(group.sizes), size_choice_(list_weights(group.sizes)) {
  std::string pool(content.substr(0, kPayloadPeriod));
  Random random(seed);
  uint64_t timestamp_us = 1'800'000'000'000'000;
  while (pool.size() < kPayloadPeriod) {
    if (group.payload == PayloadKind::kRandom) {
      pool += view_as_bytes(random.draw_integer());
    } else {
      append_posting(random, timestamp_us += random.draw_below(50), pool);
    }
  }
  // The period is repeated, so that a record at any offset is contiguous.
  const Buffer buffer = Buffer::allocate_huge_pages(
      kPayloadPeriod + std::ranges::max(sizes_, {}, &SizeClass::byte_count).byte_count);
  for (size_t offset = 0; offset < buffer.size(); offset += kPayloadPeriod) {
    pool.copy(buffer.data() + offset, std::min(kPayloadPeriod, buffer.size() - offset));
  }
  pool_ = buffer.share(0, buffer.size());
}

std::vector<PayloadPool> create_payload_pools(const Workload& workload) {
  std::vector<PayloadPool> pools;
  pools.reserve(workload.groups.size());
  for (const Group& group : workload.groups)
    pools.emplace_back(group, workload.seed + pools.size());
  return pools;
}

}  // namespace walwitness::bench
