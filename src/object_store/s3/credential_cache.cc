#include "object_store/s3/credential_cache.h"

#include <algorithm>

#include "base/logging.h"

namespace walwitness::s3 {

CredentialCache::Time CredentialCache::get_system_time() {
  return {std::chrono::steady_clock::now(),
          std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now())};
}

Result<Credentials> CredentialCache::get_credentials(const Fetch& fetch) {
  std::unique_lock lock(mutex_);
  fetch_condition_.wait(lock,
                        [this] { return !is_fetching_ || has_valid_credentials(get_time_()); });
  const Time time = get_time_();
  const bool is_due = !has_valid_credentials(time) || time.monotonic >= renewal_time_;
  const bool is_allowed = !fetch_time_ || time.monotonic >= *fetch_time_ + kMinFetchInterval;
  if (is_due && is_allowed && !is_fetching_) {
    is_fetching_ = true;
    lock.unlock();
    Result<Credentials> credentials = fetch();
    lock.lock();
    is_fetching_ = false;
    record_fetch(std::move(credentials));
    fetch_condition_.notify_all();
  }
  return credentials_;
}

void CredentialCache::report_refusal(const Credentials& credentials) {
  const std::lock_guard lock(mutex_);
  if (credentials_ && have_same_keys(*credentials_, credentials)) is_refused_ = true;
}

bool CredentialCache::has_valid_credentials(const Time& time) const {
  return credentials_ && !is_refused_ &&
         (!credentials_->expiration || time.wall < *credentials_->expiration);
}

void CredentialCache::record_fetch(Result<Credentials> credentials) {
  const Time time = get_time_();
  fetch_time_ = time.monotonic;
  if (!credentials && has_valid_credentials(time)) {
    log_warning("the object store keeps its old credentials: {}", credentials.error().message);
    renewal_time_ = time.monotonic + kRenewalRetryInterval;
    return;
  }
  if (credentials && (!credentials_ || credentials_->source != credentials->source)) {
    log_info("the object store uses credentials from {}", credentials->source);
  }
  credentials_ = std::move(credentials);
  is_refused_ = false;
  Duration interval = kReloadInterval;
  if (credentials_ && credentials_->expiration) {
    // The bounds keep a distant expiration within the range of Duration.
    const Duration lifetime = std::clamp<std::chrono::seconds>(
        *credentials_->expiration - time.wall, {}, std::chrono::hours(24));
    interval = std::max(lifetime - kRenewalMargin, lifetime / 2);
  }
  renewal_time_ = time.monotonic + interval;
}

}  // namespace walwitness::s3
