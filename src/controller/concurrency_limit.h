#pragma once

#include <memory>

namespace walwitness {

/// Counts running operations. Each holds a permit, which is returned by its destruction.
class ConcurrencyLimit {
 public:
  using Permit = std::shared_ptr<void>;

  explicit ConcurrencyLimit(size_t max_count) : max_count_(max_count) {}

  /// Returns nullptr at the limit.
  Permit try_acquire() const { return get_count() < max_count_ ? token_ : nullptr; }
  size_t get_count() const { return token_.use_count() - 1; }

 private:
  size_t max_count_;
  Permit token_ = std::make_shared<char>();
};

}  // namespace walwitness
