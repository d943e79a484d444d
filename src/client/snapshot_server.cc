#include "client/snapshot_server.h"

#include <algorithm>

namespace walwitness {
namespace {

constexpr Duration kOpenPollInterval = std::chrono::milliseconds(5);

}  // namespace

void SnapshotServer::open_snapshot(const OpenSnapshot& request,
                                   Callback<OpenSnapshotResponse> reply) {
  close_transfer(request.replica, {ErrorCode::kNotFound, "a newer request replaced the snapshot"});
  const auto is_unfinished = [](const auto& entry) {
    return !entry.second.encoder || !entry.second.encoder->is_complete();
  };
  if (static_cast<size_t>(std::ranges::count_if(transfers_, is_unfinished)) >= kMaxSnapshotCount) {
    return reply(make_error(ErrorCode::kUnavailable, "the limit is {} concurrent snapshots",
                            kMaxSnapshotCount));
  }
  Transfer& transfer = transfers_[request.replica];
  transfer.snapshot_id = loop_.generate_random();
  transfer.min_lsn = request.min_lsn;
  transfer.open_deadline = loop_.get_time() + OpenSnapshot::kMaxWait;
  transfer.open_reply = std::move(reply);
  transfer.timer =
      loop_.create_timer([this, replica = request.replica] { advance_transfer(replica); });
  transfer.timer->start({});
}

void SnapshotServer::read_snapshot(const ReadSnapshot& request,
                                   Callback<ReadSnapshotResponse> reply) {
  const auto entry = transfers_.find(request.replica);
  if (entry == transfers_.end() || entry->second.snapshot_id != request.snapshot_id) {
    return reply(make_error(ErrorCode::kNotFound, "snapshot_id={} has expired or was replaced",
                            request.snapshot_id));
  }
  Transfer& transfer = entry->second;
  if (!transfer.encoder || request.part_index != transfer.next_part_index) {
    return reply(make_error(ErrorCode::kInvalidArgument, "received part_index={}, expected {}",
                            request.part_index, transfer.next_part_index));
  }
  ++transfer.next_part_index;
  transfer.read_replies.push_back(std::move(reply));
  if (transfer.read_replies.size() == 1) transfer.timer->start({});
}

void SnapshotServer::close_snapshots(const Error& error) {
  while (!transfers_.empty()) close_transfer(transfers_.begin()->first, error);
}

void SnapshotServer::advance_transfer(std::string replica) {
  Transfer& transfer = transfers_.at(replica);
  if (!transfer.read_replies.empty()) {
    transfer.read_replies.front()(
        ReadSnapshotResponse{std::string(transfer.encoder->encode_part(part_bytes_))});
    transfer.read_replies.pop_front();
    transfer.timer->start(transfer.read_replies.empty() ? ReadSnapshot::kIdleTimeout : Duration{});
  } else if (transfer.encoder) {
    transfers_.erase(replica);
  } else if (state_.get_applied_lsn() >= transfer.min_lsn) {
    transfer.encoder.emplace(state_.create_encoder());
    transfer.timer->start(ReadSnapshot::kIdleTimeout);
    std::exchange(transfer.open_reply, {})(OpenSnapshotResponse{transfer.snapshot_id});
  } else if (loop_.get_time() < transfer.open_deadline) {
    transfer.timer->start(kOpenPollInterval);
  } else {
    close_transfer(replica, {ErrorCode::kUnavailable,
                             fmt::format("applied_lsn={} is below min_lsn={}",
                                         state_.get_applied_lsn(), transfer.min_lsn)});
  }
}

void SnapshotServer::close_transfer(const std::string& replica, const Error& error) {
  const auto entry = transfers_.extract(replica);
  if (!entry) return;
  if (entry.mapped().open_reply) entry.mapped().open_reply(make_error(error));
  for (const auto& reply : entry.mapped().read_replies) reply(make_error(error));
}

}  // namespace walwitness
