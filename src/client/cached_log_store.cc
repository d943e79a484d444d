#include "client/cached_log_store.h"

namespace walwitness {

template <typename Handler>
auto CachedLogStore::create_forwarder(Handler Handlers::* handler) {
  return lifetime_.guard([this, handler](const auto&... args) {
    const std::weak_ptr<void> token = lifetime_.get_token();
    for (const auto& handlers : {handlers_, observer_}) {
      if (!token.expired() && *handlers.*handler) (*handlers.*handler)(args...);
    }
  });
}

CachedLogStore::CachedLogStore(LogStore& log, uint64_t max_cache_bytes, Handlers observer)
    : log_(log),
      max_cache_bytes_(max_cache_bytes),
      cache_(log.get_positions().write_lsn),
      observer_(std::make_shared<Handlers>(std::move(observer))) {
  log.set_handlers({.on_flushed = create_forwarder(&Handlers::on_flushed),
                    .on_failed = create_forwarder(&Handlers::on_failed),
                    .on_damaged = create_forwarder(&Handlers::on_damaged)});
}

void CachedLogStore::set_handlers(Handlers handlers) {
  handlers_ = std::make_shared<Handlers>(std::move(handlers));
}

void CachedLogStore::append(Bytes data, AppendMarks marks) {
  cache_.append(data);
  if (cache_.get_size() > max_cache_bytes_) {
    cache_.release(Lsn{cache_.get_end_lsn().value - max_cache_bytes_});
  }
  log_.append(std::move(data), marks);
}

void CachedLogStore::truncate(Lsn end_lsn) {
  cache_.truncate(end_lsn);
  log_.truncate(end_lsn);
}

void CachedLogStore::reset(Lsn start_lsn) {
  cache_ = LogQueue(start_lsn);
  log_.reset(start_lsn);
}

void truncate_to_durable_record(LogStore& log) {
  const LogPositions& positions = log.get_positions();
  if (positions.write_lsn > positions.record_end_lsn) log.truncate(positions.record_end_lsn);
}

}  // namespace walwitness
