#include "tools/proxy/etcd_members.h"

#include <fmt/core.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

namespace walwitness::proxy {
namespace {

/// Returns the target of the /proc/PID/fd link of the socket at the other end, or an empty string.
/// Looks up one connection, because a read of /proc/net/tcp visits every socket of the machine.
std::string find_peer_socket_name(const Descriptor& socket) {
  const sockaddr_in source = get_peer_address(socket);
  const sockaddr_in target = get_local_address(socket);
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{.header = {.nlmsg_len = sizeof(request),
                       .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                       .nlmsg_flags = NLM_F_REQUEST},
            .body = {.sdiag_family = AF_INET,
                     .sdiag_protocol = IPPROTO_TCP,
                     .id = {.idiag_sport = source.sin_port,
                            .idiag_dport = target.sin_port,
                            .idiag_src = {source.sin_addr.s_addr},
                            .idiag_dst = {target.sin_addr.s_addr},
                            .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } response{};
  const Descriptor netlink(::socket(AF_NETLINK, SOCK_DGRAM, NETLINK_SOCK_DIAG));
  if (send(netlink.get(), &request, sizeof(request), 0) < 0 ||
      recv(netlink.get(), &response, sizeof(response), 0) < 0 ||
      response.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return {};
  }
  return fmt::format("socket:[{}]", response.body.idiag_inode);
}

bool has_open_socket(int pid, const std::string& socket_name) {
  namespace fs = std::filesystem;
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error);
       entry != fs::directory_iterator(); entry.increment(error)) {
    if (fs::read_symlink(*entry, error) == socket_name) return true;
  }
  return false;
}

/// Returns false for a process that is paused or has exited.
bool is_process_running(int pid) {
  std::ifstream file(fmt::format("/proc/{}/stat", pid));
  std::string line;
  std::getline(file, line);
  const size_t name_end = line.rfind(") ");
  return name_end != std::string::npos &&
         std::string_view("RSD").find(line[name_end + 2]) != std::string_view::npos;
}

}  // namespace

uint16_t find_dialing_member(const LinkTable& table, const Descriptor& socket) {
  const std::string socket_name = find_peer_socket_name(socket);
  if (socket_name.empty()) return kNoNode;
  for (const EtcdMember& member : table.etcd_members) {
    if (has_open_socket(member.pid, socket_name)) return member.node;
  }
  return kNoNode;
}

Descriptor dial_healthy_member(const LinkTable& table) {
  for (const EtcdMember& member : table.etcd_members) {
    const bool has_quorum = std::ranges::any_of(table.etcd_members, [&](const EtcdMember& peer) {
      return peer.node != member.node && !is_link_blocked(&table, member.node, peer.node) &&
             is_process_running(peer.pid);
    });
    if (!has_quorum || !is_process_running(member.pid)) continue;
    if (Descriptor socket = dial_node(member.client_port); wait_until_connected(socket)) {
      return socket;
    }
  }
  return Descriptor();
}

}  // namespace walwitness::proxy
