#pragma once

#include <memory>
#include <utility>

namespace walwitness {

/// Cancels callbacks when their owner is destroyed. Declare it as the owner's last member.
/// Guarded callbacks may be copied on any thread, but must run on the owner's thread.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  /// Returns a callable that forwards to `function` until this object is destroyed or reset.
  template <typename Function>
  auto guard(Function function) const {
    return [token = get_token(), function = std::move(function)](auto&&... args) mutable {
      if (!token.expired()) function(std::forward<decltype(args)>(args)...);
    };
  }

  /// Returns a token that expires when this object is destroyed or reset.
  std::weak_ptr<void> get_token() const { return token_; }

  /// Cancels every callback guarded so far.
  void reset() { token_ = std::make_shared<char>(); }

 private:
  std::shared_ptr<void> token_ = std::make_shared<char>();
};

}  // namespace walwitness
