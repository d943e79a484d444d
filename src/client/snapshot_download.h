#pragma once

#include "client/checkpoint_directory.h"
#include "client/snapshot_messages.h"
#include "protocol/rpc_client.h"

namespace walwitness {

struct DownloadedSnapshot {
  /// Complete and verified, but not committed.
  std::unique_ptr<CheckpointFile> file;
  Lsn applied_lsn;
};

/// Copies one donor's snapshot into a new checkpoint file, with pipelined requests and bounded
/// memory.
class SnapshotDownload {
 public:
  /// The snapshot must lie on `history`. `on_done` must destroy the download.
  SnapshotDownload(EventLoop& loop, CheckpointDirectory& directory, const std::string& address,
                   OpenSnapshot request, History history, Callback<DownloadedSnapshot> on_done);

  uint64_t get_received_bytes() const { return snapshot_.file ? snapshot_.file->get_size() : 0; }

 private:
  Status check_header(const CheckpointHeader& header);
  void receive_part(const Result<ReadSnapshotResponse>& response);
  void continue_transfer();
  void finish(Result<DownloadedSnapshot> result);

  const OpenSnapshot request_;
  const History history_;
  Callback<DownloadedSnapshot> on_done_;
  DownloadedSnapshot snapshot_;
  CheckpointParser parser_;
  ReadSnapshot next_read_;
  size_t pending_read_count_ = 0;
  bool is_writing_ = false;
  std::unique_ptr<Timer> stall_timer_;
  RpcClient client_;
};

}  // namespace walwitness
