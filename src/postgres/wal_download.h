#pragma once

#include "postgres/cluster_metadata.h"
#include "postgres/copy_messages.h"
#include "postgres/replication_connection.h"

namespace walwitness::postgres {

/// Receives a node's WAL as one byte sequence without gaps, across the timelines in its metadata.
/// Any handler may destroy it, and the connection.
class WalDownload {
 public:
  struct Handlers {
    /// The node accepted a START_REPLICATION. It can still report that the WAL is missing.
    std::function<void()> on_started;
    std::function<void(WalData wal)> on_wal;
    std::function<void(const Keepalive& keepalive)> on_keepalive;
    /// kNotFound means that the slot or the WAL does not exist.
    std::function<void(Error error)> on_ended;
    /// Required if the connection has kCompressionOption. It must not destroy the download.
    std::function<Result<WalData>(std::string_view body)> decompress_wal{};
  };

  /// `metadata` is the node's. `slot_name` may be empty.
  WalDownload(ReplicationConnection& connection, ClusterMetadata metadata, std::string slot_name,
              Lsn begin_lsn, Handlers handlers);

 private:
  TimelineId select_timeline() const;
  bool has_empty_successor() const;
  void start_timeline();
  void handle_message(std::string_view body);
  void handle_wal(WalData wal);
  void handle_command_end(const Result<PqResult>& result);
  void end_download(Error error);

  ReplicationConnection& connection_;
  const ClusterMetadata metadata_;
  const std::string slot_name_;
  Lsn next_lsn_;
  /// The position of the node's next message. Below next_lsn_ after an aligned start.
  Lsn message_lsn_;
  /// Shared, so that a running handler survives the destruction of this object.
  const std::shared_ptr<Handlers> handlers_;
  TimelineId timeline_ = 0;
  Lifetime lifetime_;
};

}  // namespace walwitness::postgres
